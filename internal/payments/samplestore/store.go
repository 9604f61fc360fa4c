// Package samplestore keeps an archive's samples: the account proofs that the ledger builds once per
// ledger.SampleInterval entries of an account (journal/decisions/state-samples.md).
//
// Invariants:
//
//  1. Files cover disjoint ranges of heights, and each has every sample of its range.
//  2. Every read is checked. A failed write or a damaged file only leaves heights uncovered, which ListGaps reports.
//  3. The heights that a Writer has added before a Sync without a failure stay covered after a crash.
package samplestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// fileNameFormat has the first height, a random number so that no name is used twice, and the version of the format.
const fileNameFormat = "%016x-%016x.samples1"

// Sample proves the state of Address against the commit at Height.
type Sample struct {
	Address chain.PublicKey
	Height  chain.Height
	Proof   []byte
}

// Config configures a Store.
type Config struct {
	FS        storage.FS
	Directory string
	ChainID   chain.Hash
	// MaxFileBytes is the size from which a Sync seals a file.
	MaxFileBytes int64
	Logger       *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	// mutex guards files, which ascend, their contents and the writers' fields. It is never held during a sync.
	mutex sync.Mutex
	files []*file
}

type file struct {
	path string
	seed checksumSeed
	fileContent
}

type fileContent struct {
	heights chain.HeightRange
	// entries only grows, until index replaces it.
	entries []entry
	index   sealedIndex
}

func (s *Store) newFile(name string, first chain.Height) *file {
	seed := storage.UpdateChecksum(storage.UpdateChecksum(0, s.config.ChainID[:]), []byte(name))
	return &file{filepath.Join(s.config.Directory, name), checksumSeed(seed), fileContent{heights: chain.HeightRange{First: first, Last: first - 1}}}
}

// Open loads the usable files in config.Directory and deletes the others. It needs no free disk space.
func Open(config Config) *Store {
	s := &Store{config: config}
	names, err := config.FS.List(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportError(err)
	}
	for _, name := range names {
		var first, salt uint64
		_, err := fmt.Sscanf(name, fileNameFormat, &first, &salt)
		loaded := s.newFile(name, chain.Height(first))
		if err == nil {
			err = s.loadFile(loaded)
		}
		if err != nil {
			s.reportError(fmt.Errorf("load %s: %w", name, err))
		} else if heights := loaded.heights; heights.First <= heights.Last && s.findPosition(heights.First) == len(s.files) {
			s.files = append(s.files, loaded)
			continue
		}
		s.deleteFile(loaded)
	}
	return s
}

// loadFile sets the content of loaded, and seals the file if the last process has not.
func (s *Store) loadFile(loaded *file) error {
	handle, err := s.config.FS.Open(loaded.path)
	if err != nil {
		return err
	}
	defer handle.Close()
	size, err := handle.GetSize()
	if err != nil {
		return err
	}
	frames := frameReader{handle, loaded.seed}
	if loaded.index, loaded.heights.Last, err = frames.readTrailer(size); !errors.Is(err, errDamaged) {
		return err
	}
	if loaded.entries, loaded.heights.Last, err = frames.scanRecords(); err != nil || loaded.heights.Last == 0 {
		return err
	}
	if err := errors.Join(handle.Sync(), s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
		return err
	}
	s.sealFile(loaded, handle, size)
	return nil
}

// sealFile moves the entries of a complete and durable file of size bytes to its index. After a failure they stay in memory.
func (s *Store) sealFile(sealed *file, handle storage.File, size int64) {
	if err := sealed.seed.writeIndex(handle, size, sealed.entries, sealed.heights.Last); err != nil {
		s.config.Logger.Warn("cannot write the index of a sample file; the next start repeats that", "file", sealed.path, "error", err)
		return
	}
	storage.EvictFile(handle)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sealed.index, sealed.entries = sealedIndex{offset: size, entryCount: len(sealed.entries)}, nil
}

func (s *Store) reportError(err error) {
	s.config.Logger.Warn("samples of account states will be rebuilt from the blocks", "directory", s.config.Directory, "error", err)
}

func (s *Store) deleteFile(deleted *file) {
	if err := s.config.FS.Remove(deleted.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportError(err)
	}
}

// discardFile deletes a file because of cause, unless that has been done.
func (s *Store) discardFile(discarded *file, cause error) {
	s.mutex.Lock()
	position := slices.Index(s.files, discarded)
	if position >= 0 {
		s.files = slices.Delete(s.files, position, position+1)
	}
	s.mutex.Unlock()
	if position >= 0 {
		s.reportError(fmt.Errorf("%s: %w", filepath.Base(discarded.path), cause))
		s.deleteFile(discarded)
	}
}

// findPosition returns the index of the first file that ends at or above height. It requires the mutex.
func (s *Store) findPosition(height chain.Height) int {
	return sort.Search(len(s.files), func(index int) bool { return s.files[index].heights.Last >= height })
}

// listFiles returns the files that cover one of heights. It requires the mutex.
func (s *Store) listFiles(heights chain.HeightRange) []*file {
	if heights.Last < heights.First {
		return nil
	}
	later := s.files[s.findPosition(heights.First):]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].heights.First > heights.Last })]
}

// ListGaps returns those of heights that no file covers.
func (s *Store) ListGaps(heights chain.HeightRange) chain.HeightRanges {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var covered chain.HeightRanges
	for _, listed := range s.listFiles(heights) {
		covered = append(covered, listed.heights)
	}
	return covered.ListGaps(heights.Last).Clip(heights.First, heights.Last)
}

// Query selects the sample of Address at the lowest of Heights or, with IsDescending, at the highest.
type Query struct {
	Address      chain.PublicKey
	Heights      chain.HeightRange
	IsDescending bool
	// Verify may reject the sample, which deletes its file.
	Verify func(*Sample) error
}

// FindSample returns the sample that query selects among the intact files, or the zero value.
func (s *Store) FindSample(query Query) (Sample, error) {
	s.mutex.Lock()
	files := slices.Clone(s.listFiles(query.Heights))
	s.mutex.Unlock()
	if query.IsDescending {
		slices.Reverse(files)
	}
	for _, searched := range files {
		sample, err := s.searchFile(searched, &query)
		if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
			s.discardFile(searched, err)
		} else if err != nil || sample.Proof != nil {
			return sample, err
		}
	}
	return Sample{}, nil
}

func (s *Store) searchFile(searched *file, query *Query) (Sample, error) {
	s.mutex.Lock()
	content := searched.fileContent
	s.mutex.Unlock()
	handle, err := s.config.FS.Open(searched.path)
	if err != nil {
		return Sample{}, err
	}
	defer handle.Close()
	frames, key, candidates := frameReader{handle, searched.seed}, entry{address: query.Address, height: query.Heights.First}, content.entries
	if query.IsDescending {
		key.height = query.Heights.Last + 1
	}
	if candidates == nil {
		if candidates, err = frames.findNeighbors(content.index, key); err != nil {
			return Sample{}, err
		}
	}
	var found *entry
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.address == query.Address && query.Heights.First <= candidate.height && candidate.height <= query.Heights.Last {
			if found = cmp.Or(found, candidate); query.IsDescending {
				found = candidate
			}
		}
	}
	if found == nil {
		return Sample{}, nil
	}
	sample := Sample{Address: found.address, Height: found.height}
	if sample.Proof, err = frames.readFrame(found.offset, found.size); err != nil {
		return Sample{}, err
	}
	if err := query.Verify(&sample); err != nil {
		return Sample{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return sample, nil
}

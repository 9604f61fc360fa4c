// Package chunkstore keeps, for some blocks, one record that is derived from the blocks. A record is
// divided into chunks, so a query reads a few kilobytes whatever the size of the record.
//
// Invariants:
//
//  1. Files cover disjoint ranges of heights. The key ranges within a file are adjacent.
//  2. Every read is checked. A record of an earlier process is served only after its commit hash, or that of
//     a later record of its file, has matched the block store.
//  3. A failed write or a damaged file only makes records absent. Neither stops the node.
//  4. A file is synced when it is complete. Open keeps the intact first records of any other.
package chunkstore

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
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// fileNameFormat has the first height and a random number, so that no name is used twice.
	fileNameFormat = "%016x-%016x.chunks"
	// maxBackgroundCloseCount limits the file descriptors that one removeFiles leaves open.
	maxBackgroundCloseCount = 4
)

// Config configures a Store.
type Config struct {
	FS        storage.FS
	Directory string
	ChainID   chain.Hash
	// MaxFileBytes is the size from which a file is complete. A file is the unit of pruning.
	MaxFileBytes int64
	// MaxBytes, unless it is 0, is the total size beyond which the lowest files are deleted.
	MaxBytes int64
	// ReadCommit reads the block store. Only the methods that read records call it.
	ReadCommit func(chain.Height) (chain.Commit, error)
	Logger     *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	// diskBytes is the size of files.
	diskBytes, errorCount atomic.Int64

	// writeMutex guards the fields below, and serializes the changes of files. It is never held during a sync.
	writeMutex sync.Mutex
	active     *fileWriter
	buffer     []byte
	isFailing  bool
	isClosed   bool
	// finishers sync the complete files.
	finishers sync.WaitGroup

	// mutex guards files, which ascend, and their contents.
	mutex sync.RWMutex
	files []*file
}

// file is a file with at least one record.
type file struct {
	path string
	seed checksumSeed
	fileContent
	// verifiedCount is the number of first records that are known to belong to the stored chain.
	verifiedCount atomic.Int64
}

type fileContent struct {
	heights     chain.HeightRange
	endKey      transfer.Key
	recordCount int
	size        int64
}

func (s *Store) newFile(name string) *file {
	seed := storage.UpdateChecksum(storage.UpdateChecksum(0, s.config.ChainID[:]), []byte(name))
	return &file{path: filepath.Join(s.config.Directory, name), seed: checksumSeed(seed)}
}

// Open loads the usable files in config.Directory and deletes the others. It needs no free disk space.
func Open(config Config) *Store {
	s := &Store{config: config}
	names, err := config.FS.List(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportError(err)
	}
	for _, name := range names {
		loaded := s.newFile(name)
		if err := s.loadFile(loaded); err != nil {
			s.reportError(fmt.Errorf("load %s: %w", name, err))
		} else if count := len(s.files); loaded.recordCount > 0 && (count == 0 || s.files[count-1].heights.Last < loaded.heights.First) {
			s.files = append(s.files, loaded)
			s.diskBytes.Add(loaded.size)
			continue
		}
		s.deleteFile(loaded.path)
	}
	// The limit may have been lowered to free a full disk.
	s.enforceMaxBytes()
	return s
}

// loadFile sets the content of loaded, and completes the file if the last process has not.
func (s *Store) loadFile(loaded *file) error {
	handle, err := s.config.FS.Open(loaded.path)
	if err != nil {
		return err
	}
	defer handle.Close()
	frames := frameReader{source: handle, seed: loaded.seed}
	// A power loss may have torn the header alone.
	recordCount, err := frames.readRecordCount()
	if recordCount == 0 {
		for err = frames.checkRecord(0); err == nil; err = frames.checkRecord(recordCount) {
			recordCount++
		}
		if !errors.Is(err, ErrDamaged) {
			return err
		} else if recordCount == 0 {
			return nil
		}
		err = s.commitFile(handle, loaded.seed, recordCount)
	}
	first, firstErr := frames.readSlot(0)
	last, lastErr := frames.readSlot(recordCount - 1)
	size, sizeErr := handle.GetSize()
	loaded.fileContent = fileContent{
		heights: chain.HeightRange{First: first.height, Last: last.height}, endKey: last.keys.End, recordCount: recordCount, size: size,
	}
	return cmp.Or(err, firstErr, lastErr, sizeErr)
}

func (s *Store) reportError(err error) {
	s.errorCount.Add(1)
	s.config.Logger.Warn("queries will read the block store instead of an index file", "directory", s.config.Directory, "error", err)
}

func (s *Store) deleteFile(path string) {
	if err := s.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportError(err)
	}
}

// removeFiles deletes the files that isRemoved selects, in ascending order. It requires writeMutex.
func (s *Store) removeFiles(isRemoved func(*file) bool) {
	var removed []*file
	s.mutex.Lock()
	s.files = slices.DeleteFunc(s.files, func(checked *file) bool {
		if !isRemoved(checked) {
			return false
		}
		removed = append(removed, checked)
		s.diskBytes.Add(-checked.size)
		return true
	})
	s.mutex.Unlock()
	for index, deleted := range removed {
		if s.active != nil && s.active.file == deleted {
			_ = s.active.handle.Close() // Its content is discarded.
			s.active = nil
		}
		// An open handle moves the cost of freeing the file's blocks off this goroutine.
		if index < maxBackgroundCloseCount {
			if handle, err := s.config.FS.Open(deleted.path); err == nil {
				defer handle.CloseInBackground()
			}
		}
		s.deleteFile(deleted.path)
	}
}

// PruneFiles deletes the files whose heights are obsolete.
func (s *Store) PruneFiles(isObsolete func(heights chain.HeightRange) bool) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isClosed {
		s.removeFiles(func(checked *file) bool { return isObsolete(checked.heights) })
	}
}

// findPosition returns the index of the first file that ends at or above height. It requires one of the mutexes.
func (s *Store) findPosition(height chain.Height) int {
	return sort.Search(len(s.files), func(index int) bool { return s.files[index].heights.Last >= height })
}

// ClipToGap returns the part of heights around height that no file covers. No file may cover height.
func (s *Store) ClipToGap(heights chain.HeightRange, height chain.Height) chain.HeightRange {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	position := s.findPosition(height)
	if position > 0 {
		heights.First = max(heights.First, s.files[position-1].heights.Last+1)
	}
	if position < len(s.files) {
		heights.Last = min(heights.Last, max(height, s.files[position].heights.First-1))
	}
	return heights
}

// ReadByHeight passes the record at height to read, and reports whether there is one. The Reader is valid
// during that call. If read returns ErrDamaged, the record's file is deleted and the record is absent.
func (s *Store) ReadByHeight(height chain.Height, read func(*Reader) error) (isFound bool, _ error) {
	return s.readRecord(func(last chain.Height, _ transfer.Key) bool { return last >= height },
		func(candidate *slot) bool { return candidate.height == height }, read)
}

// ReadByKey is ReadByHeight for the record whose Keys contain key.
func (s *Store) ReadByKey(key transfer.Key, read func(*Reader) error) (isFound bool, _ error) {
	return s.readRecord(func(_ chain.Height, end transfer.Key) bool { return transfer.CompareKeys(key, end) < 0 },
		func(candidate *slot) bool { return candidate.keys.Contains(key) }, read)
}

// readRecord reads the first record for whose height and end key isReached is true, if isMatch accepts it.
func (s *Store) readRecord(isReached func(chain.Height, transfer.Key) bool, isMatch func(*slot) bool, read func(*Reader) error) (bool, error) {
	s.mutex.RLock()
	position := sort.Search(len(s.files), func(index int) bool { return isReached(s.files[index].heights.Last, s.files[index].endKey) })
	if position == len(s.files) {
		s.mutex.RUnlock()
		return false, nil
	}
	source, recordCount := s.files[position], s.files[position].recordCount
	s.mutex.RUnlock()

	isFound := false
	handle, err := s.config.FS.Open(source.path)
	if err == nil {
		defer handle.Close()
		frames := frameReader{source: handle, seed: source.seed}
		index, candidate, searchErr := frames.searchSlots(recordCount, isReached)
		if err, isFound = searchErr, searchErr == nil && isMatch(&candidate); isFound {
			err = s.readVerified(source, frames, index, &candidate, read)
		}
	}
	if !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return isFound && err == nil, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isClosed && slices.Contains(s.files, source) {
		s.reportError(fmt.Errorf("read %s: %w", filepath.Base(source.path), err))
		s.removeFiles(func(checked *file) bool { return checked == source })
	}
	return false, nil
}

// searchSlots returns the first slot for which isReached is true, as it is for the last one.
func (r frameReader) searchSlots(recordCount int, isReached func(chain.Height, transfer.Key) bool) (index int, found slot, err error) {
	index = sort.Search(recordCount, func(index int) bool {
		candidate, readErr := r.readSlot(index)
		if err = cmp.Or(err, readErr); !isReached(candidate.height, candidate.keys.End) {
			return false
		}
		found = candidate
		return true
	})
	return index, found, err
}

func (s *Store) readVerified(source *file, frames frameReader, index int, stored *slot, read func(*Reader) error) error {
	if verifiedCount := source.verifiedCount.Load(); int64(index) >= verifiedCount {
		commit, err := s.config.ReadCommit(stored.height)
		if err != nil {
			return err
		} else if hash := commit.ComputeHash(); hash != stored.commitHash {
			return fmt.Errorf("%w: the record at height %d has the commit hash %s, expected %s", ErrDamaged, stored.height, stored.commitHash, hash)
		}
		source.verifiedCount.CompareAndSwap(verifiedCount, int64(index)+1)
	}
	record, err := frames.openRecord(stored)
	if err != nil {
		return err
	}
	return read(record)
}

// GetDiskUsage returns the size of the files. It does not block.
func (s *Store) GetDiskUsage() int64 { return s.diskBytes.Load() }

// GetErrorCount returns the number of failed reads and writes.
func (s *Store) GetErrorCount() int64 { return s.errorCount.Load() }

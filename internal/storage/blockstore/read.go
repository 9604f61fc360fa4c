package blockstore

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// maxIndexedSegments bounds the memory of the indexes, whatever the size of the store.
const maxIndexedSegments = 16

// GetLastCommit returns the commit of the last executed block.
func (s *Store) GetLastCommit() chain.Commit {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.lastCommit
}

// GetEarliestHeight returns the lowest height from which all blocks are stored.
// It is one above the last commit if there are none.
func (s *Store) GetEarliestHeight() chain.Height {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.earliest
}

// findSegment returns the position of the last segment that starts at or below height, or -1.
func (s *Store) findSegment(height chain.Height) int {
	return sort.Search(len(s.segments), func(position int) bool { return s.segments[position].first > height }) - 1
}

func (s *Store) cacheIndex(target *segment, index *segmentIndex) {
	if !slices.Contains(s.indexed, target) {
		if len(s.indexed) == maxIndexedSegments {
			s.indexed[0].index = nil
			s.indexed = slices.Delete(s.indexed, 0, 1)
		}
		s.indexed = append(s.indexed, target)
	}
	target.index = index
}

// segmentView is an open segment as of one moment. It stays readable if the segment is pruned.
type segmentView struct {
	storage.File
	segmentIndex
	first, last chain.Height
}

// Reader reads a store and counts the work that the size of its results does not show. It belongs to one goroutine.
type Reader struct {
	store *Store
	// IndexReadCount is the number of blocks in the segments whose indexes were rebuilt, at one read each.
	IndexReadCount int
}

// NewReader returns a Reader with a count of 0.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// openSegment returns a view, which the caller must close, of the segment that holds height.
func (r *Reader) openSegment(height chain.Height) (*segmentView, error) {
	s := r.store
	view, target, size, err := s.openSegmentFile(height)
	if err != nil || view.blocks != nil {
		return view, err
	}
	index, _, err := scanFrames(view, size, view.first, false)
	r.IndexReadCount += int(view.last - view.first + 1)
	if err == nil && chain.Height(len(index.blocks)) != view.last-view.first+1 {
		err = fmt.Errorf("%w: segment from height %d to %d has %d readable blocks", ErrDamaged, view.first, view.last, len(index.blocks))
	}
	if err != nil {
		_ = view.Close() // Nothing was written.
		return nil, err
	}
	view.segmentIndex = *index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheIndex(target, index)
	return view, nil
}

// openSegmentFile opens the file under the lock, so that it is neither renamed nor removed before.
func (s *Store) openSegmentFile(height chain.Height) (view *segmentView, target *segment, size int64, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if height > s.lastCommit.Height {
		return nil, nil, 0, fmt.Errorf("%w: height %d is above the last block, %d", ErrNotFound, height, s.lastCommit.Height)
	}
	position := s.findSegment(height)
	if position < 0 || height > s.segments[position].last {
		return nil, nil, 0, fmt.Errorf("%w: height %d is below the earliest block, %d", ErrPruned, height, s.earliest)
	}
	target = s.segments[position]
	view = &segmentView{first: target.first, last: target.last}
	if target.index != nil {
		view.segmentIndex = *target.index
	}
	view.File, err = s.config.FS.Open(s.getPath(target.getName()))
	return view, target, target.size, err
}

// ReadRecord returns the block at height. The error wraps ErrPruned or ErrNotFound if it is not stored.
func (s *Store) ReadRecord(height chain.Height) (*Record, error) {
	return s.NewReader().ReadRecord(height)
}

// ReadRecord is Store.ReadRecord.
func (r *Reader) ReadRecord(height chain.Height) (*Record, error) {
	view, err := r.openSegment(height)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	body, err := readFrame(view, view.blocks[height-view.first])
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	reader := codec.NewReader(body)
	record := ReadRecord(reader, r.store.config.Network)
	return record, reader.Finish()
}

// ReadCommit returns the commit at height, with the errors of ReadRecord.
func (s *Store) ReadCommit(height chain.Height) (chain.Commit, error) {
	if last := s.GetLastCommit(); height == last.Height {
		return last, nil
	} else if height == 0 {
		return s.config.Network.GetGenesisCommit(), nil
	}
	commits, err := s.ReadCommits(height, height)
	if err != nil {
		return chain.Commit{}, err
	}
	return commits[0], nil
}

// ReadCommits returns the commits from first to last. It skips the payloads and
// therefore the checksums: the commits' hash chain protects their readers.
func (s *Store) ReadCommits(first, last chain.Height) ([]chain.Commit, error) {
	return s.NewReader().ReadCommits(first, last)
}

// ReadCommits is Store.ReadCommits.
func (r *Reader) ReadCommits(first, last chain.Height) (commits []chain.Commit, err error) {
	for first <= last {
		view, err := r.openSegment(first)
		if err != nil {
			return nil, err
		}
		for ; err == nil && first <= min(last, view.last); first++ {
			var encoded []byte
			encoded, err = readExactly(view, view.blocks[first-view.first].offset+frameHeaderSize, chain.CommitSize)
			commits = append(commits, chain.ReadCommit(codec.NewReader(encoded)))
		}
		if _ = view.Close(); err != nil {
			return nil, err
		}
	}
	return commits, nil
}

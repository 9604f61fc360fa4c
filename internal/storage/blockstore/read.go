package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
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
	last := s.lastCommit.Height
	if held, found := s.ranges.FindNext(last); found && held.First <= last {
		return held.First
	}
	return last + 1
}

// findSegment returns the segment that holds height, or nil.
func (s *Store) findSegment(height chain.Height) *segment {
	position := sort.Search(len(s.segments), func(position int) bool { return s.segments[position].last >= height })
	if position == len(s.segments) || s.segments[position].first > height {
		return nil
	}
	return s.segments[position]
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
	size        int64
	path        string
}

// Reader reads a store and counts the work that the size of its results does not show. It belongs to one goroutine.
type Reader struct {
	store *Store
	// IndexReadCount is the number of blocks in the segments whose indexes were rebuilt, at one read each.
	IndexReadCount int
	// CommitReadBytes is the size of the blocks that ReadCommits has read whole.
	CommitReadBytes int
}

// NewReader returns a Reader with a count of 0.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// readSegment calls read with the segment that holds height. If the segment
// is damaged or missing, it is repaired and read is called once more.
func (r *Reader) readSegment(height chain.Height, read func(*segmentView) error) error {
	target, err := r.trySegment(height, read)
	if !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if repairErr := r.store.repairSegment(target, err); repairErr != nil {
		return errors.Join(err, repairErr)
	}
	if _, retryErr := r.trySegment(height, read); retryErr != nil {
		return errors.Join(retryErr, err)
	}
	return nil
}

func (r *Reader) trySegment(height chain.Height, read func(*segmentView) error) (*segment, error) {
	view, target, err := r.store.openSegment(height)
	if err != nil {
		return target, err
	}
	defer view.Close()
	if view.blocks == nil {
		err = r.rebuildIndex(view, target)
	}
	if err == nil {
		err = read(view)
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w; if the error persists, stop the node and move %s out of its directory", err, view.path)
	}
	return target, err
}

func (r *Reader) rebuildIndex(view *segmentView, target *segment) error {
	blockCount := int(view.last - view.first + 1)
	r.IndexReadCount += blockCount
	marker, err := readMarker(view, view.size)
	if err != nil {
		return err
	}
	index, intactSize, err := scanFrames(view, view.size, view.first, marker, false)
	if err != nil {
		return err
	}
	if len(index.blocks) != blockCount || intactSize != view.size {
		return fmt.Errorf("%w: invalid frame at offset %d", ErrDamaged, intactSize)
	}
	view.segmentIndex = *index
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	r.store.cacheIndex(target, index)
	return nil
}

// openSegment opens the file under the lock, so that it is neither sealed nor pruned before.
func (s *Store) openSegment(height chain.Height) (view *segmentView, target *segment, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	target = s.findSegment(height)
	if last := s.lastCommit.Height; target == nil && height > last {
		return nil, nil, fmt.Errorf("%w: height %d is above the last block, %d", ErrNotFound, height, last)
	} else if target == nil {
		return nil, nil, fmt.Errorf("%w: height is %d, and the stored heights are %s", ErrPruned, height, s.ranges)
	}
	view = &segmentView{first: target.first, last: target.last, size: target.size, path: s.getPath(target.getName())}
	if target.index != nil {
		view.segmentIndex = *target.index
	}
	view.File, err = s.config.FS.Open(view.path)
	return view, target, err
}

// ReadRecord returns the block at height, which may be above the last commit.
// The error wraps ErrPruned or ErrNotFound if it is not stored.
func (s *Store) ReadRecord(height chain.Height) (*Record, error) {
	return s.NewReader().ReadRecord(height)
}

// ReadRecord is Store.ReadRecord.
func (r *Reader) ReadRecord(height chain.Height) (record *Record, err error) {
	err = r.readSegment(height, func(view *segmentView) (err error) {
		record, err = r.store.readRecord(view, height)
		return err
	})
	return record, err
}

func (s *Store) readRecord(view *segmentView, height chain.Height) (*Record, error) {
	body, err := readFrame(view, view.blocks[height-view.first])
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	return s.decodeRecord(body, height)
}

func (s *Store) decodeRecord(body []byte, height chain.Height) (*Record, error) {
	reader := codec.NewReader(body)
	record := ReadRecord(reader, s.GetNetwork())
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode block %d: %w", height, err)
	}
	if record.Commit.Height != height || record.Commit.BlockID != record.Block.ID {
		return nil, fmt.Errorf("%w: block %d does not match its commit", ErrDamaged, height)
	}
	return record, nil
}

// ReadCommit returns the commit at height, with the errors of ReadRecord.
func (s *Store) ReadCommit(height chain.Height) (chain.Commit, error) {
	if last := s.GetLastCommit(); height == last.Height {
		return last, nil
	} else if height == 0 {
		return s.config.Network.GetGenesisCommit(), nil
	}
	record, err := s.ReadRecord(height)
	if err != nil {
		return chain.Commit{}, err
	}
	return record.Commit, nil
}

// ReadCommits returns the commits from first to last, with the errors of ReadRecord.
func (s *Store) ReadCommits(first, last chain.Height) ([]chain.Commit, error) {
	return s.NewReader().ReadCommits(first, last)
}

// ReadCommits is Store.ReadCommits.
func (r *Reader) ReadCommits(first, last chain.Height) (commits []chain.Commit, err error) {
	for first <= last {
		var part []chain.Commit
		if err := r.readSegment(first, func(view *segmentView) (err error) {
			r.CommitReadBytes += int(view.blocks[min(last, view.last)-view.first].size)
			part, err = r.store.readCommits(view, first, min(last, view.last))
			return err
		}); err != nil {
			return nil, err
		}
		commits, first = append(commits, part...), first+chain.Height(len(part))
	}
	return commits, nil
}

// readCommits reads only the block at last whole. Its checksum and the hash chain cover the other commits.
func (s *Store) readCommits(view *segmentView, first, last chain.Height) ([]chain.Commit, error) {
	record, err := s.readRecord(view, last)
	if err != nil {
		return nil, err
	}
	commits := make([]chain.Commit, last-first+1)
	commits[last-first] = record.Commit
	for height := last - 1; height >= first; height-- {
		block := view.blocks[height-view.first]
		encoded, err := readExactly(view, block.offset+frameHeaderSize, min(int(block.size), chain.MaxCommitSize))
		if err != nil {
			return nil, err
		}
		commits[height-first] = chain.ReadCommit(codec.NewReader(encoded))
		if commits[height-first].ComputeHash() != commits[height-first+1].Previous {
			return nil, fmt.Errorf("%w: commit %d does not match its successor", ErrDamaged, height)
		}
	}
	return commits, nil
}

package blockstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

func newStore(config Config) *Store {
	s := &Store{config: config, segmentBytes: maxSegmentBytes}
	if config.DiskCap > 0 && !config.Archive {
		s.segmentBytes = min(max(config.DiskCap/segmentsPerDiskCap, minSegmentBytes), maxSegmentBytes)
	}
	return s
}

// Open recovers the store at the last commit of config.State. The caller executes and appends the
// stored blocks that follow it, and then calls FinishRecovery.
func Open(config Config) (*Store, error) {
	s := newStore(config)
	s.lastCommit = config.State.GetLastCommit()
	s.replayHeight = s.lastCommit.Height
	if err := config.FS.CreateDirectory(config.Directory); err != nil {
		return nil, err
	}
	for _, runStep := range []func() error{
		s.finishCompactions, s.pruneBeforeWriting, s.finishInterruptedWrites, s.loadUnprovenState, s.loadSegments, s.loadCertifiedHeight,
	} {
		if err := runStep(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// FinishRecovery completes Open, once the caller has appended the stored blocks again.
func (s *Store) FinishRecovery() error {
	if err := s.sealDetachedSegment(); err != nil {
		return err
	}
	// The commits of contradicted blocks must prove nothing, so the merge starts again without them.
	const maxAttemptCount = 8
	err := errContradicted
	for attemptCount := 0; attemptCount < maxAttemptCount && errors.Is(err, errContradicted) && s.recordFailure(nil) == nil; attemptCount++ {
		err = s.mergeUnprovenFiles()
	}
	if err != nil {
		return err
	}
	if err := s.loadCertificates(); err != nil {
		return err
	}
	s.observer = s.config.Observer
	s.updateWindowMargin()
	s.logGaps()
	return nil
}

// sealDetachedSegment seals the active segment unless the next block belongs in it.
func (s *Store) sealDetachedSegment() error {
	if s.isActiveSegmentCurrent() {
		return nil
	}
	return s.sealActiveSegment()
}

// finishInterruptedWrites deletes temporary files and completes repairs.
func (s *Store) finishInterruptedWrites() error {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".tmp") {
			err = s.config.FS.Remove(s.getPath(name))
		}
	}
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, damagedSuffix) {
			_, err = s.splitDamagedFile(name, nil)
		}
	}
	return err
}

// loadSegments lists the segments. Only the one that holds the highest block can stay active.
func (s *Store) loadSegments() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if found := parseSegmentName(name); found != nil {
			if err := s.loadSegment(found); err != nil {
				return fmt.Errorf("load %s: %w", s.getPath(name), err)
			}
		}
	}
	// A crash can undo the rename that sealed a segment, but keep its successor.
	if s.active != nil && slices.ContainsFunc(s.segments, func(other *segment) bool {
		return other != s.active && other.last >= s.active.first
	}) {
		if err := s.sealActiveSegment(); err != nil {
			return err
		}
	}
	s.setSegments(s.segments)
	// The process may have been killed before it synced a new entry.
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// openSegmentFile checks the header of the file of found, and sets its size and marker.
func (s *Store) openSegmentFile(found *segment) (storage.File, error) {
	file, err := s.config.FS.Open(s.getPath(found.getName()))
	if err != nil {
		return nil, err
	}
	var header []byte
	if found.size, err = file.GetSize(); err == nil {
		header, err = readExactly(file, 0, fileHeaderSize)
	}
	if err == nil {
		err = checkFileHeader(header, s.config.Network)
	}
	if err == nil && header[len(fileMagic)] == unmarkedVersion {
		err = errUnmarked
	}
	if err == nil && !found.isSealed {
		found.marker, err = readMarker(file, found.size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// loadSegment appends found to the list, or its intact blocks if it is damaged.
func (s *Store) loadSegment(found *segment) error {
	file, err := s.openSegmentFile(found)
	if err == nil && !found.isSealed {
		if err = s.scanActiveSegment(file, found); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if errors.Is(err, errUnmarked) {
		return s.retainFile(found.getName())
	} else if errors.Is(err, ErrDamaged) {
		s.recordDamage(found.getName(), err)
		salvaged, err := s.salvageSegment(found.getName(), nil)
		s.segments = append(s.segments, salvaged...)
		return err
	} else if err != nil {
		return err
	}
	if !found.isSealed {
		err = s.sealActiveSegment()
	}
	s.segments = append(s.segments, found)
	if err != nil || found.isSealed {
		return errors.Join(err, file.Close())
	}
	s.active, s.writebackOffset = found, found.size
	if err := s.replaceActiveFile(file); err != nil {
		return err
	}
	if err := s.rewriteUnsyncedFrames(file, found); err != nil {
		return err
	}
	if err := file.Truncate(found.size); err != nil {
		return err
	}
	return s.Sync()
}

// scanActiveSegment indexes found up to its torn tail. The error wraps ErrDamaged if an intact frame follows that.
func (s *Store) scanActiveSegment(file storage.File, found *segment) error {
	index, intactSize, err := scanFrames(file, found.size, found.first, found.marker, true)
	if err != nil {
		return err
	}
	if intactSize < found.size {
		content, err := readExactly(file, 0, int(found.size))
		if err != nil {
			return err
		}
		frames, intactCount, err := s.findAuthenticFrames(found.getName(), content)
		if err != nil {
			return err
		}
		authentic := new(segmentIndex)
		for _, next := range frames {
			authentic.addFrame(next.frame)
		}
		if !slices.Equal(authentic.blocks, index.blocks) || intactCount > len(index.blocks)+len(index.certificates) {
			return fmt.Errorf("%w: invalid frame at offset %d", ErrDamaged, intactSize)
		}
	}
	found.index, found.size, found.last = index, intactSize, found.first+chain.Height(len(index.blocks))-1
	return nil
}

// rewriteUnsyncedFrames writes again what follows the executor's durable block. The previous
// process may have stopped at a failed sync, after which Linux marks the unwritten pages clean.
func (s *Store) rewriteUnsyncedFrames(file storage.File, active *segment) error {
	offset := int64(fileHeaderSize)
	if synced := min(s.lastCommit.Height, active.last); synced >= active.first {
		offset = active.index.blocks[synced-active.first].getEndOffset()
	}
	_, err := io.CopyBuffer(io.NewOffsetWriter(file, offset), io.NewSectionReader(file, offset, active.size-offset), make([]byte, min(active.size, writebackBytes)))
	return err
}

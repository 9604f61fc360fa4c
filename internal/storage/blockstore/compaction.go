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

// A compaction deletes the first blocks of a segment on a full disk that a hole cannot free. It moves the other
// frames to the start of the file in steps, and truncates it. A step overwrites only bytes that are deleted or moved
// already, and the file's name records the progress, so Open can continue after a crash.
const (
	compactionSuffix     = ".compacting"
	compactionNameFormat = "%x-%x-%s" + compactionSuffix
	// maxCompactionStepCount limits the syncs, and so the ratio of the moved bytes to the freed ones.
	maxCompactionStepCount = 64
)

// compaction is the content of the name of a file in compaction.
type compaction struct {
	// The bytes from sourceOffset on have yet to be moved to targetOffset.
	targetOffset, sourceOffset int64
	segmentName                string
}

func (c compaction) getName() string {
	return fmt.Sprintf(compactionNameFormat, c.targetOffset, c.sourceOffset, c.segmentName)
}

// parseCompactionName reports whether name is that of a valid compaction.
func parseCompactionName(name string) (parsed compaction, isValid bool) {
	_, err := fmt.Sscanf(strings.TrimSuffix(name, compactionSuffix), "%x-%x-%s", &parsed.targetOffset, &parsed.sourceOffset, &parsed.segmentName)
	return parsed, err == nil && parsed.getName() == name && parseSegmentName(parsed.segmentName) != nil &&
		fileHeaderSize <= parsed.targetOffset && parsed.targetOffset < parsed.sourceOffset
}

// planCompaction returns the compaction that deletes the blocks below first from the segment file name, whose bytes are content.
// It is not possible if damage precedes that block, or if it would free too little.
func (s *Store) planCompaction(name string, content []byte, first chain.Height) (started compaction, isPossible bool) {
	prefix, _ := s.decodePrefix(content)
	index := slices.IndexFunc(prefix, func(next decodedFrame) bool { return next.record != nil && next.height == first })
	if index <= 0 {
		return started, false
	}
	result := parseSegmentName(name)
	result.first = first
	started = compaction{prefix[0].offset, prefix[index].offset, result.getName()}
	isNameUsed := slices.ContainsFunc(slices.Concat(s.segments, s.coveredSegments), func(other *segment) bool {
		return other.getName() == started.segmentName
	})
	return started, !isNameUsed && int64(len(content))-started.sourceOffset <= maxCompactionStepCount*(started.sourceOffset-started.targetOffset)
}

func (s *Store) compactSegment(name string, started compaction) error {
	if err := s.config.FS.Rename(s.getPath(name), s.getPath(started.getName())); err != nil {
		return err
	}
	return s.runCompaction(started)
}

// finishCompactions continues the compactions that a crash has interrupted.
func (s *Store) finishCompactions() error {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if interrupted, isValid := parseCompactionName(name); err == nil && isValid {
			err = s.runCompaction(interrupted)
		}
	}
	return err
}

func (s *Store) runCompaction(current compaction) error {
	for isDone := false; !isDone; {
		// The next step overwrites the source of the last one, which an earlier name would repeat.
		if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
			return err
		}
		path := s.getPath(current.getName())
		file, err := s.config.FS.Open(path)
		if err != nil {
			return err
		}
		movedSize, err := runCompactionStep(file, current)
		if err = errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("compact %s: %w", path, err)
		}
		current.targetOffset, current.sourceOffset = current.targetOffset+movedSize, current.sourceOffset+movedSize
		nextName := current.getName()
		if isDone = movedSize == 0; isDone {
			nextName = current.segmentName
		}
		if err := s.config.FS.Rename(path, s.getPath(nextName)); err != nil {
			return err
		}
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// runCompactionStep durably moves the next bytes of file. If none remain, it truncates file and returns 0.
func runCompactionStep(file storage.File, current compaction) (movedSize int64, err error) {
	size, err := file.GetSize()
	if err != nil {
		return 0, err
	}
	if movedSize = max(0, min(size-current.sourceOffset, current.sourceOffset-current.targetOffset)); movedSize == 0 {
		err = file.Truncate(min(size, current.targetOffset))
	} else {
		_, err = io.Copy(io.NewOffsetWriter(file, current.targetOffset), io.NewSectionReader(file, current.sourceOffset, movedSize))
	}
	if err != nil {
		return 0, err
	}
	return movedSize, file.Sync()
}

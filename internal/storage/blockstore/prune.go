package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// holeAlignmentBytes is the part of a hole that a file system with large blocks may not free.
const holeAlignmentBytes = 128 << 10

// getPruneLimit returns the highest height that pruning may delete. It keeps the blocks that the executor
// needs, and those after the snapshot that the checkpoint names, because a peer may know no later one.
func (s *Store) getPruneLimit() chain.Height {
	// A node that stays an era behind saves no checkpoint. The eras that it has
	// executed end within era_rounds+1 blocks, at most two intervals above their snapshots.
	parameters, last := &s.GetNetwork().Parameters, s.lastCommit.Height
	snapshotHeight := last - min(last, 2*(chain.Height(parameters.EraRounds)+1+parameters.SnapshotInterval))
	if s.checkpoint != nil {
		snapshotHeight = max(snapshotHeight, s.checkpoint.Certificate.Commit.SnapshotHeight)
	}
	return min(s.config.State.GetRetainedHeight(), snapshotHeight)
}

// PruneToCap frees the space that the executor has reserved without an Append, as it does for a restore.
func (s *Store) PruneToCap() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.pruneSegments()
}

// pruneSegments deletes the oldest segments until the next one fits under the disk cap.
func (s *Store) pruneSegments() error {
	_, err := s.pruneThrough(s.getPruneLimit(), 0)
	return err
}

// pruneThrough is pruneSegments for the segments that end at or below limit.
// It also counts indexBytes, which it expects to shrink in proportion to the segments.
func (s *Store) pruneThrough(limit chain.Height, indexBytes int64) (isUnderCap bool, err error) {
	if s.config.Archive {
		return true, s.pruneOutsideArchive(limit)
	} else if s.config.DiskCap <= 0 {
		return true, nil
	}
	usage := s.config.State.GetDiskUsage() + 2*s.segmentBytes
	if s.config.ReservedBytes != nil {
		usage += s.config.ReservedBytes()
	}
	files := slices.Concat(s.unprovenFiles, s.segments)
	slices.SortStableFunc(files, func(a, b *segment) int { return cmp.Compare(a.last, b.last) })
	files = slices.Concat(s.coveredSegments, files)
	var blockBytes int64
	for _, stored := range files {
		blockBytes += stored.size
	}
	indexRatio := float64(indexBytes) / float64(max(blockBytes, 1))
	maxBlockBytes := float64(s.config.DiskCap-usage) / (1 + indexRatio)
	var pruned []*segment
	for _, oldest := range files {
		if float64(blockBytes) <= maxBlockBytes {
			break
		}
		if oldest.isSealed && oldest.last <= limit {
			pruned, blockBytes = append(pruned, oldest), blockBytes-oldest.size
		}
	}
	return float64(blockBytes) <= maxBlockBytes, s.removeSegments(pruned...)
}

// isDiskFull reports whether the disk lacks the space for Config.MigrationBytes, and one segment or the next state of the executor.
func (s *Store) isDiskFull() (bool, error) {
	// Open deletes the file if this fails to.
	path := s.getPath("free-space.tmp")
	file, err := s.config.FS.Create(path)
	if err == nil {
		zeros := make([]byte, s.segmentBytes)
		// A low cap makes the segments much smaller than a state, whose interrupted write has left some space.
		requiredBytes := max(s.segmentBytes, min(s.config.State.GetDiskUsage(), maxSegmentBytes))
		for size := requiredBytes + s.config.MigrationBytes; size > 0 && err == nil; size -= s.segmentBytes {
			_, err = file.WriteAt(zeros[:min(size, s.segmentBytes)], max(0, size-s.segmentBytes))
		}
		err = errors.Join(err, file.Close(), s.config.FS.Remove(path))
	}
	if storage.IsDiskFull(err) {
		return true, nil
	}
	return false, err
}

// pruneBeforeWriting prunes at Open, before any step needs free space: the disk may be full, and the cap lowered since.
func (s *Store) pruneBeforeWriting() error { return s.pruneUnloadedFiles(s.isDiskFull) }

// pruneUnloadedFiles prunes files that it knows only by their names and sizes.
func (s *Store) pruneUnloadedFiles(isDiskFull func() (bool, error)) error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil || s.archivesEveryHeight() {
		return err
	}
	var listed, unproven []*segment
	for _, name := range names {
		found := cmp.Or(parseSegmentName(name), parseUnprovenName(name))
		if found == nil {
			continue
		}
		// A file of another chain or version fails the start before anything is deleted.
		file, err := s.openSegmentFile(found)
		if err == nil {
			err = file.Close()
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("load %s: %w", s.getPath(name), err)
		}
		if found.unprovenName != "" {
			unproven = append(unproven, found)
		} else {
			listed = append(listed, found)
		}
	}
	limit := s.getPruneLimit()
	_, body, err := s.readSingleFrame(checkpointFileName)
	if err != nil {
		return err
	}
	reader := codec.NewReader(body)
	if checkpoint := chain.ReadCheckpoint(reader, s.GetNetwork()); reader.Finish() == nil {
		limit = max(limit, min(s.config.State.GetRetainedHeight(), checkpoint.Certificate.Commit.SnapshotHeight))
	}
	s.setSegments(listed)
	s.unprovenFiles = unproven
	defer func() { s.segments, s.coveredSegments, s.unprovenFiles, s.ranges = nil, nil, nil, nil }()
	if s.config.Archive {
		return s.pruneFullArchive(limit, isDiskFull)
	}
	if isUnderCap, err := s.pruneThrough(limit, s.config.UnopenedIndexBytes); isUnderCap || err != nil {
		return err
	}
	if isFull, err := isDiskFull(); !isFull {
		return err
	}
	// A segment from the time of a higher cap can reach far above limit. A node that cannot start serves
	// no peer either, so it keeps only the blocks that its durable state lacks.
	s.logWarning("the disk is full, so the node also prunes blocks that its peers may need")
	if isUnderCap, err := s.pruneThrough(s.lastCommit.Height, s.config.UnopenedIndexBytes); isUnderCap || err != nil || len(s.segments) == 0 {
		return err
	}
	return s.pruneSegmentStart(s.segments[0].getName(), s.lastCommit.Height)
}

// pruneFullArchive is pruneOutsideArchive for unloaded files. It reads the blocks of sealed ones, and only on a full disk.
func (s *Store) pruneFullArchive(limit chain.Height, isDiskFull func() (bool, error)) error {
	s.setSegments(slices.DeleteFunc(slices.Clone(s.segments), func(file *segment) bool { return !file.isSealed }))
	isOutsideRange := func(file *segment) bool {
		return !s.OverlapsArchive(chain.HeightRange{First: file.first, Last: file.last})
	}
	if !slices.ContainsFunc(s.segments, isOutsideRange) {
		return nil
	}
	if isFull, err := isDiskFull(); !isFull {
		return err
	}
	defer s.windowMargin.Store(nil)
	s.updateWindowMargin()
	return s.pruneOutsideArchive(limit)
}

// pruneSegmentStart deletes the blocks up to limit from the segment file name, on a full disk. It frees their
// bytes in place, and then writes the other frames to new segments. After a crash, Open repairs the file as a damaged one.
// It runs a compaction instead if the file system has no holes, or if the other frames would not fit in the freed space.
func (s *Store) pruneSegmentStart(name string, limit chain.Height) error {
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	if err != nil {
		return err
	}
	frames, intactCount, err := s.findAuthenticFrames(name, content)
	keptIndex := slices.IndexFunc(frames, func(kept decodedFrame) bool { return kept.height > limit })
	if keptIndex < 0 {
		keptIndex = slices.IndexFunc(frames, func(kept decodedFrame) bool { return kept.height == limit })
	}
	if err != nil || keptIndex <= 0 {
		return err
	}
	freedSize := frames[keptIndex-1].getEndOffset() - frames[0].offset
	if int64(len(content))-freedSize+holeAlignmentBytes > freedSize {
		if planned, isPossible := s.planCompaction(name, content, frames[keptIndex].height); isPossible {
			return s.compactSegment(name, planned)
		}
	}
	file, err := s.config.FS.Open(s.getPath(name))
	if err != nil {
		return err
	}
	err = errors.ErrUnsupported
	if puncher, canPunch := file.(storage.HolePuncher); canPunch {
		err = puncher.PunchHole(frames[0].offset, freedSize)
	}
	if err = errors.Join(err, file.Close()); errors.Is(err, errors.ErrUnsupported) {
		if planned, isPossible := s.planCompaction(name, content, frames[keptIndex].height); isPossible {
			return s.compactSegment(name, planned)
		}
		return nil
	} else if err != nil {
		return err
	}
	header, _ := s.encodeSegmentHeader()
	// New markers would make the frames of a file without them authentic.
	if findMarker(content) == nil {
		header = encodeFileHeader(s.config.Network, unmarkedVersion)
	}
	_, err = s.replaceFile(name, header, content, frames[keptIndex:], len(frames) < intactCount)
	return err
}

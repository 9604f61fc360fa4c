package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// getPruneLimit returns the highest height that pruning may delete. It keeps the blocks that the executor
// needs, and those after the snapshot that the checkpoint names, because a peer may know no later one.
func (s *Store) getPruneLimit() chain.Height {
	// A node that stays an era behind saves no checkpoint. The eras that it has
	// executed end within era_rounds+1 blocks, at most two intervals above their snapshots.
	parameters, last := &s.config.Network.Parameters, s.lastCommit.Height
	snapshotHeight := last - min(last, 2*(chain.Height(parameters.EraRounds)+1+parameters.SnapshotInterval))
	if s.checkpoint != nil {
		snapshotHeight = max(snapshotHeight, s.checkpoint.Certificate.Commit.SnapshotHeight)
	}
	return min(s.config.State.GetRetainedHeight(), snapshotHeight)
}

// pruneSegments deletes the oldest segments until the next one fits under the disk cap.
func (s *Store) pruneSegments() error { return s.pruneThrough(s.getPruneLimit()) }

// pruneThrough is pruneSegments for the segments that end at or below limit.
func (s *Store) pruneThrough(limit chain.Height) error {
	if s.config.Archive || s.config.DiskCap <= 0 {
		return nil
	}
	usage := s.config.State.GetDiskUsage() + 2*s.segmentBytes
	if s.config.ReservedBytes != nil {
		usage += s.config.ReservedBytes()
	}
	files := slices.Concat(s.coveredSegments, s.segments)
	for _, stored := range files {
		usage += stored.size
	}
	for _, oldest := range files {
		if usage <= s.config.DiskCap {
			break
		}
		if !oldest.isSealed || oldest.last > limit {
			continue
		}
		if err := s.removeSegment(oldest); err != nil {
			return fmt.Errorf("prune segment %s: %w", oldest.getName(), err)
		}
		usage -= oldest.size
	}
	return nil
}

// pruneBeforeWriting prunes at Open, before any step needs free space: the disk may be full, and the cap lowered since.
func (s *Store) pruneBeforeWriting() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil || s.config.Archive {
		return err
	}
	var listed []*segment
	for _, name := range names {
		found := parseSegmentName(name)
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
		listed = append(listed, found)
	}
	limit := s.getPruneLimit()
	_, body, err := s.readSingleFrame(checkpointFileName)
	if err != nil {
		return err
	}
	reader := codec.NewReader(body)
	if checkpoint := chain.ReadCheckpoint(reader, s.config.Network); reader.Finish() == nil {
		limit = max(limit, min(s.config.State.GetRetainedHeight(), checkpoint.Certificate.Commit.SnapshotHeight))
	}
	s.setSegments(listed)
	err = s.pruneThrough(limit)
	s.segments, s.coveredSegments, s.ranges = nil, nil, nil
	return err
}

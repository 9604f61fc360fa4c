package blockstore

import (
	"cmp"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// ArchiveMargin is the number of blocks after its range that an archive may need for a certificate of the last one.
	ArchiveMargin = 2048
	// openEnd is the last height of a range without an end. Adding ArchiveMargin does not overflow.
	openEnd = math.MaxInt64
)

// IsArchive reports whether the store keeps the blocks of GetArchiveRange for good.
func (s *Store) IsArchive() bool { return s.config.Archive }

// GetArchiveRange returns the heights that the store keeps for good. They are none unless it is an archive.
func (s *Store) GetArchiveRange() chain.HeightRange {
	if !s.config.Archive {
		return chain.HeightRange{First: 1}
	}
	return chain.HeightRange{First: max(1, s.config.ArchiveHeights.First), Last: min(cmp.Or(s.config.ArchiveHeights.Last, openEnd), openEnd)}
}

// OverlapsArchive reports whether one of heights is in GetArchiveRange.
func (s *Store) OverlapsArchive(heights chain.HeightRange) bool {
	archived := s.GetArchiveRange()
	return max(heights.First, archived.First) <= min(heights.Last, archived.Last)
}

// ListMissingHeights returns the heights of GetArchiveRange that the chain has reached and the store lacks.
func (s *Store) ListMissingHeights() chain.HeightRanges {
	archived := s.GetArchiveRange()
	return s.ListGaps().Clip(archived.First, archived.Last)
}

// ListArchiveGaps returns the heights to fetch. It is ListMissingHeights, but the last gap reaches into
// the ArchiveMargin, and the missing part of the expiry window below the range is included.
func (s *Store) ListArchiveGaps() chain.HeightRanges {
	archived := s.GetArchiveRange()
	return slices.DeleteFunc(s.ListGaps().Clip(s.getWindowMargin().fetchedHeight, archived.Last+ArchiveMargin), func(gap chain.HeightRange) bool { return gap.First > archived.Last })
}

func (s *Store) archivesEveryHeight() bool {
	return s.GetArchiveRange() == chain.HeightRange{First: 1, Last: openEnd}
}

// pruneOutsideArchive deletes the files up to limit that have no block of the archive's range or of its margins.
func (s *Store) pruneOutsideArchive(limit chain.Height) error {
	if s.archivesEveryHeight() {
		return nil
	}
	archived, keptHeight := s.GetArchiveRange(), s.getWindowMargin().keptHeight
	return s.removeSegments(slices.DeleteFunc(slices.Concat(s.coveredSegments, s.unprovenFiles, s.segments), func(file *segment) bool {
		return !file.isSealed || file.last > limit || file.last >= keptHeight && file.first <= archived.Last+ArchiveMargin
	})...)
}

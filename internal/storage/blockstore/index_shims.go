package blockstore

import "github.com/bulrush-network/bulrush/internal/chain"

// ListAnchoredRanges is ListRanges, since no segment holds an unproven block.
func (s *Store) ListAnchoredRanges() chain.HeightRanges { return s.ListRanges() }

// OverlapsReplacedBlocks is OverlapsUnprovenBlocks.
func (s *Store) OverlapsReplacedBlocks(heights chain.HeightRange) bool {
	return s.OverlapsUnprovenBlocks(heights)
}

// ClearReplacedRanges does nothing, because the migration drops outdated indexes.
func (s *Store) ClearReplacedRanges() error { return nil }

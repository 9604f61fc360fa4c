package blockstore

import (
	"cmp"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// minWindowFetchCount is the number of blocks below its range that an archive requests first. The number then doubles.
const minWindowFetchCount = 512

// windowMargin describes the blocks below an archive's range that the first seals of the range list. They span one expiry
// window, so their number is known only from their times. Without them no archive could prove an expiry near the boundary.
type windowMargin struct {
	// stored holds the stored heights up to the first one of the range, from which the other fields follow.
	stored chain.HeightRanges
	// keptHeight is the lowest height that may belong to the margin, and fetchedHeight the lowest to request now.
	keptHeight, fetchedHeight chain.Height
}

// LacksWindowMargin reports whether the chain has reached the archive's range, and a block of the expiry window below it is missing.
func (s *Store) LacksWindowMargin() bool {
	first := s.GetArchiveRange().First
	if first == 1 || s.GetLastCommit().Height < first {
		return false
	}
	s.updateWindowMargin()
	return len(s.ListGaps().Clip(s.getWindowMargin().keptHeight, first-1)) != 0
}

// getWindowMargin keeps all blocks and requests none before the first update.
func (s *Store) getWindowMargin() *windowMargin {
	if margin := s.windowMargin.Load(); margin != nil {
		return margin
	}
	return &windowMargin{fetchedHeight: s.GetArchiveRange().First}
}

// updateWindowMargin reads blocks, so the caller must not hold writeMutex. An outdated margin only keeps more blocks.
func (s *Store) updateWindowMargin() {
	first := s.GetArchiveRange().First
	if first == 1 {
		return
	}
	stored := s.ListRanges().Clip(1, first)
	if len(stored) == 0 || slices.Equal(stored, s.getWindowMargin().stored) {
		return
	}
	// After an error, the next call tries again.
	if margin, err := s.computeWindowMargin(first, stored); err == nil {
		s.windowMargin.Store(margin)
	}
}

func (s *Store) computeWindowMargin(first chain.Height, stored chain.HeightRanges) (*windowMargin, error) {
	margin, top := &windowMargin{stored: stored, fetchedHeight: first}, stored[len(stored)-1]
	commit, err := s.ReadCommit(top.Last)
	if err != nil || commit.SealEndTime == 0 {
		// The chain has no seals at that height.
		margin.keptHeight = first
		return margin, err
	}
	if top.Last == first && top.First > 1 {
		margin.fetchedHeight = top.First - min(top.First-1, max(minWindowFetchCount, first-top.First))
	}
	below := stored.Clip(1, first-1)
	if len(below) == 0 {
		return margin, nil
	}
	// The first seal of the range starts where this commit's ends, or later.
	if commit, err = s.ReadCommit(below[len(below)-1].Last); err != nil {
		return nil, err
	}
	isInWindow := func(height chain.Height) bool {
		checked, readErr := s.ReadCommit(height)
		err = cmp.Or(err, readErr)
		return !s.config.Network.PrecedesWindow(&checked, commit.SealEndTime)
	}
	for _, held := range slices.Backward(below) {
		if !isInWindow(held.First) {
			count := sort.Search(int(held.Last-held.First), func(offset int) bool { return isInWindow(held.First + 1 + chain.Height(offset)) })
			// The last block before the window shows that the margin is complete.
			margin.keptHeight = held.First + chain.Height(count)
			break
		}
	}
	if margin.keptHeight >= top.First {
		margin.fetchedHeight = first
	}
	return margin, err
}

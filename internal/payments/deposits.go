package payments

import (
	"context"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// addressesPerBlockRead is the number of searches in the account index that cost as much as reading an empty block.
const addressesPerBlockRead = 4

// ListActiveHeights implements api.DataBackend. An archive uses its account index if that is cheaper than reading
// every block. Otherwise, and where the index is incomplete, each height is active.
func (s *Service) ListActiveHeights(ctx context.Context, addresses []chain.PublicKey, first, last chain.Height, limit int) []chain.Height {
	everyHeight := api.ListHeights(first, last, limit)
	if gap, found := s.store.ListGaps().FindNext(first); found && gap.First <= first {
		return everyHeight
	} else if found && gap.First <= last {
		heights := append(s.ListActiveHeights(ctx, addresses, first, gap.First-1, limit), api.ListHeights(gap.First, last, limit)...)
		return heights[:min(len(heights), limit)]
	}
	if s.accountIndex == nil || first+chain.Height(len(addresses)/addressesPerBlockRead) >= last || waitForIndex(ctx, s.accountIndex, first, last) != nil {
		return everyHeight
	}
	var heights []chain.Height
	for index := range addresses {
		found, isComplete := s.accountIndex.FindHeightsIn((*blockindex.Key)(&addresses[index]), chain.HeightRanges{{First: first, Last: last}}, limit)
		if !isComplete {
			return everyHeight
		}
		if len(found) == 0 {
			continue
		}
		heights = append(heights, found...)
		slices.Sort(heights)
		if heights = slices.Compact(heights); len(heights) >= limit {
			heights, last = heights[:limit], heights[limit-1]
		}
	}
	return heights
}

package payments

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestArchiveSkipsTheBlocksWithoutAnEntryOfTheAddresses(t *testing.T) {
	t.Parallel()
	const first, last = 3, 400
	addresses := []chain.PublicKey{pooltest.GetAddress(3), pooltest.GetAddress(4), {1}}
	for _, isArchive := range []bool{true, false} {
		node := newTestNode(t, isArchive)
		var expected []chain.Height
		for _, entry := range node.appendMixedBlocks() {
			if first <= entry.Height && entry.Height <= last && slices.Contains(addresses, entry.Transfer.Recipient) {
				expected = append(expected, entry.Height)
			}
		}
		if expected = slices.Compact(expected); !isArchive {
			expected = api.ListHeights(first, last, last)
		}
		for _, limit := range []int{1, 7, last} {
			if heights := node.ListActiveHeights(t.Context(), addresses, first, last, limit); !slices.Equal(heights, expected[:min(limit, len(expected))]) {
				t.Errorf("with isArchive %t and the limit %d the heights are %v, expected a prefix of %v", isArchive, limit, heights, expected)
			}
		}
	}
}

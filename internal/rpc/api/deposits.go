package api

import "github.com/bulrush-network/bulrush/internal/chain"

// MaxDepositAddresses limits the addresses of one request for deposits, which then fits into 1 MiB of JSON.
const MaxDepositAddresses = 10_000

// ListHeights returns the first limit heights from first through last.
func ListHeights(first, last chain.Height, limit int) (heights []chain.Height) {
	for height := first; height <= last && len(heights) < limit; height++ {
		heights = append(heights, height)
	}
	return heights
}

package mempool

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/application"
	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// typicalEntryBytes is the payload size of a transfer between existing accounts.
	typicalEntryBytes = 80
	// maxForwardLimit keeps a batch inside one peer message.
	maxForwardLimit = 8192
	// historyBlocks is the number of recent blocks that set the forward limit.
	historyBlocks = 4
	// capacityRounds is the number of full batches that the pool holds, including
	// the two or three that are in unexecuted blocks.
	capacityRounds = 5
	minCapacity    = 256
)

func estimateBlockCapacity(network *chain.Network) int {
	return int(network.Parameters.MaxPayloadBytes) / typicalEntryBytes
}

// congestion sizes this node's batches and pool from what recent blocks show,
// with no extra messages. The forward limit is the sum of two terms:
//
//  1. 1.5 times this node's share of a full block: its fraction of the recent
//     blocks, and at least an equal share. These terms of all nodes add up to
//     about 1.5 blocks, however the load is spread.
//  2. A whole block times (1 - fill)^4. It lets one node use an idle network at
//     once and vanishes as blocks fill. Fill is that of the second fullest recent
//     block, so one stuffed or empty block does not move it.
type congestion struct {
	maxPayloadBytes int
	// maxLimit is the number of transfers in a full block, up to maxForwardLimit.
	maxLimit   int
	equalShare int
	// payloadSizes and removedCounts describe the last executed blocks, oldest first.
	payloadSizes, removedCounts [historyBlocks]int
	forwardLimit                int
}

func newCongestion(network *chain.Network) congestion {
	blockCapacity := estimateBlockCapacity(network)
	maxLimit := min(blockCapacity, maxForwardLimit)
	return congestion{
		maxPayloadBytes: int(network.Parameters.MaxPayloadBytes), maxLimit: maxLimit,
		equalShare: 1 + blockCapacity/network.Validators.Len(), forwardLimit: maxLimit,
	}
}

func pushHistory(history *[historyBlocks]int, value int) {
	copy(history[:], history[1:])
	history[historyBlocks-1] = value
}

// recordBlock records an executed block that removed removedCount transfers from this pool.
func (c *congestion) recordBlock(payloadSize, removedCount int) {
	pushHistory(&c.payloadSizes, payloadSize)
	pushHistory(&c.removedCounts, removedCount)
}

func (c *congestion) updateLimit(unexecuted []application.Payload) {
	sizes := c.payloadSizes
	for _, payload := range unexecuted {
		pushHistory(&sizes, len(payload.GetBytes()))
	}
	slices.Sort(sizes[:])
	free := 1 - float64(sizes[historyBlocks-2])/float64(c.maxPayloadBytes)
	var removedCount, payloadSize int
	for index := range historyBlocks {
		removedCount, payloadSize = removedCount+c.removedCounts[index], payloadSize+c.payloadSizes[index]
	}
	share := max(c.equalShare, removedCount*c.maxPayloadBytes/max(1, payloadSize))
	c.forwardLimit = min(c.maxLimit, share+(share+1)/2+int(float64(c.maxLimit)*free*free*free*free))
}

// getCapacity returns the limit on the transfers of a class.
func (c *congestion) getCapacity(limited class) int {
	switch limited {
	case classReady:
		return max(minCapacity, capacityRounds*c.forwardLimit)
	case classEarly:
		return max(minCapacity, capacityRounds*c.forwardLimit/2)
	default:
		return max(minCapacity, c.maxLimit)
	}
}

package mempool

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// typicalEntryBytes is the payload size of a transfer between existing accounts, plus a tenth for references and new addresses.
	typicalEntryBytes = 90
	// maxForwardLimit keeps a batch inside one peer message.
	maxForwardLimit = 8192
	// maxOmittedCount limits the backlog that a batch states.
	maxOmittedCount = maxForwardLimit + maxForwardLimit/2
	// historyBlocks is the number of recent blocks that set the forward limit.
	historyBlocks = 4
	// capacityRounds is the number of full batches that the pool holds, including
	// the two or three that are in unexecuted blocks.
	capacityRounds = 5
	minCapacity    = 256
	// While blocks have max_payload_bytes, minSaturatedCapacity replaces minCapacity,
	// which in a large network is many times a node's share of a block.
	minSaturatedCapacity = 32
	// backlogRounds is the number of batches in which a pool forwards a backlog of up to one block.
	backlogRounds = 3
	// maxSilentLeaders is the number of consecutive timeouts beyond which batches get no headroom.
	maxSilentLeaders = 2
)

func estimateBlockCapacity(network *chain.Network) int {
	return int(network.Parameters.MaxPayloadBytes) / typicalEntryBytes
}

// congestion sizes this node's payloads, batches and pool from recent blocks and
// leader timeouts, with no extra messages. A block is full at the size of the
// payloadWindow. The forward limit is the sum of two terms:
//
//  1. 1.5 times this node's share of a full block: its fraction of the recent
//     blocks, and at least an equal share. These terms of all nodes add up to
//     about 1.5 blocks, however the load is spread.
//  2. A full block times (1 - fill)^4. It lets one node use an idle network at once
//     and vanishes as blocks fill or timeouts repeat. Fill is that of the second
//     fullest recent block, so one stuffed or empty block does not move it.
type congestion struct {
	validatorCount int
	window         payloadWindow
	// payloadSizes and removedCounts describe the last executed blocks, oldest first.
	payloadSizes, removedCounts [historyBlocks]int
	// updateLimits sets payloadLimit, in bytes, and forwardLimit, in transfers.
	payloadLimit, forwardLimit int
	minCapacity                int
	// recentCount is about the number of transfers in the second fullest recent block.
	recentCount int
}

func newCongestion(network *chain.Network) congestion {
	c := congestion{validatorCount: network.Validators.Len(), window: newPayloadWindow(int(network.Parameters.MaxPayloadBytes))}
	c.updateLimits(nil)
	return c
}

func pushHistory[Value any](history *[historyBlocks]Value, value Value) {
	copy(history[:], history[1:])
	history[historyBlocks-1] = value
}

// recordBlock records an executed block that removed removedCount transfers from this pool.
func (c *congestion) recordBlock(payloadSize, removedCount int) {
	pushHistory(&c.payloadSizes, payloadSize)
	pushHistory(&c.removedCounts, removedCount)
	c.window.recordBlock()
}

func (c *congestion) updateLimits(unexecuted []application.Payload) {
	sizes := c.payloadSizes
	for _, payload := range unexecuted {
		pushHistory(&sizes, len(payload.GetBytes()))
	}
	slices.Sort(sizes[:])
	recentBytes := sizes[historyBlocks-2]
	c.recentCount = recentBytes / typicalEntryBytes
	c.payloadLimit = c.window.getSize(sizes[historyBlocks-1])
	c.minCapacity = minCapacity
	if recentBytes > c.window.maxBytes*9/10 && c.window.timeoutCount == 0 {
		c.minCapacity = minSaturatedCapacity
	}
	blockCapacity := c.payloadLimit / typicalEntryBytes
	free := max(0, 1-float64(recentBytes)/float64(c.payloadLimit))
	if c.window.timeoutCount > maxSilentLeaders {
		free = 0
	}
	// A busy sender that moves to this node has no share of recent blocks yet, so their free space is admitted too.
	if c.minCapacity == minCapacity {
		c.minCapacity = max(minCapacity, int(float64(blockCapacity)*free))
	}
	var removedCount, payloadSize int
	for index := range historyBlocks {
		removedCount, payloadSize = removedCount+c.removedCounts[index], payloadSize+c.payloadSizes[index]
	}
	share := max(1+blockCapacity/c.validatorCount, removedCount*c.payloadLimit/max(1, payloadSize))
	c.forwardLimit = min(maxForwardLimit, blockCapacity, share+(share+1)/2+int(float64(blockCapacity)*free*free*free*free))
}

// getBatchLimit returns the limit on the transfers in a batch, of backlogCount that no block has. A pool
// that filled while blocks had space forwards more than forwardLimit, and so gets a larger part of the next blocks.
func (c *congestion) getBatchLimit(backlogCount int) int {
	if c.window.timeoutCount > maxSilentLeaders {
		return c.forwardLimit
	}
	return max(c.forwardLimit, min(backlogCount/backlogRounds, c.payloadLimit/typicalEntryBytes/backlogRounds,
		maxForwardLimit))
}

// getCapacity returns the limit on the queued transfers that are no overdrafts.
func (c *congestion) getCapacity() int { return max(c.minCapacity, capacityRounds*c.forwardLimit) }

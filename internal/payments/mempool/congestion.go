package mempool

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// typicalEntryBytes is the payload size of a transfer between existing accounts, plus a tenth for references and new addresses.
	typicalEntryBytes = 90
	// maxForwardLimit keeps a batch inside one peer message.
	maxForwardLimit = 8192
	// maxOmittedCount limits the backlog that a batch states.
	maxOmittedCount = maxForwardLimit + maxForwardLimit/2
	// historyBlocks is the number of recent blocks that set the limits.
	historyBlocks = 4
	// A pool holds its share of the most unexecuted payloads in its last blocks, up to maxPipelineDepth, and of waitingBlocks
	// further blocks. If blocks are frequent, it holds what they have taken from it in minHoldTime.
	maxPipelineDepth = 4
	waitingBlocks    = 2
	minHoldTime      = time.Second
	// While the node streams, streamedBlocks more are in forwards and parts.
	streamedBlocks = 3
	// In an idle network a pool also holds one more share and headroomBlocks whole blocks. None is left at saturatedFill.
	headroomBlocks = 4
	saturatedFill  = 0.85
	minCapacity    = 32
	// backlogRounds is the number of batches in which a pool forwards a backlog of up to one block.
	backlogRounds = 3
	// maxSilentLeaders is the number of consecutive timeouts beyond which there is no headroom.
	maxSilentLeaders = 2
)

func estimateBlockCapacity(network *chain.Network) int {
	return int(network.Parameters.MaxPayloadBytes) / typicalEntryBytes
}

// congestion sizes this node's payloads, batches and pool, with no extra messages. A block is
// full at the size of the payloadWindow. The last two limits are sums of two terms:
//
//  1. A multiple of the node's share of a full block: its fraction of the recent blocks, and at least an
//     equal share. The shares add up to about one block, so they bound the wait however the load is spread.
//  2. Headroom, with which one node can use an idle network at once. It vanishes as blocks fill or timeouts repeat.
type congestion struct {
	validatorCount int
	window         payloadWindow
	// These describe the last executed blocks, oldest first. windowSizes has the window before each.
	removedCounts, windowSizes [historyBlocks]int
	// pipelineDepths has the most unexecuted payloads after each of the last executed blocks. The pipeline
	// empties at the end of an era, and no result then prompts a client to refill the pool until it is full again.
	pipelineDepths [2 * maxPipelineDepth]int
	// blockInterval is the typical time between them.
	blockInterval time.Duration
	// updateLimits sets payloadLimit, in bytes, and the others in transfers. capacity does not apply to overdrafts.
	payloadLimit, forwardLimit, capacity int
	// peakCapacity is the greatest capacity so far.
	peakCapacity int
	// recentCount is about the number of transfers in the second fullest recent block.
	recentCount int
	isStreaming bool
}

func newCongestion(network *chain.Network) congestion {
	c := congestion{validatorCount: network.Validators.Len(), window: newPayloadWindow(int(network.Parameters.MaxPayloadBytes))}
	for index := range historyBlocks {
		c.windowSizes[index] = c.window.getSize()
	}
	c.updateLimits(nil)
	return c
}

// recordBlock records the block that clock has just recorded, which removed removedCount transfers from this pool.
func (c *congestion) recordBlock(payloadSize, removedCount int, clock *blockClock) {
	pushHistory(c.removedCounts[:], removedCount)
	pushHistory(c.windowSizes[:], c.window.getSize())
	pushHistory(c.pipelineDepths[:], 0)
	c.blockInterval = clock.getInterval()
	c.window.recordBlock(payloadSize, clock.intervals[historyBlocks-1])
}

func (c *congestion) updateLimits(unexecuted []application.Payload) {
	c.payloadLimit = c.window.getSize()
	blockCapacity, sizes := c.payloadLimit/typicalEntryBytes, c.window.payloadSizes
	var removedCount, executedBytes int
	for index, size := range sizes {
		removedCount, executedBytes = removedCount+c.removedCounts[index], executedBytes+size
	}
	share := max(1+blockCapacity/c.validatorCount, removedCount*c.payloadLimit/max(1, executedBytes))

	for _, payload := range unexecuted {
		pushHistory(sizes[:], payload.(*ledger.Payload).GetSizeWithoutRootSums())
	}
	lastSize := sizes[historyBlocks-1]
	slices.Sort(sizes[:])
	c.recentCount = sizes[historyBlocks-2] / typicalEntryBytes
	// The recent blocks were built under earlier windows. One stuffed block ends the headroom for one round only.
	fill := float64(max(lastSize, sizes[historyBlocks-2])) / float64(min(c.payloadLimit, slices.Min(c.windowSizes[:])))
	free := max(0, 1-fill/saturatedFill)
	if c.window.timeoutCount > maxSilentLeaders {
		free = 0
	}
	headroom := int(float64(blockCapacity) * free * free)

	depth := &c.pipelineDepths[len(c.pipelineDepths)-1]
	*depth = max(*depth, min(len(unexecuted), maxPipelineDepth))
	heldCount := share * (slices.Max(c.pipelineDepths[:]) + waitingBlocks)
	if c.isStreaming {
		heldCount += share * streamedBlocks
	}
	if c.blockInterval > 0 {
		heldCount = max(heldCount, int(time.Duration(removedCount)*minHoldTime/(historyBlocks*c.blockInterval)))
	}
	c.capacity = max(minCapacity, heldCount+int(float64(share)*free)+headroomBlocks*headroom)
	c.peakCapacity = max(c.peakCapacity, c.capacity)
	c.forwardLimit = min(maxForwardLimit, blockCapacity, share+(share+3)/4+headroom)
}

// getBatchLimit returns the limit on the transfers in a batch, of backlogCount that no block has. A pool
// that filled while blocks had space forwards more than forwardLimit, and so gets a larger part of the next blocks.
func (c *congestion) getBatchLimit(backlogCount int) int {
	if c.window.timeoutCount > maxSilentLeaders {
		return c.forwardLimit
	}
	return max(c.forwardLimit, min(backlogCount/backlogRounds, c.payloadLimit/typicalEntryBytes/backlogRounds, maxForwardLimit))
}

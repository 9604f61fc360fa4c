package mempool

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// maxMarginDivisor limits the margin of a blockClock to a fraction of the expiry window.
const maxMarginDivisor = 4

// blockClock predicts block times. A block drops a transfer that has expired, and charges no fee
// for its space. So pools and leaders omit the transfers that expire before the predicted time.
type blockClock struct {
	windowSeconds uint64
	// executedTime is the time of the last executed block.
	executedTime chain.Timestamp
	// intervals are the differences between the times of the last executed blocks, oldest first.
	intervals [historyBlocks]time.Duration
}

func (c *blockClock) recordBlock(blockTime chain.Timestamp) {
	pushHistory(c.intervals[:], blockTime.Sub(c.executedTime))
	c.executedTime = blockTime
}

// getInterval returns the second longest recent interval, so one leader timeout does not move it.
func (c *blockClock) getInterval() time.Duration {
	intervals := c.intervals
	slices.Sort(intervals[:])
	return intervals[historyBlocks-2]
}

// predictTime returns a late estimate for the block that follows unexecutedCount others.
func (c *blockClock) predictTime(unexecutedCount int) chain.Timestamp {
	maxMargin := time.Duration(c.windowSeconds) * time.Second / maxMarginDivisor
	return c.executedTime.Add(min(min(c.getInterval(), maxMargin)*time.Duration(unexecutedCount+2), maxMargin))
}

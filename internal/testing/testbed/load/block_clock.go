package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const blockTimePollInterval = 250 * time.Millisecond

// blockClock has the latest certified block time, so that an open-loop signer never waits for the network.
type blockClock struct{ unixMillis atomic.Int64 }

// startBlockClock returns once the clock has a time. It follows the chain through source until ctx ends.
func startBlockClock(ctx context.Context, run *record.Run, source *client.Client) (*blockClock, error) {
	clock := new(blockClock)
	if err := clock.waitForRecentTime(ctx, run, source); err != nil {
		return nil, err
	}
	go func() {
		for run.SleepUntil(ctx, run.GetOffset()+blockTimePollInterval) {
			_ = clock.updateTime(ctx, source) // The last time stays in use.
		}
	}()
	return clock, nil
}

// waitForRecentTime needs no query while source has a recent time, and then succeeds even if ctx has ended.
func (c *blockClock) waitForRecentTime(ctx context.Context, run *record.Run, source *client.Client) error {
	for err := c.updateTime(ctx, source); err != nil; err = c.updateTime(ctx, source) {
		if !run.SleepUntil(ctx, run.GetOffset()+blockTimePollInterval) {
			return fmt.Errorf("read the block time: %w", err)
		}
	}
	return nil
}

func (c *blockClock) updateTime(ctx context.Context, source *client.Client) error {
	blockTime, err := source.GetBlockTime(ctx)
	if err == nil {
		c.unixMillis.Store(blockTime.UnixMilli())
	}
	return err
}

func (c *blockClock) getTime() time.Time { return time.UnixMilli(c.unixMillis.Load()) }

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
	for err := clock.updateTime(ctx, source); err != nil; err = clock.updateTime(ctx, source) {
		if !run.SleepUntil(ctx, run.GetOffset()+blockTimePollInterval) {
			return nil, fmt.Errorf("read the block time: %w", err)
		}
	}
	go func() {
		for run.SleepUntil(ctx, run.GetOffset()+blockTimePollInterval) {
			_ = clock.updateTime(ctx, source) // The last time stays in use.
		}
	}()
	return clock, nil
}

func (c *blockClock) updateTime(ctx context.Context, source *client.Client) error {
	blockTime, err := source.GetBlockTime(ctx)
	if err == nil {
		c.unixMillis.Store(blockTime.UnixMilli())
	}
	return err
}

func (c *blockClock) getTime() time.Time { return time.UnixMilli(c.unixMillis.Load()) }

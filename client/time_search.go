package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/types"
)

// ErrFutureTime is wrapped by the error for a time that neither the chain nor this machine's clock has reached.
var ErrFutureTime = errors.New("the time is in the future")

// FindLastHeight returns the last block with a time of at most instant, or 0 if the first one is later. It waits until a later
// block proves that. It fails with ErrFutureTime, or for a time before the activation of rules version 2 on an upgraded chain.
func (c *Client) FindLastHeight(ctx context.Context, instant time.Time) (Height, error) {
	high, err := c.GetFinalHeight(ctx, DefaultThreshold)
	if err != nil && !errors.Is(err, ErrStale) {
		return 0, err
	}
	// The block at low is not later than instant, and the one at high is.
	low, timestamp := new(c.network.GetGenesisCommit()), types.NewTimestamp(instant)
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: high, HeadersOnly: true}) {
		if err != nil {
			return 0, fmt.Errorf("wait for a block after %s: %w", instant.Format(time.RFC3339Nano), err)
		}
		if high = block.Commit.Height; block.Commit.Time > timestamp {
			break
		}
		if instant.After(time.Now()) {
			return 0, fmt.Errorf("%w: block %d is the latest", ErrFutureTime, high)
		}
	}
	for low.Height+1 < high {
		middle, err := c.proveCommit(ctx, low.Height+(high-low.Height)/2, DefaultThreshold, nil, c.archiveNode.Load())
		if err != nil {
			return 0, err
		}
		if middle.commit.Time > timestamp {
			high = middle.commit.Height
		} else {
			low = &middle.commit
		}
	}
	if low.Height != 0 && !low.IsExtended {
		return 0, fmt.Errorf("the time is before the activation of rules version 2; the blocks up to height %d have no time, so select them by height", low.Height)
	}
	return low.Height, nil
}

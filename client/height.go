package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// GetFinalHeight returns the highest height that up to 8 nodes report as final at threshold and that has a proof.
// It fails, after 30 s at most, unless one of them finalizes two further blocks.
func (c *Client) GetFinalHeight(ctx context.Context, threshold Percent) (Height, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, nonceTimeout)
	defer cancel()
	var mutex sync.Mutex
	var highest Height
	recordHeight := func(ctx context.Context, target *node, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		height, err := c.readFinalHeight(ctx, target, threshold)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			highest = max(highest, height)
		}
		return err
	}
	_, err = collectResponses(ctx, c.Inspector, collectPolicy[struct{}]{expectedCount: initialSampleSize}, func(ctx context.Context, target *node) (struct{}, error) {
		// The height of a node whose wait fails or outlasts the query counts too, or in a stall one lying node would decide.
		_ = recordHeight(ctx, target, c.stragglerTimeout)
		if _, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: Address{}.String(), WaitForNewBlocks: true}); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, recordHeight(ctx, target, nonceTimeout)
	})
	if err != nil {
		return 0, fmt.Errorf("find the latest block that is final at %d%%: %w", threshold, err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	return highest, nil
}

func (c *Client) readFinalHeight(ctx context.Context, target *node, threshold Percent) (Height, error) {
	response, err := target.getService().ReadBlocks(ctx, connect.NewRequest(&bulrushv1.ReadBlocksRequest{
		Range: &bulrushv1.BlockRange{FromHeight: MaxAmount, ThresholdPercent: uint32(threshold), HeadersOnly: true},
	}))
	if err != nil {
		return 0, err
	}
	height := Height(response.Msg.GetFinalHeight())
	if height != 0 && !c.skipProofs {
		_, err = c.proveCommit(ctx, height, threshold, target, nil)
	}
	return height, err
}

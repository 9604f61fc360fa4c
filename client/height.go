package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// GetFinalHeight returns the highest height that up to 8 nodes report as final at threshold and that has a proof.
// As in GetNonce, a node counts only after it has finalized two further blocks, so the call fails in a stall.
func (c *Client) GetFinalHeight(ctx context.Context, threshold Percent) (Height, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return 0, err
	}
	responses, err := collectResponses(ctx, c.Inspector, collectPolicy[Height]{expectedCount: initialSampleSize}, func(ctx context.Context, target *node) (Height, error) {
		if _, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: Address{}.String(), WaitForNewBlocks: true}); err != nil {
			return 0, err
		}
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
	})
	if err != nil {
		return 0, fmt.Errorf("find the latest block that is final at %d%%: %w", threshold, err)
	}
	return slices.MaxFunc(responses, func(a, b queryResponse[Height]) int { return cmp.Compare(a.value, b.value) }).value, nil
}

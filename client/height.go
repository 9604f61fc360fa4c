package client

import (
	"context"
	"fmt"
	"maps"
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
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	var mutex sync.Mutex
	var highest Height
	reportedHeights := map[*node]Height{}
	recordHeight := func(ctx context.Context, target *node, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		height, err := c.readFinalHeight(ctx, target, threshold)
		if height != 0 && !c.skipProofs {
			mutex.Lock()
			reportedHeights[target] = height
			mutex.Unlock()
			_, err = c.proveCommit(ctx, height, threshold, target, nil)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			highest = max(highest, height)
		}
		return err
	}
	responses, err := collectResponses(ctx, c.Inspector, collectPolicy[struct{}]{expectedCount: 8}, func(ctx context.Context, target *node) (struct{}, error) {
		// The height of a node whose wait fails or outlasts the query counts too, or in a stall one lying node would decide.
		_ = recordHeight(ctx, target, c.stragglerTimeout)
		if _, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: Address{}.String(), WaitForNewBlocks: true}); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, recordHeight(ctx, target, DefaultTimeout)
	})
	if err != nil {
		return 0, fmt.Errorf("find the latest block that is final at %d%%: %w", threshold, err)
	}
	mutex.Lock()
	provedHeight, reports := highest, maps.Clone(reportedHeights)
	mutex.Unlock()
	if len(responses) >= confirmationCount {
		return provedHeight, nil
	}
	return c.proveHighestReport(ctx, reports, provedHeight, threshold)
}

// proveHighestReport returns the highest of provedHeight and the reports that get a proof within getHeightProofTimeout.
func (c *Client) proveHighestReport(ctx context.Context, reports map[*node]Height, provedHeight Height, threshold Percent) (Height, error) {
	maps.DeleteFunc(reports, func(_ *node, height Height) bool { return height <= provedHeight })
	proofContext, cancel := context.WithTimeout(ctx, c.getHeightProofTimeout())
	defer cancel()
	responses := make(chan queryResponse[Height], len(reports))
	for source, height := range reports {
		go func() {
			_, err := c.proveCommitWithRetries(proofContext, height, threshold, source)
			responses <- queryResponse[Height]{source, height, err}
		}()
	}
	for range len(reports) {
		if response := <-responses; response.err == nil {
			provedHeight = max(provedHeight, response.value)
		} else if ctx.Err() != nil || c.lifetime.Err() != nil {
			return 0, fmt.Errorf("verify the final height of node %s: %w", response.source.url, response.err)
		}
	}
	return provedHeight, nil
}

func (c *Client) readFinalHeight(ctx context.Context, target *node, threshold Percent) (Height, error) {
	response, err := target.getService().ReadBlocks(ctx, connect.NewRequest(&bulrushv1.ReadBlocksRequest{
		Range: &bulrushv1.BlockRange{FromHeight: MaxAmount, ThresholdPercent: uint32(threshold), HeadersOnly: true},
	}))
	if err != nil {
		return 0, err
	}
	return Height(response.Msg.GetFinalHeight()), nil
}

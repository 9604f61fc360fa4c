package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

const (
	// limitCheckInterval is the time without a page after which a stream checks whether its threshold is still reachable.
	limitCheckInterval = 2 * time.Second
	// limitProofTimeout is the time in which a block from before the limiting change must get its proof.
	limitProofTimeout = 2 * defaultStragglerTimeout
)

// queryStreamPage is queryStream for the page from height on. It fails with ErrThresholdUnreachable once a change prevents its proof at threshold for good.
func queryStreamPage[T any](ctx context.Context, c *Client, policy queryPolicy, height Height, threshold Percent, call nodeCall[T]) (T, error) {
	// Every transition reaches DefaultThreshold.
	if threshold <= DefaultThreshold {
		return queryStream(ctx, c, policy, call)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for !c.skipProofs && waitForDuration(ctx, limitCheckInterval) == nil {
			if err := c.checkThresholdLimit(ctx, height, threshold); err != nil {
				cancel(err)
			}
		}
	}()
	page, err := queryStream(ctx, c, policy, func(ctx context.Context, target *node) (T, error) {
		page, err := call(ctx, target)
		// A client without proofs has the limits of the node's anchor.
		if limitErr := convert.DecodeThresholdLimit(err); limitErr != nil && c.skipProofs {
			cancel(limitErr)
		}
		return page, err
	})
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrThresholdUnreachable) {
		return page, cause
	}
	return page, err
}

// checkThresholdLimit returns nil unless the block at height has no proof at threshold because of a transition whose
// threshold nodes no longer raise. They do so during the first era of its epoch.
func (c *Client) checkThresholdLimit(ctx context.Context, height Height, threshold Percent) error {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	eras, err := collectResponses(ctx, c.Inspector, queryPolicy{count: confirmationCount}, nil, func(ctx context.Context, target *node) (Era, error) {
		return c.fetchLatestEra(ctx, target, threshold)
	})
	if err != nil || slices.Max(eras) == 0 {
		return nil // The stream retries unreachable nodes.
	}
	history := c.epochs.history
	limitErr := history.CheckThreshold(history.FindByEra(slices.Max(eras)-1).Network.Epoch, threshold)
	if limitErr == nil {
		return nil
	} else if _, err := c.proveCommit(ctx, height, DefaultThreshold, nil); err != nil {
		return nil // No node serves the block yet, at any threshold.
	}
	// A block from before the change can have a sufficient certificate of its own epoch.
	proofContext, cancel := context.WithTimeout(ctx, limitProofTimeout)
	defer cancel()
	if _, err := c.proveCommit(proofContext, height, threshold, nil); err == nil {
		return nil
	}
	return limitErr
}

// fetchLatestEra returns the era of the latest certificate of target, after it has fetched that node's transitions that are below threshold.
func (c *Client) fetchLatestEra(ctx context.Context, target *node, threshold Percent) (Era, error) {
	message, _, err := requestCommitChain(ctx, target, 0, DefaultThreshold, false, 0)
	if err != nil {
		return 0, err
	}
	commitChain, err := c.decodeCommitChain(ctx, target, message, threshold)
	if err != nil {
		return 0, err
	} else if _, err = proof.VerifyCommitChain(c.epochs.history, commitChain, DefaultThreshold); err != nil || commitChain.Certificate == nil {
		return 0, err
	}
	return commitChain.Certificate.Headers[0].Body.Era, nil
}

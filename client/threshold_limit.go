package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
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
	// A block from before the change can have a sufficient certificate of its own epoch. With only a summit proof, nodes do not serve it at threshold.
	proofContext, cancel := context.WithTimeout(ctx, limitProofTimeout)
	defer cancel()
	fetchCertificate := func(ctx context.Context, target *node, height Height) (*api.CommitChain, error) {
		return c.fetchCertifiedChain(ctx, target, height, threshold, threshold, maxProbeCount)
	}
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), count: confirmationCount, hedgeDelay: certificateHedgeDelay}
	if _, err := runQuery(proofContext, c.Inspector, policy, func(ctx context.Context, target *node) (*api.CommitChain, error) {
		commitChain, err := fetchCertificate(ctx, target, height)
		if isProofBeyondGap(err) {
			return fetchLaterProof(ctx, c, height, fetchCertificate)
		}
		return commitChain, err
	}); err == nil {
		return nil
	}
	return limitErr
}

// fetchCertifiedChain returns a chain of target whose certificate covers height at threshold, after it has fetched that node's transitions that are below transitionThreshold.
func (c *Client) fetchCertifiedChain(ctx context.Context, target *node, height Height, threshold, transitionThreshold Percent, probeCount int) (*api.CommitChain, error) {
	message, _, err := requestCommitChain(ctx, target, height, threshold, false, probeCount)
	if err != nil {
		return nil, err
	}
	commitChain, err := c.decodeCommitChain(ctx, target, message, transitionThreshold)
	if err != nil {
		return nil, err
	} else if commitChain.Certificate == nil || commitChain.GetSignedCommit().Height < height {
		return nil, fmt.Errorf("%w: the commit chain has no certificate from height %d on", ErrInvalid, height)
	}
	_, err = proof.VerifyCommitChain(c.epochs.history, commitChain, threshold)
	return commitChain, err
}

// fetchLatestEra returns the era of the latest certificate of target, after it has fetched that node's transitions that are below threshold.
func (c *Client) fetchLatestEra(ctx context.Context, target *node, threshold Percent) (Era, error) {
	commitChain, err := c.fetchCertifiedChain(ctx, target, 0, DefaultThreshold, threshold, 0)
	if err != nil {
		return 0, err
	}
	return commitChain.Certificate.GetEra(c.getLatestNetwork().FindByHeight(commitChain.Certificate.Commit.Height).Validators), nil
}

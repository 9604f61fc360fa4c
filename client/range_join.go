package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

// After an outage of validators, the first proof of a high threshold can be in a later range of heights than its block.
// The client then takes the proof of a later block from any node, and follows the commits' hashes down across the archives.

// isProofBeyondGap reports whether err is the response of a node that has a block, but not all blocks up to its proof.
func isProofBeyondGap(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable && errors.As(convert.DecodeError(err), new(*PrunedError))
}

// fetchLaterProof returns the result of fetch for the first multiple of anchorInterval above height that any node proves.
// It ends at a height that no node stores.
func fetchLaterProof[T any](ctx context.Context, c *Client, height Height, fetch func(context.Context, *node, Height) (T, error)) (T, error) {
	for probeCount := 1; ; probeCount++ {
		probed, isStored := (height/anchorInterval+Height(probeCount))*anchorInterval, new(atomic.Bool)
		value, err := runQuery(ctx, c.Inspector, queryPolicy{skipsConfirmation: true}, func(ctx context.Context, target *node) (T, error) {
			value, err := fetch(ctx, target, probed)
			if isProofBeyondGap(err) {
				isStored.Store(true)
			}
			return value, err
		})
		if err == nil || !isStored.Load() || probeCount == maxProbeCount {
			return value, err
		}
	}
}

// fetchPredecessors returns the commits below successor from height first on, or from a later height if two archives of height ranges divide those blocks.
func (c *Client) fetchPredecessors(ctx context.Context, first Height, successor *chain.Commit) ([]chain.Commit, error) {
	for count := successor.Height - first; ; count /= 2 {
		commits, err := runQuery(ctx, c.Inspector, queryPolicy{preferred: &c.archiveNode}, func(ctx context.Context, target *node) ([]chain.Commit, error) {
			return fetchAncestors(ctx, target, successor.Height-count, successor)
		})
		if err == nil || count == 1 || ctx.Err() != nil {
			return commits, err
		}
	}
}

// fetchJoinedCommit is fetchCommit, but turns to the other nodes if target lacks the blocks up to the proof. Its error is that of target.
func (c *Client) fetchJoinedCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	proved, targetErr := c.fetchCommit(ctx, target, height, threshold)
	if !isProofBeyondGap(targetErr) || len(c.nodes.nodes) == 1 {
		return proved, targetErr
	}
	proved, err := fetchLaterProof(ctx, c, height, func(ctx context.Context, other *node, probed Height) (*provedCommit, error) {
		if cached := c.commits.findCommit(probed, threshold); cached != nil {
			return cached, nil
		}
		return c.fetchCommit(ctx, other, probed, threshold)
	})
	for err == nil && proved.commit.Height > height {
		var commits []chain.Commit
		if commits, err = c.fetchPredecessors(ctx, max(height, (proved.commit.Height-1)/anchorInterval*anchorInterval), &proved.commit); err != nil {
			break
		} else if err := c.confirmCommits(ctx, nil, commits); err != nil {
			return nil, err
		}
		proved = c.commits.addCommits(commits, proved.threshold)
	}
	if err != nil {
		return nil, targetErr
	}
	return proved, nil
}

// fetchJoinedCommitChain extends fetchCommitChain as fetchJoinedCommit extends fetchCommit.
func (c *Client) fetchJoinedCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	commitChain, targetErr := c.fetchCommitChain(ctx, target, height, threshold, acceptsSummit)
	if !isProofBeyondGap(targetErr) || len(c.nodes.nodes) == 1 {
		return commitChain, targetErr
	}
	commitChain, err := fetchLaterProof(ctx, c, height, func(ctx context.Context, other *node, probed Height) (*api.CommitChain, error) {
		return c.fetchCommitChain(ctx, other, probed, threshold, acceptsSummit)
	})
	if err != nil {
		return nil, targetErr
	} else if err := checkFileLength(commitChain, height, threshold); err != nil {
		return nil, err
	}
	for first := proof.GetFirstCommit(commitChain); first.Height > height; first = proof.GetFirstCommit(commitChain) {
		commits, err := c.fetchPredecessors(ctx, height, first)
		if err != nil {
			return nil, targetErr
		}
		commitChain.Commits = slices.Concat(commits, commitChain.Commits)
	}
	return commitChain, c.confirmCommits(ctx, nil, listCommits(commitChain))
}

package client

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// While validators are absent, no proof reaches a high threshold. The first one after their return can be
// too far above a block for one commit chain. The client then follows the commits' hashes down from it.
const (
	// An anchor is a commit at a multiple of anchorInterval. Neither a retry nor the next height repeats the descent to one.
	anchorInterval = 1024
	// maxProbeCount covers an outage of 33 million blocks. The descent takes 32 requests per probe.
	maxProbeCount = 4096
)

// requestCommitChain returns the first commit chain that target has from height on, and the height at which that must start.
func requestCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*bulrushv1.CommitChain, Height, error) {
	// The proof is more than one step above the previous probe, so no probe passes it.
	for probed := height; ; probed += api.MaxCommitChainLength {
		request := &bulrushv1.GetCommitChainRequest{Height: uint64(probed), ThresholdPercent: uint32(threshold), AcceptSummitProof: acceptsSummit}
		response, err := callMethod(ctx, target, service.GetCommitChain, request)
		// The method waits if no proof exists yet, so this code means that it is too distant.
		if connect.CodeOf(err) == connect.CodeNotFound && probed-height < maxProbeCount*api.MaxCommitChainLength {
			continue
		} else if err != nil && probed != height {
			err = describeLinkError(probed, err)
		}
		return response.GetCommitChain(), probed, err
	}
}

// describeLinkError hides the type of err, which says nothing about the height that the caller needs.
func describeLinkError(height Height, err error) error {
	return fmt.Errorf("read the commit at the later height %d: %s", height, err.Error())
}

// fetchAncestors returns the commits from height first up to, but without, successor. It checks their hashes.
func fetchAncestors(ctx context.Context, target *node, first Height, successor *chain.Commit) (commits []chain.Commit, _ error) {
	for next := first; next < successor.Height; next = first + Height(len(commits)) {
		page, err := fetchPage(ctx, target, BlockRange{From: next, To: successor.Height - 1, Threshold: 1, HeadersOnly: true})
		if err != nil {
			return nil, describeLinkError(next, err)
		}
		for _, block := range page {
			commits = append(commits, block.Commit)
		}
	}
	return commits, proof.VerifyLinks(commits, successor)
}

// fetchCommit returns the proved commit at height from one node, however distant its proof is.
func (c *Client) fetchCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	var proved *provedCommit
	if threshold > chain.NetworkThreshold {
		proved = c.commits.findCommit((height/anchorInterval+1)*anchorInterval, threshold)
	}
	if proved == nil {
		message, first, err := requestCommitChain(ctx, target, height, threshold, true)
		if err == nil {
			proved, err = c.cacheCommitChain(ctx, target, message, threshold, threshold)
		}
		if err != nil {
			return nil, err
		} else if proved.commit.Height != first {
			return nil, fmt.Errorf("%w: the commit chain starts at height %d, expected %d", ErrInvalid, proved.commit.Height, first)
		}
	}
	for proved.commit.Height > height {
		commits, err := fetchAncestors(ctx, target, max(height, (proved.commit.Height-1)/anchorInterval*anchorInterval), &proved.commit)
		if err != nil {
			return nil, err
		}
		proved = c.commits.addCommits(commits, proved.threshold)
	}
	return proved, nil
}

// fetchCommitChain returns a verified chain for a proof file, from height to a certificate or, with acceptsSummit, a summit proof.
func (c *Client) fetchCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	message, first, err := requestCommitChain(ctx, target, height, threshold, acceptsSummit)
	if err != nil {
		return nil, err
	}
	commitChain, err := c.decodeCommitChain(ctx, target, message, threshold)
	if err != nil {
		return nil, err
	}
	if _, err = proof.VerifyCommitChain(c.epochs.history, commitChain, threshold); err != nil || proof.GetFirstCommit(commitChain).Height != first {
		return nil, cmp.Or(err, fmt.Errorf("%w: the commit chain does not start at height %d", ErrInvalid, first))
	}
	if length := commitChain.GetSignedCommit().Height - height; length > proof.MaxFileCommits {
		return nil, fmt.Errorf("the proof of height %d at %d%% has %d commits, and a proof file holds at most %d; "+
			"a look-up checks it without a file", height, threshold, length, proof.MaxFileCommits)
	}
	commits, err := fetchAncestors(ctx, target, height, proof.GetFirstCommit(commitChain))
	commitChain.Commits = append(commits, commitChain.Commits...)
	return commitChain, err
}

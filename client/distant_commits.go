package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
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

// isProofTooDistant interprets an error of GetCommitChain, which waits if no proof exists yet.
func isProofTooDistant(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }

// findLaterChain returns a verified commit chain that starts above height, and its threshold.
func (c *Client) findLaterChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, Percent, error) {
	// The proof is more than one step above the previous probe, so no probe passes it.
	for probeCount := Height(1); probeCount <= maxProbeCount; probeCount++ {
		probed := height + probeCount*api.MaxCommitChainLength
		if message, err := requestCommitChain(ctx, target, probed, threshold, acceptsSummit); err == nil {
			return c.verifyUncachedChain(ctx, target, message, probed, threshold)
		} else if !isProofTooDistant(err) {
			return nil, 0, describeLinkError(probed, err)
		}
	}
	return nil, 0, fmt.Errorf("no proof of %d%% above height %d in %d requests", threshold, height, maxProbeCount)
}

// describeLinkError hides the type of err, which says nothing about the height that the caller needs.
func describeLinkError(height Height, err error) error {
	return fmt.Errorf("read the commit at the later height %d: %s", height, err.Error())
}

// fetchAncestors returns the commits from height first up to, but without, successor. It checks their hashes.
func fetchAncestors(ctx context.Context, target *node, first Height, successor *chain.Commit) ([]chain.Commit, error) {
	var commits []chain.Commit
	for next := first; next < successor.Height; next = first + Height(len(commits)) {
		response, err := callMethod(ctx, target.getService().ReadBlocks, &bulrushv1.ReadBlocksRequest{
			Range:           &bulrushv1.BlockRange{FromHeight: uint64(next), ToHeight: uint64(successor.Height - 1), ThresholdPercent: 1, HeadersOnly: true},
			OmitFinalHeight: true, WaitMs: convert.ToMilliseconds(blockWaitTime),
		})
		if err == nil && len(response.GetBlocks()) == 0 {
			err = errors.New("the page is empty")
		}
		if err != nil {
			return nil, describeLinkError(next, err)
		}
		for _, block := range response.GetBlocks() {
			commit, err := proof.DecodeCommit(block.GetCommit())
			if err != nil {
				return nil, markMalformed(err)
			}
			commits = append(commits, commit)
		}
	}
	return commits, cmp.Or(checkFirstHeight(&commits[0], first), proof.VerifyLinks(commits, successor))
}

// proveDistantCommit returns the commit at height, whose nearest proof is too distant for one commit chain.
func (c *Client) proveDistantCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	anchor := c.commits.findCommit((height/anchorInterval+1)*anchorInterval, threshold)
	if anchor == nil {
		commitChain, reached, err := c.findLaterChain(ctx, target, height, threshold, true)
		if err != nil {
			return nil, err
		}
		anchor = &provedCommit{commit: *proof.GetFirstCommit(commitChain), threshold: reached}
	}
	for anchor.commit.Height > height {
		commits, err := fetchAncestors(ctx, target, max(height, (anchor.commit.Height-1)/anchorInterval*anchorInterval), &anchor.commit)
		if err != nil {
			return nil, err
		}
		anchor = c.commits.addCommits(commits, anchor.threshold)
	}
	return anchor, nil
}

// fetchCommitChain returns a verified chain from height to a certificate or, with acceptsSummit, a summit proof, however distant that is.
func (c *Client) fetchCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if message, err := requestCommitChain(ctx, target, height, threshold, acceptsSummit); err == nil {
		commitChain, _, err := c.verifyUncachedChain(ctx, target, message, height, threshold)
		return commitChain, err
	} else if !isProofTooDistant(err) {
		return nil, err
	}
	commitChain, _, err := c.findLaterChain(ctx, target, height, threshold, acceptsSummit)
	if err != nil {
		return nil, err
	}
	if length := commitChain.GetSignedCommit().Height - height; length > proof.MaxFileCommits {
		return nil, fmt.Errorf("the proof of height %d at %d%% has %d commits, and a proof file holds at most %d; "+
			"a look-up checks it without a file", height, threshold, length, proof.MaxFileCommits)
	}
	commits, err := fetchAncestors(ctx, target, height, proof.GetFirstCommit(commitChain))
	commitChain.Commits = append(commits, commitChain.Commits...)
	return commitChain, err
}

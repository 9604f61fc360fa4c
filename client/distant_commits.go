package client

import (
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
	// anchorInterval is the number of commits that are fetched before their hashes can be checked.
	anchorInterval = 1024
	// maxAnchorCount limits the anchors to about 10 MiB.
	maxAnchorCount = 16384
	// maxProbeCount covers an outage of 33 million blocks. The descent takes 32 requests per probe.
	maxProbeCount = 4096
)

// findAnchor returns the lowest anchor at or above height that is proved at threshold, or nil.
func (c *commitCache) findAnchor(height Height, threshold Percent) (lowest *provedCommit) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for anchor := range c.anchors {
		if anchor.commit.Height >= height && anchor.threshold >= threshold && (lowest == nil || anchor.commit.Height < lowest.commit.Height) {
			lowest = new(anchor)
		}
	}
	return lowest
}

func (c *commitCache) addAnchor(added *provedCommit) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.anchors) == maxAnchorCount {
		clear(c.anchors)
	}
	c.anchors[*added] = true
}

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
	return commits, proof.VerifyLinks(commits, successor)
}

// proveDistantCommit returns the commit at height, whose nearest proof is too distant for one commit chain.
func (c *Client) proveDistantCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	anchor := c.commits.findAnchor(height, threshold)
	if anchor == nil {
		commitChain, reached, err := c.findLaterChain(ctx, target, height, threshold, true)
		if err != nil {
			return nil, err
		}
		anchor = &provedCommit{commit: *proof.GetFirstCommit(commitChain), threshold: reached}
	}
	for anchor.commit.Height > height {
		c.commits.addAnchor(anchor)
		first := anchor.commit.Height - min(anchor.commit.Height-height, anchorInterval)
		commits, err := fetchAncestors(ctx, target, first, &anchor.commit)
		if err != nil {
			return nil, err
		}
		if commits[0].Height != first {
			return nil, fmt.Errorf("%w: the page from height %d starts at height %d", ErrInvalid, first, commits[0].Height)
		}
		for index := 0; index < len(commits) && first == height; index++ {
			c.commits.addCommit(&commits[index], anchor.threshold)
		}
		anchor = &provedCommit{commit: commits[0], threshold: anchor.threshold}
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

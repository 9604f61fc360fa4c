package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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
	// maxAnchorCount limits an anchorSet to about 3 MiB.
	maxAnchorCount = 16384
	// maxProbeCount suffices to double a distance up to 2^40 and bisect it.
	maxProbeCount = 64
	// probeTimeout is the time for which a node waits for a proof of a probed height.
	probeTimeout = 500 * time.Millisecond
)

// anchorSet holds proved commits at intervals, so that neither a retry nor the next height repeats a descent.
// The zero value is ready to use.
type anchorSet struct {
	mutex   sync.Mutex
	anchors []*provedCommit
}

// findAnchor returns the lowest commit at or above height that is proved at threshold, or nil.
func (s *anchorSet) findAnchor(height Height, threshold Percent) (lowest *provedCommit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, anchor := range s.anchors {
		if anchor.commit.Height >= height && anchor.threshold >= threshold && (lowest == nil || anchor.commit.Height < lowest.commit.Height) {
			lowest = anchor
		}
	}
	return lowest
}

// addAnchor evicts the oldest anchor from a full set.
func (s *anchorSet) addAnchor(added *provedCommit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.ContainsFunc(s.anchors, func(anchor *provedCommit) bool { return *anchor == *added }) {
		s.anchors = append(s.anchors[max(0, len(s.anchors)+1-maxAnchorCount):], added)
	}
}

// isProofTooDistant interprets an error of GetCommitChain, which waits if no proof exists yet.
func isProofTooDistant(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }

// findLaterChain returns a verified commit chain that starts above height, and its threshold.
func (c *Client) findLaterChain(
	ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool,
) (*api.CommitChain, Percent, error) {
	// The proof is too distant from low. No proof covers high, which is 0 until such a height is known.
	low, high := height, Height(0)
	for range maxProbeCount {
		probed := low + max(api.MaxCommitChainLength, min(low-height, 1<<40))
		if high != 0 {
			probed = low + (high-low)/2
		}
		response, err := callMethod(ctx, target.getService().GetCommitChain, &bulrushv1.GetCommitChainRequest{
			Height: uint64(probed), ThresholdPercent: uint32(threshold), AcceptSummitProof: acceptsSummit,
			TimeoutMs: convert.ToMilliseconds(probeTimeout),
		})
		switch {
		case isProofTooDistant(err):
			low = probed
		case err != nil && (ctx.Err() != nil || probed-low <= api.MaxCommitChainLength):
			return nil, 0, describeLinkError(probed, err)
		case err != nil:
			high = probed
		default:
			return c.verifyUncachedChain(ctx, target, response.GetCommitChain(), probed, threshold)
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
	anchors := &c.commits.anchors
	anchor := anchors.findAnchor(height, threshold)
	if anchor == nil {
		commitChain, reached, err := c.findLaterChain(ctx, target, height, threshold, true)
		if err != nil {
			return nil, err
		}
		anchor = &provedCommit{commit: *proof.GetFirstCommit(commitChain), threshold: reached}
	}
	for anchor.commit.Height > height {
		anchors.addAnchor(anchor)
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

// fetchDistantChain returns all commits from height to a proof that is too distant for one response.
func (c *Client) fetchDistantChain(
	ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool,
) (*api.CommitChain, error) {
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

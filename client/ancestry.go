package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/types"
)

// Keys that retired over a trust period ago can sign any commit below the trusted height. Such a commit counts if it is
// linked, by the hashes of its successors, to the commit at that height. A link takes one header per block, so a distant
// commit also counts if no other node has a certificate for a different one, unless it permits a second payment.
// See journal/decisions/commits-of-retired-keys.md.
const (
	// defaultLinkDistance is the distance below the trusted height up to which every commit is linked.
	defaultLinkDistance = api.MaxCommitChainLength
	// comparisonTimeout is the time in which a node must give a commit. All calls of one comparison have twice that.
	comparisonTimeout = 2 * defaultStragglerTimeout
	// comparisonGapDuration is the time for which a node is not called again for heights that it has not served.
	comparisonGapDuration = 30 * time.Second
)

// ancestryCache holds the linked commits.
type ancestryCache struct {
	// linkDistance is defaultLinkDistance, except in tests.
	linkDistance Height
	// descents holds one element during a download, so that concurrent reads share its result.
	descents chan struct{}
	commits  commitCache
}

// comparisonGap is a range of heights that a node has pruned, or all heights if it has not responded.
type comparisonGap struct {
	firstHeight, endHeight Height
	expiresAt              time.Time
}

// findTrustedHeight returns the height from which leaked keys cannot complete a certificate.
func (c *Client) findTrustedHeight() Height {
	return c.epochs.history.FindTrustedHeight(types.NewTimestamp(time.Now()))
}

// requiresLinks reports whether no part of a read from height on may depend on the erasure of retired keys.
func (c *Client) requiresLinks(height Height) bool {
	return height+c.ancestry.linkDistance >= c.findTrustedHeight()
}

// decideLinks is requiresLinks for a whole read. Without the epochs before the anchor's, that would hold for every height.
func (c *Client) decideLinks(ctx context.Context, height Height) (requiresLinks bool, _ error) {
	err := c.fetchEarlierEpochs(ctx, nil, max(height, 1))
	return c.requiresLinks(height), err
}

// findLinkBoundary returns the lowest height for which requiresLinks holds, or 0 if it holds for all.
func (c *Client) findLinkBoundary() Height {
	return max(c.findTrustedHeight(), c.ancestry.linkDistance) - c.ancestry.linkDistance
}

// isBelowTrustedHeight reports whether leaked keys may have signed commit.
func (c *Client) isBelowTrustedHeight(commit *chain.Commit) bool {
	return commit.Epoch < c.getLatestNetwork().Epoch && commit.Height < c.findTrustedHeight()
}

// confirmCommits checks consecutive commits whose hashes lead to valid signatures, if those may be of leaked keys.
// source, which may be nil, has given them.
func (c *Client) confirmCommits(ctx context.Context, source *node, commits []chain.Commit) error {
	if len(commits) == 0 {
		return nil
	} else if err := c.fetchEarlierEpochs(ctx, source, commits[0].Height); err != nil || !c.isBelowTrustedHeight(&commits[len(commits)-1]) {
		return err
	}
	last := &commits[len(commits)-1]
	if !c.requiresLinks(last.Height) {
		if hasConflict, err := c.compareCommits(ctx, source, commits); err != nil || !hasConflict {
			return err
		}
	}
	return c.verifyAncestry(ctx, last, func() {})
}

// listCommits returns all commits of commitChain, the signed one included.
func listCommits(commitChain *api.CommitChain) []chain.Commit {
	return append(slices.Clip(commitChain.Commits), *commitChain.GetSignedCommit())
}

// confirmResult links the proved commit of a final result. A node chooses the height and the time of a forged commit, so neither
// can waive the link. Only an Applied transfer that expired before the link boundary needs none: that permits no second payment.
func (c *Client) confirmResult(ctx context.Context, commit *chain.Commit, ordered *transfer.Transfer, outcome Outcome) error {
	if !c.isBelowTrustedHeight(commit) {
		return nil
	}
	if height := c.findLinkBoundary(); outcome == Applied && commit.Height < height {
		boundary, err := c.proveCommit(ctx, height, DefaultThreshold, nil)
		if err != nil {
			return fmt.Errorf("%w: retired keys have signed height %d, so it needs the time of height %d: %s", errNoCertificate, commit.Height, height, err.Error())
		} else if boundary.commit.IsExtended && (ordered.HasNonce() || ordered.IsExpired(boundary.commit.Time)) {
			return nil
		}
	}
	return c.verifyAncestry(ctx, commit, func() {})
}

// verifyAncestry checks that commit is an ancestor of the one at the trusted height, if it is below that.
func (c *Client) verifyAncestry(ctx context.Context, commit *chain.Commit, onProgress func()) error {
	trustedHeight := c.findTrustedHeight()
	if commit.Height >= trustedHeight {
		return nil
	}
	linked, err := c.linkCommit(ctx, commit.Height, trustedHeight, onProgress)
	if err != nil {
		return fmt.Errorf("%w: retired keys have signed height %d, so it needs the headers up to height %d: %s", errNoCertificate, commit.Height, trustedHeight, err.Error())
	} else if linked.commit != *commit {
		c.commits.slots.Delete(getSlot(commit.Height))
		return fmt.Errorf("%w: the commit at height %d is no ancestor of the one at height %d, so retired keys have leaked", ErrInvalid, commit.Height, trustedHeight)
	}
	return nil
}

// linkCommit returns the ancestor at height of the commit at trustedHeight. It continues the descents of earlier calls.
func (c *Client) linkCommit(ctx context.Context, height, trustedHeight Height, onProgress func()) (linked *provedCommit, err error) {
	linked = c.ancestry.commits.findCommit(height, 0)
	for anchor := (height/anchorInterval + 1) * anchorInterval; linked == nil && anchor < trustedHeight; anchor += anchorInterval {
		linked = c.ancestry.commits.findCommit(anchor, 0)
	}
	if linked == nil {
		linked, err = c.proveCommit(ctx, trustedHeight, DefaultThreshold, nil)
	}
	for err == nil && linked.commit.Height > height {
		if linked, err = c.linkPredecessors(ctx, max(height, (linked.commit.Height-1)/anchorInterval*anchorInterval), &linked.commit); err == nil {
			onProgress()
		}
	}
	return linked, err
}

// linkPredecessors returns the ancestor of successor at height first, or a later one if two archives of height ranges divide those blocks.
func (c *Client) linkPredecessors(ctx context.Context, first Height, successor *chain.Commit) (*provedCommit, error) {
	select {
	case c.ancestry.descents <- struct{}{}:
		defer func() { <-c.ancestry.descents }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if linked := c.ancestry.commits.findCommit(first, 0); linked != nil {
		return linked, nil
	}
	commits, err := c.fetchPredecessors(ctx, first, successor)
	return c.ancestry.commits.addCommits(commits, 0), err
}

// compareCommits reports whether a node other than source has a certificate for another commit at the height of one of commits.
func (c *Client) compareCommits(ctx context.Context, source *node, commits []chain.Commit) (hasConflict bool, _ error) {
	policy := queryPolicy{stragglerTimeout: 2 * comparisonTimeout}
	if source != nil {
		policy.excluded = []*node{source}
	}
	if policy.count = len(c.nodes.nodes) - len(policy.excluded); policy.count == 0 {
		return false, nil
	}
	isSufficient := func(conflicts []bool) bool { return slices.Contains(conflicts, true) }
	conflicts, err := collectResponses(ctx, c.Inspector, policy, isSufficient, func(ctx context.Context, target *node) (bool, error) {
		return c.hasConflictingCommit(ctx, target, commits), nil
	})
	if err != nil {
		return false, fmt.Errorf("%w: compare the commits from height %d with other nodes: %w", errNoCertificate, commits[0].Height, err)
	}
	return isSufficient(conflicts), nil
}

// hasConflictingCommit compares the highest of commits that target proves, whose hash covers the lower ones.
// It tries the first and the last, and then bisects, because the range of an archive can end between them.
func (c *Client) hasConflictingCommit(ctx context.Context, target *node, commits []chain.Commit) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*comparisonTimeout)
	defer cancel()
	first := commits[0].Height
	for low, high, callIndex := first, commits[len(commits)-1].Height, 0; low <= high && ctx.Err() == nil; callIndex++ {
		height := []Height{low, high, low + (high-low)/2}[min(callIndex, 2)]
		isServed, hasConflict := c.compareCommit(ctx, target, &commits[height-first])
		switch gapEnd := target.findGapEnd(height); {
		case hasConflict:
			return true
		case isServed:
			low = height + 1
		case height < gapEnd && gapEnd <= high:
			low = gapEnd
		case height == low:
			return false
		default:
			high = height - 1
		}
	}
	return false
}

// findGapEnd returns the end of the node's comparisonGap if that includes height, or else 0.
func (n *node) findGapEnd(height Height) Height {
	if gap := n.comparisonGap.Load(); gap != nil && gap.firstHeight <= height && height < gap.endHeight && time.Now().Before(gap.expiresAt) {
		return gap.endHeight
	}
	return 0
}

// compareCommit reports whether target serves a proof for the height of commit, and whether that is a valid one of another commit.
func (c *Client) compareCommit(ctx context.Context, target *node, commit *chain.Commit) (isServed, hasConflict bool) {
	if target.findGapEnd(commit.Height) != 0 {
		return false, false
	}
	callContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	timeoutAt := time.Now().Add(comparisonTimeout - deadlineMargin)
	message, _, err := requestCommitChain(callContext, target, commit.Height, DefaultThreshold, false, 0)
	if pruned, isPruned := errors.AsType[*PrunedError](convert.DecodeError(err)); isPruned {
		target.comparisonGap.Store(&comparisonGap{commit.Height, pruned.EarliestHeight, time.Now().Add(comparisonGapDuration)})
	} else if err != nil && time.Now().After(timeoutAt) {
		target.comparisonGap.Store(&comparisonGap{0, c.findTrustedHeight(), time.Now().Add(comparisonGapDuration)})
	}
	if err != nil {
		return false, false
	}
	other, err := c.decodeCommitChain(callContext, target, message, DefaultThreshold)
	if err != nil || proof.GetFirstCommit(other).Height != commit.Height {
		return false, false
	} else if *proof.GetFirstCommit(other) == *commit {
		return true, false
	}
	_, err = proof.VerifyCommitChain(c.epochs.history, other, DefaultThreshold)
	return err == nil, err == nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/types"
)

// Keys that retired over a trust period ago can sign any commit below the trusted height. Such a commit counts if it is
// linked, by the hashes of its successors, to the commit at that height. A link takes one header per block, so a distant
// commit also counts if no other node has a certificate for a different one. See journal/decisions/commits-of-retired-keys.md.
const (
	// defaultLinkDistance is the distance below the trusted height up to which every commit is linked.
	defaultLinkDistance = api.MaxCommitChainLength
	// comparisonTimeout is the time in which a node must give its commit.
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

// confirmCommit checks a commit for which source has given valid signatures, if those may be of leaked keys.
func (c *Client) confirmCommit(ctx context.Context, source *node, signed *chain.Commit) error {
	if !c.requiresLinks(signed.Height) {
		if hasConflict, err := c.compareCommit(ctx, source, signed); err != nil || !hasConflict {
			return err
		}
	}
	return c.verifyAncestry(ctx, signed, func() {})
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

// compareCommit reports whether a node other than source has a certificate for another commit at the height of signed.
func (c *Client) compareCommit(ctx context.Context, source *node, signed *chain.Commit) (hasConflict bool, _ error) {
	policy := queryPolicy{stragglerTimeout: 2 * comparisonTimeout}
	for _, member := range c.nodes.nodes {
		gap := member.comparisonGap.Load()
		if member == source || (gap != nil && gap.firstHeight <= signed.Height && signed.Height < gap.endHeight && time.Now().Before(gap.expiresAt)) {
			policy.excluded = append(policy.excluded, member)
		}
	}
	if policy.count = len(c.nodes.nodes) - len(policy.excluded); policy.count == 0 {
		return false, nil
	}
	isSufficient := func(conflicts []bool) bool { return slices.Contains(conflicts, true) }
	conflicts, err := collectResponses(ctx, c.Inspector, policy, isSufficient, func(ctx context.Context, target *node) (bool, error) {
		return c.hasConflictingCommit(ctx, target, signed), nil
	})
	if err != nil {
		return false, fmt.Errorf("%w: compare the commit at height %d with other nodes: %w", errNoCertificate, signed.Height, err)
	}
	return isSufficient(conflicts), nil
}

func (c *Client) hasConflictingCommit(ctx context.Context, target *node, signed *chain.Commit) bool {
	callContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	timeoutAt := time.Now().Add(comparisonTimeout - deadlineMargin)
	message, _, err := requestCommitChain(callContext, target, signed.Height, DefaultThreshold, false, 0)
	if pruned, isPruned := errors.AsType[*PrunedError](convert.DecodeError(err)); isPruned {
		target.comparisonGap.Store(&comparisonGap{signed.Height, pruned.EarliestHeight, time.Now().Add(comparisonGapDuration)})
	} else if err != nil && time.Now().After(timeoutAt) {
		target.comparisonGap.Store(&comparisonGap{0, c.findTrustedHeight(), time.Now().Add(comparisonGapDuration)})
	}
	if err != nil {
		return false
	}
	other, err := c.decodeCommitChain(callContext, target, message, DefaultThreshold)
	if err != nil || proof.GetFirstCommit(other).Height != signed.Height || *proof.GetFirstCommit(other) == *signed {
		return false
	}
	_, err = proof.VerifyCommitChain(c.epochs.history, other, DefaultThreshold)
	return err == nil
}

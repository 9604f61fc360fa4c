package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// slotCount is the number of recent commits, and of anchors, in a commitCache: about 10 MiB each.
	slotCount             = 2 * api.MaxCommitChainLength
	certificateHedgeDelay = 300 * time.Millisecond
	certificateRetryDelay = time.Second
	certificateRetryCount = 3
)

// errNoCertificate marks the failure of a certificate query, for which the node that reported the height is not at fault.
var errNoCertificate = errors.New("no valid certificate")

// provedCommit is a commit that a verified certificate or summit proof covers at threshold.
type provedCommit struct {
	commit    chain.Commit
	threshold Percent
}

// commitCache holds the most recently proved commits, so that one certificate serves every transfer of the blocks below it.
type commitCache struct {
	certificateCount, summitProofCount atomic.Uint64
	// verifyMutex makes a second copy of a certificate wait for the verification of the first.
	verifyMutex sync.Mutex
	// transferHeight is the highest height of a block with a transfer that is proved at DefaultThreshold. verifyMutex guards its stores.
	transferHeight atomic.Uint64

	// slots maps the result of getSlot to a *provedCommit.
	slots sync.Map
}

// getSlot gives the anchors slots of their own, so that they outlast the other commits.
func getSlot(height Height) Height {
	if height%anchorInterval == 0 {
		return slotCount + height/anchorInterval%slotCount
	}
	return height % slotCount
}

// findCommit returns the commit at height if it is proved at threshold, or nil.
func (c *commitCache) findCommit(height Height, threshold Percent) *provedCommit {
	value, _ := c.slots.Load(getSlot(height))
	if proved, found := value.(*provedCommit); found && proved.commit.Height == height && proved.threshold >= threshold {
		return proved
	}
	return nil
}

// addCommits returns the first of commits, which are proved at threshold.
func (c *commitCache) addCommits(commits []chain.Commit, threshold Percent) (first *provedCommit) {
	for _, commit := range slices.Backward(commits) {
		if first = (&provedCommit{commit, threshold}); c.findCommit(commit.Height, threshold) == nil {
			c.slots.Store(getSlot(commit.Height), first)
		}
	}
	return first
}

// proveCommit returns the commit at height, waiting for its proof if needed. It calls two nodes at once. One is
// claimant, which has reported that height, or else the last archive that has responded.
func (c *Client) proveCommit(ctx context.Context, height Height, threshold Percent, claimant *node) (*provedCommit, error) {
	return c.queryCommit(ctx, height, threshold, claimant, true)
}

// queryCommit is proveCommit. With waitsForTransition, it also calls claimant again after ErrThresholdUnreachable, since nodes raise a transition at first.
func (c *Client) queryCommit(ctx context.Context, height Height, threshold Percent, claimant *node, waitsForTransition bool) (*provedCommit, error) {
	if proved := c.commits.findCommit(height, threshold); proved != nil {
		return proved, nil
	}
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), pinned: claimant, hedgeDelay: certificateHedgeDelay, skipsConfirmation: true}
	policy.retriesFailedNodes = claimant != nil
	if claimant == nil {
		policy.count = 2
		policy.preferred.Store(c.archiveNode.Load())
	}
	proved, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (*provedCommit, error) {
		// The claimant may be the only node with the proof, and without that a read can return a lower height.
		for retryCount := 0; ; retryCount++ {
			proved, err := c.fetchJoinedCommit(ctx, target, height, threshold)
			isTransient := err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrAnchorExpired) && !errors.As(convert.DecodeError(err), new(*PrunedError))
			isTransient = isTransient && (waitsForTransition || !errors.Is(err, ErrThresholdUnreachable))
			if !isTransient || target != claimant || retryCount == certificateRetryCount || waitForDuration(ctx, certificateRetryDelay) != nil {
				return proved, err
			}
		}
	})
	if errors.Is(err, ErrNotFound) {
		// A caller must not mistake a missing certificate for a missing transfer.
		err = errors.New(err.Error())
	}
	if err != nil {
		return nil, fmt.Errorf("%w for height %d: %w", errNoCertificate, height, err)
	}
	return proved, nil
}

// cacheCommitChain returns the first commit of message. It verifies the chain at threshold, unless that commit is proved at sufficient already.
func (c *Client) cacheCommitChain(ctx context.Context, source *node, message *bulrushv1.CommitChain, threshold, sufficient Percent) (*provedCommit, error) {
	commitChain, err := c.decodeCommitChain(ctx, source, message, threshold)
	if err != nil {
		return nil, err
	}
	c.commits.verifyMutex.Lock()
	defer c.commits.verifyMutex.Unlock()
	if proved := c.commits.findCommit(proof.GetFirstCommit(commitChain).Height, sufficient); proved != nil {
		return proved, nil
	}
	reached, err := proof.VerifyCommitChain(c.epochs.history, commitChain, threshold)
	if err != nil {
		return nil, err
	}
	if commitChain.Summit != nil {
		c.commits.summitProofCount.Add(1)
	} else {
		c.commits.certificateCount.Add(1)
	}
	signed, commits := commitChain.GetSignedCommit(), listCommits(commitChain)
	if signed.Epoch < c.getLatestNetwork().Epoch {
		c.commits.verifyMutex.Unlock()
		err = c.confirmCommits(ctx, source, commits)
		if c.commits.verifyMutex.Lock(); err != nil {
			return nil, err
		}
	}
	if reached >= DefaultThreshold {
		for index := range commits {
			if commits[index].OutcomeCount > 0 && commits[index].Height > Height(c.commits.transferHeight.Load()) {
				c.commits.transferHeight.Store(uint64(commits[index].Height))
			}
		}
		if c.epochs.extendTrust(signed.Time); c.chainClock.agreesWithLocalClock(signed.Time) {
			c.chainClock.recordTime(signed.Time) // So a busy client needs no query for the time.
		}
	}
	return c.commits.addCommits(commits, reached), nil
}

// verifyResult checks a final result against the proved commit of its height, and replaces the fields that follow from that.
func (p *provedCommit) verifyResult(network *chain.Network, result *api.Result) error {
	result.Threshold, result.Time, result.Fee = p.threshold, p.commit.Time, proof.GetFee(network, &p.commit)
	return proof.VerifyInclusion(&p.commit, result.ID, result.Outcome,
		api.Position{Height: result.Height, Index: result.Index}, result.Inclusion.Path)
}

// proveResult applies verifyResult to a final result that source has reported, unless proofs are skipped.
func (c *Client) proveResult(ctx context.Context, result *api.Result, threshold Percent, source *node) (_ Result, err error) {
	if !c.skipProofs && result.Status == StatusFinal {
		var proved *provedCommit
		if proved, err = c.proveCommit(ctx, result.Height, threshold, source); err == nil {
			err = proved.verifyResult(c.getLatestNetwork(), result)
		}
	}
	return exportResult(result, source), err
}

// While validators are absent, no proof reaches a high threshold. The first one after their return can be
// too far above a block for one commit chain. The client then follows the commits' hashes down from it.
const (
	// An anchor is a commit at a multiple of anchorInterval. Neither a retry nor the next height repeats the descent to one.
	anchorInterval = 1024
	// maxProbeCount covers an outage of 33 million blocks. The descent takes 32 requests per probe.
	maxProbeCount = 4096
)

// requestCommitChain returns the first commit chain that target has from height on, within probeCount further requests, and the height at which that must start.
func requestCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool, probeCount int) (*bulrushv1.CommitChain, Height, error) {
	// The proof is more than one step above the previous probe, so no probe passes it.
	for probed := height; ; probed, probeCount = probed+api.MaxCommitChainLength, probeCount-1 {
		request := &bulrushv1.GetCommitChainRequest{Height: uint64(probed), ThresholdPercent: uint32(threshold), AcceptSummitProof: acceptsSummit}
		response, err := callMethod(ctx, target, service.GetCommitChain, request)
		// The method waits if no proof exists yet, so this code means that it is too distant.
		if connect.CodeOf(err) == connect.CodeNotFound && probeCount > 0 {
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

// readFirstHeight returns the unverified height of the lowest commit of message. A certificate and a summit proof begin with their commit.
func readFirstHeight(message *bulrushv1.CommitChain) Height {
	encoded := message.GetCertificate()
	if commits := message.GetCommits(); len(commits) > 0 {
		encoded = commits[0]
	} else if len(encoded) == 0 {
		encoded = message.GetSummitProof()
	}
	return chain.ReadCommit(codec.NewReader(encoded)).Height
}

// fetchCommit returns the proved commit at height from one node, however distant its proof is.
func (c *Client) fetchCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	proved, probeCount := c.commits.findCommit((height/anchorInterval+1)*anchorInterval, threshold), 0
	if proved == nil {
		probeCount = maxProbeCount
	}
	if message, first, err := requestCommitChain(ctx, target, height, threshold, true, probeCount); proved == nil || connect.CodeOf(err) != connect.CodeNotFound {
		if err != nil {
			return nil, err
		}
		// This precedes the verification, in which a chain of retired keys causes a query for a later commit.
		if start := readFirstHeight(message); start != first {
			return nil, fmt.Errorf("%w: the commit chain starts at height %d, expected %d", ErrInvalid, start, first)
		} else if proved, err = c.cacheCommitChain(ctx, target, message, threshold, threshold); err != nil {
			return nil, err
		}
	}
	for proved.commit.Height > height {
		commits, err := fetchAncestors(ctx, target, max(height, (proved.commit.Height-1)/anchorInterval*anchorInterval), &proved.commit)
		if err == nil {
			err = c.confirmCommits(ctx, target, commits)
		}
		if err != nil {
			return nil, err
		}
		proved = c.commits.addCommits(commits, proved.threshold)
	}
	return proved, nil
}

// checkFileLength returns an error if a proof file cannot hold commitChain once it is extended down to height.
func checkFileLength(commitChain *api.CommitChain, height Height, threshold Percent) error {
	if length := commitChain.GetSignedCommit().Height - height; length > proof.MaxFileCommits {
		return fmt.Errorf("the proof of height %d at %d%% has %d commits, and a proof file holds at most %d; "+
			"a look-up checks it without a file", height, threshold, length, proof.MaxFileCommits)
	}
	return nil
}

// fetchCommitChain returns a verified chain for a proof file, from height to a certificate or, with acceptsSummit, a summit proof.
func (c *Client) fetchCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	message, first, err := requestCommitChain(ctx, target, height, threshold, acceptsSummit, maxProbeCount)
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
	if err := checkFileLength(commitChain, height, threshold); err != nil {
		return nil, err
	}
	commits, err := fetchAncestors(ctx, target, height, proof.GetFirstCommit(commitChain))
	if err != nil {
		return nil, err
	}
	commitChain.Commits = append(commits, commitChain.Commits...)
	return commitChain, c.confirmCommits(ctx, target, listCommits(commitChain))
}

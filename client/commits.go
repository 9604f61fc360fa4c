package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// commitGenerationSize is the number of commits in each of the cache's two generations.
	commitGenerationSize = api.MaxCommitChainLength + 1
	// certificateSourceCount is the number of nodes that are queried for a certificate at once.
	certificateSourceCount = 2
	certificateHedgeDelay  = 300 * time.Millisecond
	certificateRetryDelay  = time.Second
	certificateRetryCount  = 3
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

	mutex             sync.Mutex
	current, previous map[Height]*provedCommit
	// anchors are commits at intervals below a distant proof, so that neither a retry nor the next height repeats a descent.
	anchors map[provedCommit]bool
}

func newCommitCache() *commitCache {
	return &commitCache{current: map[Height]*provedCommit{}, anchors: map[provedCommit]bool{}}
}

// findCommit returns the commit at height if it is proved at threshold, or nil.
func (c *commitCache) findCommit(height Height, threshold Percent) *provedCommit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, generation := range [...]map[Height]*provedCommit{c.current, c.previous} {
		if proved := generation[height]; proved != nil && proved.threshold >= threshold {
			return proved
		}
	}
	return nil
}

func (c *commitCache) addCommit(commit *chain.Commit, threshold Percent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.current[commit.Height]; known != nil && known.threshold >= threshold {
		return
	}
	if len(c.current) >= commitGenerationSize {
		c.current, c.previous = map[Height]*provedCommit{}, c.current
	}
	c.current[commit.Height] = &provedCommit{commit: *commit, threshold: threshold}
}

// proveCommit returns the commit at height, waiting for its proof if needed. claimant
// reported that height as final. leader, which may be nil, is expected to have the proof first.
func (c *Client) proveCommit(ctx context.Context, height Height, threshold Percent, claimant, leader *node) (*provedCommit, error) {
	if proved := c.commits.findCommit(height, threshold); proved != nil {
		return proved, nil
	}
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), additional: leader, count: certificateSourceCount, hedgeDelay: certificateHedgeDelay, skipsConfirmation: true}
	policy.preferred.Store(claimant)
	proved, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (*provedCommit, error) {
		return c.fetchCommit(ctx, target, height, threshold)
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

func requestCommitChain(ctx context.Context, target *node, height Height, threshold Percent, acceptsSummit bool) (*bulrushv1.CommitChain, error) {
	request := &bulrushv1.GetCommitChainRequest{Height: uint64(height), ThresholdPercent: uint32(threshold), AcceptSummitProof: acceptsSummit}
	response, err := callMethod(ctx, target.getService().GetCommitChain, request)
	return response.GetCommitChain(), err
}

func (c *Client) fetchCommit(ctx context.Context, target *node, height Height, threshold Percent) (*provedCommit, error) {
	message, err := requestCommitChain(ctx, target, height, threshold, true)
	if isProofTooDistant(err) {
		return c.proveDistantCommit(ctx, target, height, threshold)
	} else if err != nil {
		return nil, err
	}
	return c.verifyCommitChain(ctx, target, message, height, threshold)
}

// proveCommitWithRetries is proveCommit for a caller that falls back to a lower height. claimant may be
// the only node with the proof, and proveCommit calls it at most once and may cancel that call.
func (c *Client) proveCommitWithRetries(ctx context.Context, height Height, threshold Percent, claimant *node) (*provedCommit, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	retried := make(chan *provedCommit, 1)
	go func() {
		defer close(retried)
		for attempt := 0; attempt < certificateRetryCount && waitForDuration(ctx, certificateRetryDelay) == nil; attempt++ {
			if proved, err := c.fetchCommit(ctx, claimant, height, threshold); err == nil {
				retried <- proved
				cancel()
				return
			}
		}
	}()
	proved, err := c.proveCommit(ctx, height, threshold, claimant, nil)
	if err != nil {
		if proved = <-retried; proved == nil {
			return nil, err
		}
	}
	return proved, nil
}

// verifyCommitChain caches the commits of a valid chain that starts at height, and returns the first.
func (c *Client) verifyCommitChain(ctx context.Context, source *node, message *bulrushv1.CommitChain, height Height, threshold Percent) (*provedCommit, error) {
	if err := c.followEpochs(ctx, source, message, threshold); err != nil {
		return nil, err
	}
	c.commits.verifyMutex.Lock()
	defer c.commits.verifyMutex.Unlock()
	if proved := c.commits.findCommit(height, threshold); proved != nil {
		return proved, nil
	}
	commitChain, err := c.decodeCommitChain(message, height)
	if err != nil {
		return nil, err
	}
	return c.cacheCommitChain(commitChain, threshold)
}

// decodeCommitChain returns an unverified chain that starts at height. followEpochs must precede it.
func (c *Client) decodeCommitChain(message *bulrushv1.CommitChain, height Height) (*api.CommitChain, error) {
	commitChain, err := convert.DecodeCommitChain(message, c.getLatestNetwork())
	if err != nil {
		return nil, markMalformed(err)
	}
	first := proof.GetFirstCommit(commitChain)
	if first.Height != height {
		return nil, fmt.Errorf("%w: the commit chain starts at height %d, expected %d", ErrInvalid, first.Height, height)
	}
	return commitChain, nil
}

// cacheCommitChain verifies commitChain, caches its commits and returns the first.
func (c *Client) cacheCommitChain(commitChain *api.CommitChain, threshold Percent) (*provedCommit, error) {
	reached, err := proof.VerifyCommitChain(c.epochs.history, commitChain, threshold)
	if err != nil {
		return nil, err
	}
	if commitChain.Summit != nil {
		c.commits.summitProofCount.Add(1)
	} else {
		c.commits.certificateCount.Add(1)
	}
	for index := range commitChain.Commits {
		c.commits.addCommit(&commitChain.Commits[index], reached)
	}
	c.commits.addCommit(commitChain.GetSignedCommit(), reached)
	if reached >= DefaultThreshold {
		c.chainClock.observeCommit(commitChain.GetSignedCommit().Time)
		c.epochs.extendTrust(commitChain.GetSignedCommit().Time)
	}
	return &provedCommit{commit: *proof.GetFirstCommit(commitChain), threshold: reached}, nil
}

// verifyResult checks a final result against the proved commit of its height, and replaces the fields that follow from that.
func (p *provedCommit) verifyResult(network *chain.Network, result *api.Result) error {
	result.Threshold, result.Time, result.Fee = p.threshold, p.commit.Time, proof.GetFee(network, &p.commit)
	return proof.VerifyInclusion(&p.commit, result.ID, result.Outcome,
		api.Position{Height: result.Height, Index: result.Index}, result.Inclusion.Path)
}

// proveResult applies verifyResult to a final result that source reported, unless proofs are skipped.
func (c *Client) proveResult(ctx context.Context, result *api.Result, threshold Percent, source *node) error {
	if c.skipProofs || result.Status != api.StatusFinal {
		return nil
	}
	proved, err := c.proveCommit(ctx, result.Height, threshold, source, nil)
	if err != nil {
		return err
	}
	return proved.verifyResult(c.getLatestNetwork(), result)
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

var (
	// ErrAnchorExpired reports an Anchor that is older than the trust period, and that no two nodes have confirmed.
	ErrAnchorExpired = membership.ErrAnchorExpired
	// ErrThresholdUnreachable reports a threshold above that of a change since the Anchor.
	ErrThresholdUnreachable = membership.ErrThresholdUnreachable
)

// noNextPage is above every epoch.
const noNextPage = Epoch(math.MaxUint32)

// Anchor is the epoch from which a client's trust begins. Its text form is EPOCH:HASH:UNIX_SECONDS[:SUMMARY_HASH].
type Anchor struct {
	// Epoch is 0 for the genesis.
	Epoch Epoch
	// Hash identifies that epoch and all earlier ones. It is zero in the anchor of LoadGenesis.
	Hash Hash
	// ConfirmedAt is a time at which the epoch was current. The trust period begins then.
	ConfirmedAt time.Time
	// SummaryHash is optional, and covers the epoch's validators and parameters. With it, the client needs the earlier transitions
	// only for earlier blocks. A proof file of a later block then omits them, so its verifier needs such an anchor too.
	// An expired anchor verifies only the files that start at its own epoch.
	SummaryHash Hash
}

func (a Anchor) isExplicit() bool { return a.Hash != Hash{} }

// String returns the text form, which is empty without a Hash.
func (a Anchor) String() string {
	if !a.isExplicit() {
		return ""
	}
	text := fmt.Sprintf("%d:%s:%d", a.Epoch, a.Hash, a.ConfirmedAt.Unix())
	if a.SummaryHash != (Hash{}) {
		text += ":" + a.SummaryHash.String()
	}
	return text
}

// MarshalText returns the text form.
func (a Anchor) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText parses the text form.
func (a *Anchor) UnmarshalText(text []byte) error {
	anchor, confirmedAt, err := membership.ParseAnchor(string(text))
	if err == nil {
		*a = Anchor{anchor.Epoch, anchor.Hash, time.Unix(int64(confirmedAt.ToSeconds()), 0), anchor.SummaryHash}
	}
	return err
}

// EpochInfo describes the latest epoch. Its fields follow from verified transitions.
type EpochInfo struct {
	// Anchor lets another client begin at this epoch.
	Anchor Anchor
	// SummaryHash is the value for the optional Anchor.SummaryHash. Anchor omits it, so that its proof files verify from the genesis.
	SummaryHash Hash
	// Validators sign the epoch's certificates.
	Validators *ValidatorSet
	// Parameters apply to its blocks.
	Parameters Parameters
	// IsHalted is set if governance has ended the chain.
	IsHalted bool
	// MaxThreshold is the highest threshold that its blocks can reach from the client's anchor.
	MaxThreshold Percent
	// Transitions are the encoded proofs of the epochs from FirstEpoch on.
	Transitions [][]byte
	// FirstEpoch is 1, unless the client's anchor has spared it the earlier transitions. FetchAllEpochs adds those.
	FirstEpoch Epoch
}

// epochTracker holds the verified epochs, and the time up to which the latest one is known to be current.
type epochTracker struct {
	history          *membership.History
	isAnchorExplicit bool
	queries          singleflight.Group

	mutex       sync.Mutex
	confirmedAt Timestamp
	// trustedEpoch is the latest epoch that was known within the trust period. Later ones may come from one node alone.
	trustedEpoch Epoch
	// forkErr ends all verification: two nodes have certified branches, and either may be that of retired keys.
	forkErr error
}

// extendTrust takes a time at which trusted validators were current.
func (t *epochTracker) extendTrust(confirmedAt Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmedAt = max(t.confirmedAt, min(confirmedAt, types.NewTimestamp(time.Now())))
}

// checkTrust also returns trustedEpoch, which it advances within the trust period.
func (t *epochTracker) checkTrust() (Epoch, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := cmp.Or(t.forkErr, t.history.CheckTrustPeriod(t.confirmedAt, types.NewTimestamp(time.Now())))
	if err == nil {
		t.trustedEpoch = t.history.GetLatest().Network.Epoch
	}
	return t.trustedEpoch, err
}

// getLatestNetwork returns the latest known epoch, which covers every proved commit.
func (c *Client) getLatestNetwork() *chain.Network { return c.epochs.history.GetLatest().Network }

// findOldestTrusted returns the first epoch whose keys are still secret.
func (c *Client) findOldestTrusted() *chain.Network {
	return c.epochs.history.FindOldestTrusted(types.NewTimestamp(time.Now()))
}

// findMinStateHeight returns the height below which keys that retired before height, and may have leaked, can forge a state or an entry.
func (c *Client) findMinStateHeight(height Height) Height {
	return c.findOldestTrusted().FindByHeight(height).FirstHeight
}

// waitForNextEpoch returns the epoch of the block after commit. A node can prove an epoch's last block before it has the transition.
func (c *Client) waitForNextEpoch(ctx context.Context, commit *Commit) (*chain.Network, error) {
	for retryDelay := time.Duration(0); ; retryDelay = pageRetryDelay {
		latest := c.getLatestNetwork()
		if commit.Height < latest.FirstHeight || commit.NextEpochHash == (Hash{}) || commit.NextEpochHash == latest.GetEpochHash() {
			return latest.FindByHeight(commit.Height + 1), nil
		}
		if err := cmp.Or(waitForDuration(ctx, retryDelay), c.confirmLatestEpoch(ctx)); err != nil {
			return nil, fmt.Errorf("fetch the transition after block %d: %w", commit.Height, err)
		}
	}
}

// FetchLatestEpoch follows the changes of the validators and parameters that up to three nodes know. Other methods do so as needed.
func (c *Client) FetchLatestEpoch(ctx context.Context) (*EpochInfo, error) {
	if err := c.confirmLatestEpoch(ctx); err != nil {
		return nil, err
	}
	history, network := c.epochs.history, c.getLatestNetwork()
	anchor, firstEpoch := history.BuildAnchor(network), history.GetFirstEntry().Network.Epoch+1
	return &EpochInfo{
		Anchor: Anchor{anchor.Epoch, anchor.Hash, time.Now(), Hash{}}, SummaryHash: anchor.SummaryHash, Validators: exportValidatorSet(network.Validators), Parameters: Parameters(network.Parameters),
		IsHalted: network.IsHalted, MaxThreshold: history.GetThresholdLimit(network.Epoch), Transitions: history.EncodeTransitions(firstEpoch, math.MaxInt), FirstEpoch: firstEpoch,
	}, nil
}

// FetchAllEpochs is FetchLatestEpoch with the transitions from epoch 1 on, whatever the anchor.
func (c *Client) FetchAllEpochs(ctx context.Context) (*EpochInfo, error) {
	latest, err := c.FetchLatestEpoch(ctx)
	if err != nil || latest.FirstEpoch == 1 {
		return latest, err
	} else if err := c.fetchEarlierEpochs(ctx, nil, 0); err != nil {
		return nil, err
	}
	return c.FetchLatestEpoch(ctx)
}

// confirmLatestEpoch follows the highest epoch of several nodes. One honest, current node disproves the branch of a retired quorum.
// The nodes advance one page at a time, because the straggler timeout would otherwise end a long download in a retired epoch.
func (c *Client) confirmLatestEpoch(ctx context.Context) error {
	tracker := c.epochs
	trustedEpoch, trustErr := tracker.checkTrust()
	anchorEpoch := tracker.history.GetAnchor().Epoch
	if c.getLatestNetwork().Epoch < anchorEpoch {
		if _, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (bool, error) {
			return true, c.fetchEpoch(ctx, target, anchorEpoch, 0)
		}); err != nil {
			return err
		}
	}
	nodeCount, policy := confirmationCount, queryPolicy{count: confirmationCount, needsTwoResponses: errors.Is(trustErr, ErrAnchorExpired)}
	for firstEpoch := max(trustedEpoch, anchorEpoch) + 1; firstEpoch != noNextPage; {
		pageContext, cancel := context.WithTimeout(ctx, DefaultTimeout)
		pageStart := firstEpoch
		nextEpochs, err := collectResponses(pageContext, c.Inspector, policy, nil, func(ctx context.Context, target *node) (Epoch, error) {
			return c.compareTransitions(ctx, target, pageStart)
		})
		if cancel(); err != nil {
			return err
		}
		firstEpoch, nodeCount = slices.Min(nextEpochs), min(nodeCount, len(nextEpochs))
	}
	if _, err := tracker.checkTrust(); !errors.Is(err, ErrAnchorExpired) {
		return err
	} else if nodeCount < 2 && (tracker.isAnchorExplicit || len(c.nodes.nodes) > 1) {
		return fmt.Errorf("%w; only one node has given the latest epoch, expected two nodes or a current anchor", err)
	}
	tracker.extendTrust(types.MaxTimestamp)
	return nil
}

// compareTransitions adds one page of the transitions of source after the anchor, and records a fork.
// It returns the first epoch of the next page, or noNextPage unless the page is full, so that a node cannot delay the client with short ones.
func (c *Client) compareTransitions(ctx context.Context, source *node, firstEpoch Epoch) (Epoch, error) {
	response, err := callMethod(ctx, source, service.ListTransitions, &bulrushv1.ListTransitionsRequest{FirstEpoch: uint32(firstEpoch)})
	if err != nil {
		return 0, err
	}
	tracker, page := c.epochs, response.GetTransitions()
	if anchorEpoch := tracker.history.GetAnchor().Epoch; Epoch(response.GetLatestEpoch()) < anchorEpoch {
		return 0, fmt.Errorf("the node is in epoch %d, before the anchor's epoch %d", response.GetLatestEpoch(), anchorEpoch)
	}
	err = tracker.history.AddEncodedTransitions(firstEpoch, page)
	if fork, found := errors.AsType[*membership.ForkError](err); found {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.forkErr = fmt.Errorf("the nodes follow different branches, so the client needs a later anchor: %s", fork.Error())
	}
	if len(slices.Concat(page...)) < api.TransitionPageBytes {
		return noNextPage, err
	}
	return firstEpoch + Epoch(len(page)), err
}

// decodeCommitChain returns the unverified chain of message, once it has the transitions from source that its verification at threshold needs.
func (c *Client) decodeCommitChain(ctx context.Context, source *node, message *bulrushv1.CommitChain, threshold Percent) (*api.CommitChain, error) {
	_, err := c.epochs.checkTrust()
	if errors.Is(err, ErrAnchorExpired) {
		// The query outlives ctx, because other calls may wait for it.
		select {
		case response := <-c.epochs.queries.DoChan("", func() (any, error) { return nil, c.confirmLatestEpoch(c.lifetime) }):
			err = response.Err
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoCertificate, err)
	}
	// Both encodings begin with the signed commit. The decoder of message reports a malformed one.
	signatures := message.GetCertificate()
	if len(signatures) == 0 {
		signatures = message.GetSummitProof()
	}
	if err := c.fetchEpoch(ctx, source, chain.ReadCommit(codec.NewReader(signatures)).Epoch, threshold); err != nil {
		return nil, err
	}
	if err := c.fetchEarlierEpochs(ctx, source, readFirstHeight(message)); err != nil {
		return nil, err
	}
	commitChain, err := convert.DecodeCommitChain(message, c.getLatestNetwork())
	return commitChain, markMalformed(err)
}

// checkThreshold fails with ErrThresholdUnreachable if no new block can be final at threshold.
func (c *Client) checkThreshold(ctx context.Context, threshold Percent) error {
	history, epoch := c.epochs.history, c.getLatestNetwork().Epoch
	if history.CheckThreshold(epoch, threshold) == nil {
		return nil
	}
	_, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (bool, error) {
		return true, cmp.Or(c.fetchEpoch(ctx, target, epoch, threshold), history.CheckThreshold(epoch, threshold))
	})
	return err
}

// fetchEpoch fetches the transitions up to epoch that are missing or below threshold.
func (c *Client) fetchEpoch(ctx context.Context, source *node, epoch Epoch, threshold Percent) error {
	history := c.epochs.history
	anchorEpoch, entries := history.GetAnchor().Epoch, history.ListEntries()
	// A node raises the threshold of a transition during the epoch's first era.
	weakIndex := slices.IndexFunc(entries, func(entry *membership.Entry) bool {
		return entry.Network.Epoch > anchorEpoch && entry.Network.Epoch <= epoch && entry.Threshold < threshold
	})
	firstEpoch := entries[len(entries)-1].Network.Epoch + 1
	if weakIndex >= 0 {
		firstEpoch = entries[weakIndex].Network.Epoch
	} else if max(epoch, anchorEpoch) < firstEpoch {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	if err := c.fetchTransitions(ctx, source, firstEpoch); err != nil {
		return err
	}
	_, err := history.GetEntry(max(epoch, anchorEpoch))
	return markMalformed(err)
}

// fetchTransitions adds the transitions of source from firstEpoch on. It keeps none that do not lead to the anchor.
func (c *Client) fetchTransitions(ctx context.Context, source *node, firstEpoch Epoch) error {
	history, anchor := c.epochs.history, c.epochs.history.GetAnchor()
	if firstEpoch > anchor.Epoch {
		return downloadTransitions(ctx, source, history, firstEpoch)
	}
	if anchor.SummaryHash != (Hash{}) {
		response, err := callMethod(ctx, source, service.ListTransitions, &bulrushv1.ListTransitionsRequest{FirstEpoch: uint32(anchor.Epoch)})
		page := response.GetTransitions()
		if err != nil {
			return err
		} else if len(page) == 0 {
			return fmt.Errorf("the node is in epoch %d, before the anchor's epoch %d", response.GetLatestEpoch(), anchor.Epoch)
		}
		// A node of another release can lack the summary, or encode further parameters in it.
		if summary := response.GetFirstEpochSummary(); len(summary) > 0 {
			err := history.AddSummarizedEpochs(summary, page[1:])
			if nextEpoch := anchor.Epoch + Epoch(len(page)); err == nil && uint32(nextEpoch) <= response.GetLatestEpoch() {
				return downloadTransitions(ctx, source, history, nextEpoch)
			} else if !errors.Is(err, membership.ErrSummaryMismatch) {
				return err
			}
		}
	}
	return c.fetchTransitionsFromGenesis(ctx, source)
}

// fetchEarlierEpochs adds the epochs before the anchor's if the client lacks that of height. source may be nil.
func (c *Client) fetchEarlierEpochs(ctx context.Context, source *node, height Height) error {
	if height >= c.epochs.history.GetFirstEntry().Network.FirstHeight {
		return nil
	} else if source != nil {
		return c.fetchTransitionsFromGenesis(ctx, source)
	}
	_, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (bool, error) {
		return true, c.fetchTransitionsFromGenesis(ctx, target)
	})
	return err
}

func (c *Client) fetchTransitionsFromGenesis(ctx context.Context, source *node) error {
	anchor := c.epochs.history.GetAnchor()
	complete := membership.NewVerifierHistory(c.network, anchor, c.verifier)
	if err := downloadTransitions(ctx, source, complete, 1); err != nil {
		return err
	} else if epoch := complete.GetLatest().Network.Epoch; epoch < anchor.Epoch {
		return fmt.Errorf("the node is in epoch %d, before the anchor's epoch %d", epoch, anchor.Epoch)
	}
	return c.epochs.history.AddEarlierEpochs(complete)
}

// downloadTransitions adds all transitions of source from firstEpoch on to history.
func downloadTransitions(ctx context.Context, source *node, history *membership.History, firstEpoch Epoch) error {
	for isComplete := false; !isComplete; {
		response, err := callMethod(ctx, source, service.ListTransitions, &bulrushv1.ListTransitionsRequest{FirstEpoch: uint32(firstEpoch)})
		if err != nil {
			return err
		}
		page := response.GetTransitions()
		if err := history.AddEncodedTransitions(firstEpoch, page); err != nil {
			return err
		}
		firstEpoch += Epoch(len(page))
		isComplete = len(page) == 0 || uint32(firstEpoch) > response.GetLatestEpoch()
	}
	return nil
}

package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// briefTimeout limits the wait for an executed block to be reported or indexed.
const briefTimeout = 3 * time.Second

var (
	errIndexIncomplete      = &api.UnavailableError{Reason: api.ReasonCatchingUp}
	errThresholdNotRegained = &api.UnavailableError{Reason: api.ReasonCatchingUp}
	errThresholdNotReached  = &api.UnavailableError{Reason: api.ReasonTimeout}
)

// waitWithTimeout runs wait for at most briefTimeout, and returns expired if that is too short.
func waitWithTimeout(ctx context.Context, expired error, wait func(context.Context) error) error {
	waitContext, cancel := context.WithTimeout(ctx, briefTimeout)
	defer cancel()
	err := wait(waitContext)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return expired
	}
	return err
}

func waitForIndex(ctx context.Context, index *blockindex.Index, from, through chain.Height) error {
	return waitWithTimeout(ctx, errIndexIncomplete, func(ctx context.Context) error { return index.WaitUntilCovered(ctx, from, through) })
}

// waitUntilIndexed waits until index covers the latest blocks up to executedHeight.
// The ledger and the pool reach a height before the store does.
func (s *Service) waitUntilIndexed(ctx context.Context, index *blockindex.Index, executedHeight chain.Height) error {
	err := s.storeChanged.WaitUntil(ctx, func() bool { return s.store.GetLastCommit().Height >= executedHeight })
	stored := s.store.ListRanges().Clip(1, executedHeight)
	if err != nil || len(stored) == 0 {
		return err
	}
	last := stored[len(stored)-1].Last
	return index.WaitUntilCovered(ctx, last, last)
}

// LookupTransfer implements api.DataBackend.
func (s *Service) LookupTransfer(ctx context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (api.Result, error) {
	unavailable := s.report.Load().checkReadable()
	pending := api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}
	isQueued, executedHeight := s.pool.Contains(id)
	if isQueued {
		return pending, unavailable
	}
	search := &transferSearch{id: id, withInclusion: withInclusion}
	searchBlocks := func() {
		_ = s.findTransfers([]*transferSearch{search}, executedHeight, func() error { return nil }) // Only beginStep fails it.
	}
	var waitErr error
	if searchBlocks(); search.needsIndex() {
		// An index that is still incomplete after the wait may have the transfer already.
		waitErr = waitWithTimeout(ctx, errIndexIncomplete, func(ctx context.Context) error {
			return s.waitUntilIndexed(ctx, s.transferIndex, executedHeight)
		})
		searchBlocks()
	}
	searched := s.store.ListRanges().Clip(1, executedHeight)
	if !search.isFound() {
		notFound := fmt.Errorf("transfer %s: %w; the heights searched are %s", id, api.ErrNotFound, searched)
		if gaps := s.store.ListGaps(); len(gaps) > 0 {
			notFound = &api.PartialSearchError{Err: notFound, EarliestHeight: gaps[len(gaps)-1].Last + 1}
		}
		if s.report.Load().refusalReason == api.ReasonNoQuorum {
			// Other nodes may have finalized later blocks.
			notFound = &api.UnavailableError{Reason: api.ReasonNoQuorum}
		}
		return api.Result{}, cmp.Or(unavailable, waitErr, search.err, notFound)
	}
	result, current := search.result, s.report.Load()
	result.Threshold = current.getHeights(api.VerifiesProofs(ctx)).GetThreshold(result.Height)
	if result.Threshold < threshold {
		unavailable = cmp.Or(unavailable, current.checkHeightReachable(result.Height, threshold, api.VerifiesProofs(ctx)))
		if result.Height <= current.lostHeight {
			return pending, cmp.Or[error](unavailable, errThresholdNotRegained)
		}
		return pending, unavailable
	}
	return result, nil
}

// ReadBlockHeader implements api.DataBackend.
func (s *Service) ReadBlockHeader(ctx context.Context, height chain.Height, threshold chain.Percent) (*api.Block, error) {
	reached, err := s.getReachedThreshold(ctx, height, threshold)
	if err != nil {
		return nil, err
	}
	var header api.Block
	if cached := s.findCachedBlock(height); cached != nil {
		header = cached.header
	} else {
		record, err := s.store.ReadRecord(height)
		if err != nil {
			return nil, s.translateStoreError(err, height)
		}
		header = buildHeader(record.Block, record.Commit)
	}
	header.Threshold = reached
	return &header, nil
}

// ReadBlock implements api.DataBackend.
func (s *Service) ReadBlock(ctx context.Context, height chain.Height, threshold chain.Percent, withTransfers bool) (*api.Block, error) {
	reached, err := s.getReachedThreshold(ctx, height, threshold)
	if err != nil {
		return nil, err
	}
	var block api.Block
	if cached := s.findCachedBlock(height); !withTransfers || (cached != nil && len(cached.ids) == 0) {
		loaded, err := s.loadBlock(height)
		if err != nil {
			return nil, err
		}
		block = loaded.header
		block.Entries = make([]api.Entry, len(loaded.ids))
		for index, id := range loaded.ids {
			block.Entries[index] = api.Entry{ID: id, Outcome: loaded.outcomes[index]}
		}
	} else {
		record, transfers, err := s.readTransfers(height)
		if err != nil {
			return nil, err
		}
		block = buildHeader(record.Block, record.Commit)
		block.Entries = make([]api.Entry, len(transfers))
		for index := range transfers {
			block.Entries[index] = api.Entry{ID: transfers[index].ID, Outcome: transfers[index].Outcome, Transfer: &transfers[index].Transfer}
		}
	}
	block.Threshold = reached
	return &block, nil
}

// WaitForCommitChain implements api.DataBackend.
func (s *Service) WaitForCommitChain(ctx context.Context, height chain.Height, threshold chain.Percent, acceptsSummit bool) (*api.CommitChain, error) {
	var summitChain *api.CommitChain
	var certificate *chain.Certificate
	var findErr error
	if err := s.waitForReport(ctx, func(current *report) bool {
		if acceptsSummit && height != 0 {
			summitChain = cmp.Or(s.FindSummitChain(height, threshold), s.findEarlySummit(current, height, threshold))
		}
		if summitChain != nil {
			return true
		}
		certificate, findErr = s.findCertificate(current, height, threshold)
		if acceptsSummit && height != 0 && (findErr != nil || certificate.Commit.Height-height > api.MaxCommitChainLength) {
			// Summits reach higher thresholds than certificates, so no certificate may ever follow.
			if summitChain = s.findLaterSummit(current, height, threshold); summitChain != nil {
				return true
			}
		}
		if current.getUnavailableReason() != "" {
			// The latest certificate of such a node may be an old one.
			return height != 0 && findErr == nil
		}
		return !errors.Is(findErr, blockstore.ErrNotFound)
	}); err != nil {
		return nil, err
	}
	if summitChain == nil && findErr != nil {
		return nil, s.translateProofError(s.translateStoreError(findErr, height), height)
	}
	commitChain := cmp.Or(summitChain, &api.CommitChain{Certificate: certificate})
	length := commitChain.GetSignedCommit().Height - height
	switch gap, hasGap := s.store.ListGaps().FindNext(height); {
	case height == 0 || len(commitChain.Commits) == int(length):
		return commitChain, nil
	case hasGap && gap.First < height+length:
		return nil, s.translateProofError(&api.PrunedError{EarliestHeight: gap.Last + 1}, height)
	case length > api.MaxCommitChainLength:
		return nil, fmt.Errorf("the nearest proof with threshold %d%% is over %d blocks above height %d; "+
			"prove a later height and link it to this one with the commits of ReadBlocks: %w",
			threshold, api.MaxCommitChainLength, height, api.ErrNotFound)
	}
	commitChain.Commits = make([]chain.Commit, length)
	if err := s.readCommits(height, commitChain.Commits); err != nil {
		return nil, s.translateProofError(err, height)
	}
	return commitChain, nil
}

// translateProofError keeps a gap between a stored height and its proof from reporting that height as pruned.
func (s *Service) translateProofError(err error, height chain.Height) error {
	pruned, isPruned := errors.AsType[*api.PrunedError](err)
	if !isPruned || s.checkRetained(height) != nil {
		return err
	}
	return fmt.Errorf("%w: block %d is stored, but its proof needs later blocks: %w",
		&api.UnavailableError{Reason: api.ReasonCatchingUp}, height, pruned)
}

// findCertificate returns the nearest certificate of a reported block at or above height, or the latest for height 0.
func (s *Service) findCertificate(current *report, height chain.Height, threshold chain.Percent) (*chain.Certificate, error) {
	if height != 0 {
		if err := s.checkRetained(height); err != nil {
			return nil, err
		}
		stored, err := s.store.FindCertificate(height, threshold)
		if (err == nil && stored.Commit.Height <= current.heights[1]) || (err != nil && !errors.Is(err, blockstore.ErrNotFound)) {
			return stored, err
		}
	}
	latest := current.certificates[threshold]
	if latest == nil || latest.Commit.Height < height || latest.Commit.Height > current.heights[1] {
		return nil, fmt.Errorf("%w: certificate of %d%% at or above height %d", blockstore.ErrNotFound, threshold, height)
	}
	return latest, nil
}

// readCommits fills commits from height upward.
func (s *Service) readCommits(height chain.Height, commits []chain.Commit) error {
	for ; len(commits) > 0; height, commits = height+1, commits[1:] {
		cached := s.recentBlocks.getBlock(height)
		if cached == nil {
			break
		}
		commits[0] = cached.header.Commit
	}
	if len(commits) == 0 {
		return nil
	}
	stored, err := s.store.ReadCommits(height, height+chain.Height(len(commits))-1)
	copy(commits, stored)
	return s.translateStoreError(err, height)
}

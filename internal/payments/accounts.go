package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// GetAccount implements api.DataBackend. It reads the executed state and waits
// until that height is final at the node's threshold.
func (s *Service) GetAccount(ctx context.Context, address chain.PublicKey) (api.Account, error) {
	if err := s.report.Load().checkReadable(); err != nil {
		return api.Account{}, err
	}
	state, err := s.config.Ledger.GetAccount(address)
	if err != nil {
		return api.Account{}, s.translateLedgerError(err)
	}
	if err := s.waitForOwnThreshold(ctx, state.Height); err != nil {
		return api.Account{}, err
	}
	return api.Account{
		Exists: state.Exists, Balance: state.Balance, LockedBalance: state.Balance - state.Spendable,
		EntryCount: state.EntryCount, Height: state.Height, Time: state.Time,
	}, nil
}

// GetOwnThreshold implements api.DataBackend.
func (s *Service) GetOwnThreshold() chain.Percent { return s.getOwnThreshold(s.report.Load()) }

// getOwnThreshold returns the node's threshold. No validator signs after a halt, so it is then at most that of the last block.
func (s *Service) getOwnThreshold(current *report) chain.Percent {
	if current.hasLastBlock {
		return min(s.config.Threshold, current.heights.GetThreshold(current.heights[chain.NetworkThreshold]))
	}
	return s.config.Threshold
}

// waitForOwnThreshold waits for at most briefTimeout until height is final at the node's threshold.
func (s *Service) waitForOwnThreshold(ctx context.Context, height chain.Height) error {
	err := waitWithTimeout(ctx, errThresholdNotReached, func(ctx context.Context) error {
		return s.WaitUntilFinal(api.WithVerifiesProofs(ctx, false), height, s.GetOwnThreshold())
	})
	switch {
	case errors.Is(err, membership.ErrThresholdUnreachable):
		// The threshold is this node's, so another node may respond.
		return fmt.Errorf("%w: %w", errThresholdNotReached, err)
	case !errors.Is(err, errThresholdNotReached):
		return err
	case s.report.Load().refusalReason == api.ReasonNoQuorum:
		return &api.UnavailableError{Reason: api.ReasonNoQuorum}
	}
	return fmt.Errorf("%w: height %d has not reached the node's threshold of %d%%", err, height, s.config.Threshold)
}

// ProveAccount implements api.DataBackend.
func (s *Service) ProveAccount(ctx context.Context, address chain.PublicKey) (api.AccountProof, error) {
	if err := s.report.Load().checkReadable(); err != nil {
		return api.AccountProof{}, err
	}
	accountProof, err := s.config.Ledger.ProveAccount(address)
	if err != nil {
		return api.AccountProof{}, s.translateLedgerError(err)
	}
	return api.AccountProof(accountProof), s.waitForOwnThreshold(ctx, accountProof.CommitHeight)
}

// ProveEnclosingStates implements api.DataBackend.
func (s *Service) ProveEnclosingStates(_ context.Context, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, err error) {
	// A second attempt follows if the ledger has deleted a snapshot since it was listed.
	for range 2 {
		states := s.config.Ledger.ListProvableStates()
		switch {
		case height != 0 && s.accountIndex == nil:
			return earlier, later, errNoArchive
		case height == 0 && len(states) > 0 && !states[0].IsActivation:
			return earlier, later, fmt.Errorf("the state at the activation of rules version 2 is %w", api.ErrUnsupported)
		}
		if earlier, later, err = s.proveNearestStates(states, address, height); !errors.Is(err, ledger.ErrProofUnavailable) {
			break
		}
	}
	return earlier, later, s.translateLedgerError(err)
}

// proveNearestStates skips the states in which a full bucket prevents the proof that address is absent. It has no
// entry up to such a state, so a more distant one adds only the entries after its creation.
func (s *Service) proveNearestStates(states []ledger.ProvableState, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, err error) {
	proveState := func(index int) (api.AccountProof, error) {
		if index == len(states) {
			proved, err := s.config.Ledger.ProveAccount(address)
			return api.AccountProof(proved), err
		}
		proved, err := s.config.Ledger.ProveAccountAt(states[index].Height, address)
		return api.AccountProof(proved), err
	}
	index, isExact := slices.BinarySearchFunc(states, height, func(state ledger.ProvableState, height chain.Height) int { return cmp.Compare(state.Height, height) })
	if later, err = proveState(index); isExact && err == nil {
		return later, later, nil
	} else if errors.Is(err, accountproof.ErrBucketFull) && height != 0 {
		later, err = proveState(index + sort.Search(len(states)-index, func(distance int) bool {
			_, err := proveState(index + distance)
			return !errors.Is(err, accountproof.ErrBucketFull)
		}))
	}
	if err != nil || index == 0 {
		return earlier, later, err
	}
	if earlier, err = proveState(index - 1); errors.Is(err, accountproof.ErrBucketFull) {
		earlier, err = proveState(0)
	}
	if errors.Is(err, accountproof.ErrBucketFull) {
		// A history needs no earlier state, since its count starts at 0.
		return api.AccountProof{}, later, nil
	}
	return earlier, later, err
}

// translateLedgerError returns an *api.UnavailableError if err follows from the node's state, and otherwise err.
func (s *Service) translateLedgerError(err error) error {
	switch {
	case errors.Is(err, ledger.ErrClosed), errors.Is(err, ledger.ErrCorrupt):
		return &api.UnavailableError{Reason: mempool.GetLedgerFailureReason(err)}
	case !errors.Is(err, ledger.ErrProofUnavailable):
		return err
	case !s.store.GetLastCommit().IsExtended:
		return &api.UnavailableError{Reason: api.ReasonUpgrading}
	}
	return fmt.Errorf("%w: %w", &api.UnavailableError{Reason: api.ReasonCatchingUp}, err)
}

package payments

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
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
		return api.Account{}, &api.UnavailableError{Reason: api.ReasonHalted}
	}
	if err := s.waitForOwnThreshold(ctx, state.Height); err != nil {
		return api.Account{}, err
	}
	return api.Account{
		Exists: state.Exists, Balance: state.Balance, LockedBalance: state.Balance - state.Spendable,
		EntryCount: state.EntryCount, Height: state.Height, Time: state.Time,
	}, nil
}

// waitForOwnThreshold waits for at most briefTimeout until height is final at the node's threshold.
func (s *Service) waitForOwnThreshold(ctx context.Context, height chain.Height) error {
	err := waitWithTimeout(ctx, errThresholdNotReached, func(ctx context.Context) error {
		return s.WaitUntilFinal(ctx, height, s.config.Threshold)
	})
	switch {
	case !errors.Is(err, errThresholdNotReached):
		return err
	case s.report.Load().refusalReason == api.ReasonNoQuorum:
		return &api.UnavailableError{Reason: api.ReasonNoQuorum}
	}
	return fmt.Errorf("%w: height %d has not reached the node's threshold of %d%%", err, height, s.config.Threshold)
}

// ProveAccount implements api.DataBackend.
func (s *Service) ProveAccount(context.Context, chain.PublicKey) (api.AccountProof, error) {
	return api.AccountProof{}, errIndexIncomplete
}

// ProveEnclosingStates implements api.DataBackend.
func (s *Service) ProveEnclosingStates(context.Context, chain.PublicKey, chain.Height) (earlier, later api.AccountProof, err error) {
	return earlier, later, errIndexIncomplete
}

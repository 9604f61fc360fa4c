package client

import (
	"context"
	"errors"
	"fmt"
)

// HistoryTotals sums up the history of an account from height 1. It is not safe for concurrent use.
type HistoryTotals struct {
	address Address
	// change is the effect of the entries on an empty account.
	change Account
}

// NewHistoryTotals returns the totals of an empty history.
func NewHistoryTotals(address Address) *HistoryTotals { return &HistoryTotals{address: address} }

// AddEntries adds the entries of the next page.
func (t *HistoryTotals) AddEntries(entries []HistoryEntry) {
	for _, entry := range entries {
		t.change.applyEffect(&t.address, new(buildEffect(entry.Entry)))
	}
}

// VerifyHistory checks the totals of all entries up to lastHeight against the latest ledger snapshot and the blocks between the two.
// Omissions cannot cancel out, so success proves that the history has every transfer that the account sent and every amount
// that it received. For an account of a genesis with over 2^21 accounts it proves only the former. Where GetAccount takes
// two nodes instead of a proof, so does this, and checks only the former.
// An omission wraps ErrInvalid. The cost is that of GetAccount, plus the genesis accounts if the address is one of them.
func (c *Client) VerifyHistory(ctx context.Context, totals *HistoryTotals, lastHeight Height) error {
	if c.skipProofs {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stateProofTimeout)
	defer cancel()
	var source *node
	isBaseProved := true
	base, err := retryWithLaterSnapshot(func() (baseState, error) {
		latest, err := c.selectAccount(ctx, totals.address)
		if err != nil {
			return baseState{}, err
		}
		source = latest.source
		proved, err := c.proveCommit(ctx, max(latest.value.Height, 1), DefaultThreshold, source, nil)
		if err != nil {
			return baseState{}, err
		}
		base, err := c.proveBaseState(ctx, totals.address, &proved.commit, source)
		if latest.value.isSupported && errors.Is(err, errTooManyAccounts) {
			base, isBaseProved, err = baseState{Account: latest.value.Account}, false, nil
		}
		return base, err
	})
	if err != nil {
		return err
	}
	initial, isInitialProved := base, isBaseProved
	if isBaseProved && base.Height != 0 && base.Exists {
		if initial, isInitialProved, err = c.proveInitialState(ctx, totals.address, base.index, source); err != nil {
			return err
		}
	}
	// The earlier of the two states is replayed up to the later one.
	listed := Account{Balance: initial.Balance + totals.change.Balance, Nonce: totals.change.Nonce, Height: lastHeight}
	commonHeight := max(lastHeight, base.Height)
	expected, err := c.replayBlocks(ctx, totals.address, base.Account, commonHeight)
	if err != nil {
		return err
	}
	if listed, err = c.replayBlocks(ctx, totals.address, listed, commonHeight); err != nil {
		return err
	}
	if listed.Nonce != expected.Nonce {
		return fmt.Errorf("%w history: it yields the nonce %d at height %d, expected %d", ErrInvalid, listed.Nonce, commonHeight, expected.Nonce)
	}
	if isInitialProved && listed.Balance != expected.Balance {
		return fmt.Errorf("%w history: it yields the balance %d at height %d, expected %d", ErrInvalid, int64(listed.Balance), commonHeight, expected.Balance)
	}
	return nil
}

// proveInitialState returns the state at height 0 of the account at index. isProved is false if the genesis is too large.
func (c *Client) proveInitialState(ctx context.Context, address Address, index uint32, source *node) (state baseState, isProved bool, _ error) {
	summary, err := runStateQuery(ctx, c, source, c.readAccountsSummary)
	if err != nil || uint64(index) >= summary.Count || summary.Count > c.scanLimit {
		return state, uint64(index) >= summary.Count, err
	}
	state, err = c.proveBaseState(ctx, address, new(c.network.GetGenesisCommit()), source)
	return state, true, err
}

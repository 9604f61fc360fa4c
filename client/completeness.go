package client

import (
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// HistoryTotals sums up the history of an account from height 1. It is not safe for concurrent use.
type HistoryTotals struct {
	address Address
	// change is the effect of the entries on an empty account.
	change     Account
	entryCount int
}

// NewHistoryTotals returns the totals of an empty history.
func NewHistoryTotals(address Address) *HistoryTotals { return &HistoryTotals{address: address} }

// AddEntries adds the entries of the next page.
func (t *HistoryTotals) AddEntries(entries []HistoryEntry) {
	t.entryCount += len(entries)
	for _, entry := range entries {
		t.change.applyEffect(&t.address, new(buildEffect(entry.Entry)))
	}
}

// VerifyHistory checks that totals include every entry up to lastHeight. It has the cost and the errors of VerifyEntryCount.
func (c *Client) VerifyHistory(ctx context.Context, totals *HistoryTotals, lastHeight Height) error {
	if c.skipProofs {
		return nil
	}
	return c.VerifyEntryCount(ctx, totals.address, 1, lastHeight, totals.entryCount, 0)
}

// VerifyHistoryTotals checks the totals of all entries up to lastHeight against the latest ledger snapshot and the blocks between the two.
// Omissions cannot cancel out, so success proves that the history has every transfer that the account sent and every amount
// that it received. It does not detect an omitted incoming transfer that moved no funds.
// An omission wraps ErrInvalid. The cost is that of GetAccount, plus the genesis accounts if the address is one of them.
func (c *Client) VerifyHistoryTotals(ctx context.Context, totals *HistoryTotals, lastHeight Height) error {
	if c.skipProofs {
		return nil
	}
	ctx, cancel := createProofContext(ctx)
	defer cancel()
	var source *node
	base, err := proveLatestReport(ctx, c, totals.address, func(ctx context.Context, latest accountResponse, commit *chain.Commit) (baseState, error) {
		source = latest.source
		return c.proveBaseState(ctx, totals.address, commit, source)
	})
	if err != nil {
		return err
	}
	initial := base
	if base.Height != 0 && base.Exists {
		if initial, err = c.proveInitialState(ctx, totals.address, base.index, source); err != nil {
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
	if listed.Balance != expected.Balance {
		return fmt.Errorf("%w history: it yields the balance %d at height %d, expected %d", ErrInvalid, int64(listed.Balance), commonHeight, expected.Balance)
	}
	return nil
}

// proveInitialState returns the state at height 0 of the account at index.
func (c *Client) proveInitialState(ctx context.Context, address Address, index uint32, source *node) (baseState, error) {
	summary, err := runStateQuery(ctx, c, source, 0, c.readAccountsSummary)
	if err != nil || uint64(index) >= summary.Count {
		return baseState{}, err
	}
	return c.proveGenesisState(ctx, address, summary, source)
}

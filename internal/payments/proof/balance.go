package proof

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Balance proves the state of an account at Closing, given the commits at the heights of ListHeights.
// With Opening, it is a statement, which also proves the state there and all entries in between.
type Balance struct {
	Address chain.PublicKey
	// EarlierState and State enclose the cutoffs, and Entries are all those between them. EarlierState may be zero if only State is shown.
	EarlierState, State api.AccountProof
	Entries             []api.HistoryEntry
	Opening             *Cutoff
	Closing             Cutoff
}

// Cutoff selects the state after the block at Height. That is the last block with a time of at most Time or,
// if Time is 0, the block of the nearest enclosing state.
type Cutoff struct {
	Time   chain.Timestamp `json:"time_ms,omitempty"`
	Height chain.Height    `json:"height"`
}

// Statement is what a Balance shows. Without an opening cutoff, only Closing is set.
type Statement struct {
	Opening, Closing accountproof.Account
	// Since is the first block time that Entries cover.
	Since   chain.Timestamp
	Entries []api.HistoryEntry
	// Balances has the balance after each of Entries.
	Balances []uint64
}

// ListHeights returns, in ascending order, the heights of the commits that Verify needs.
func (b *Balance) ListHeights() []chain.Height {
	heights := []chain.Height{b.State.CommitHeight}
	if b.EarlierState.Encoded != nil {
		heights = append(heights, b.EarlierState.CommitHeight)
	}
	for _, cutoff := range []*Cutoff{b.Opening, &b.Closing} {
		if cutoff != nil && cutoff.Time != 0 {
			heights = append(heights, max(cutoff.Height, 1), cutoff.Height+1)
		}
	}
	if b.Opening != nil {
		heights = append(heights, b.Opening.Height+1)
	}
	for index := range b.Entries {
		heights = append(heights, b.Entries[index].Height)
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// Verify returns what the proof shows. commits must be proved. Errors wrap chain.ErrInvalid.
func (b *Balance) Verify(network *chain.Network, commits map[chain.Height]*chain.Commit) (*Statement, error) {
	earlier, later, err := b.verifyHistory(network, commits)
	if err != nil {
		return nil, err
	}
	statement := new(Statement)
	if statement.Closing, err = b.deriveState(network, commits, b.Closing, earlier, later, later); err != nil || b.Opening == nil {
		return statement, err
	}
	if statement.Opening, err = b.deriveState(network, commits, *b.Opening, earlier, statement.Closing, earlier); err != nil {
		return nil, err
	}
	if statement.Since = b.Opening.Time + 1; b.Opening.Time == 0 {
		// Entries omit the opening block, which can have the time of its successor.
		statement.Since = max(commits[b.Opening.Height+1].Time, statement.Opening.Time+1)
	}
	account := statement.Opening
	statement.Entries = make([]api.HistoryEntry, 0, len(b.Entries))
	for _, entry := range b.Entries {
		if b.Opening.Height < entry.Height && entry.Height <= b.Closing.Height {
			applyEntry(&account, b.Address, &entry, GetTransferFee(network, &entry))
			statement.Entries, statement.Balances = append(statement.Entries, entry), append(statement.Balances, account.Balance)
		}
	}
	return statement, nil
}

// verifyHistory returns the enclosing states, once it has checked that Entries lead from one to the other.
func (b *Balance) verifyHistory(network *chain.Network, commits map[chain.Height]*chain.Commit) (earlier, later accountproof.Account, err error) {
	for _, height := range b.ListHeights() {
		if commits[height] == nil {
			return earlier, later, fmt.Errorf("%w: the proof lacks the commit at height %d", chain.ErrInvalid, height)
		}
	}
	later, err = accountproof.Verify(commits[b.State.CommitHeight], b.Address, b.State.Encoded)
	if earlier = later; err == nil && b.EarlierState.Encoded != nil {
		earlier, err = accountproof.Verify(commits[b.EarlierState.CommitHeight], b.Address, b.EarlierState.Encoded)
	}
	if err == nil {
		err = VerifyHistoryPositions(&earlier, &later, b.Entries)
	}
	derived := earlier
	for index := 0; index < len(b.Entries) && err == nil; index++ {
		err = VerifyHistoryEntry(network, commits[b.Entries[index].Height], b.Address, &b.Entries[index])
		applyEntry(&derived, b.Address, &b.Entries[index], GetTransferFee(network, &b.Entries[index]))
	}
	// Retired keys may have signed the earlier state, from which the balances at the cutoffs follow.
	if err == nil && derived.Balance != later.Balance {
		err = fmt.Errorf("%w: the entries lead to the balance %d at height %d, expected %d", chain.ErrInvalid, derived.Balance, later.Height, later.Balance)
	}
	return earlier, later, err
}

// deriveState returns the state at cutoff, which must lie from earlier to later. nearest is the result for a cutoff without a time.
func (b *Balance) deriveState(
	network *chain.Network, commits map[chain.Height]*chain.Commit, cutoff Cutoff, earlier, later, nearest accountproof.Account,
) (accountproof.Account, error) {
	if cutoff.Height < earlier.Height || cutoff.Height > later.Height || (cutoff.Time == 0 && cutoff.Height != nearest.Height) {
		return earlier, fmt.Errorf("%w: the states at heights %d and %d do not show the state at height %d", chain.ErrInvalid, earlier.Height, later.Height, cutoff.Height)
	}
	if cutoff.Time == 0 {
		return nearest, nil
	}
	account := earlier
	if account.Height, account.Time = cutoff.Height, 0; cutoff.Height != 0 {
		account.Time = commits[cutoff.Height].Time
	} else if err := CheckGenesisTime(network, cutoff.Time); err != nil {
		return earlier, fmt.Errorf("%w: %w", chain.ErrInvalid, err)
	}
	if !commits[max(cutoff.Height, 1)].IsExtended || account.Time > cutoff.Time || commits[cutoff.Height+1].Time <= cutoff.Time {
		return earlier, fmt.Errorf("%w: block %d is not the last one at the time %d", chain.ErrInvalid, cutoff.Height, cutoff.Time)
	}
	for index := 0; index < len(b.Entries) && b.Entries[index].Height <= cutoff.Height; index++ {
		applyEntry(&account, b.Address, &b.Entries[index], GetTransferFee(network, &b.Entries[index]))
	}
	account.Exists = account.Exists || (b.Address == transfer.TreasuryAddress && cutoff.Height != 0)
	return account, nil
}

// SummarizeAccount returns the proved state of address with its locked balance.
func SummarizeAccount(network *chain.Network, address chain.PublicKey, state *accountproof.Account) api.Account {
	spendable := transfer.ComputeSpendable(network.FindByHeight(state.Height+1), &address, state.IsGenesisAccount, state.Balance)
	return api.Account{
		Exists: state.Exists, Balance: state.Balance, LockedBalance: state.Balance - spendable,
		EntryCount: state.EntryCount, Height: state.Height, Time: state.Time,
	}
}

package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Balance proves the state of an account, given the commits at the heights of ListHeights.
type Balance struct {
	Address chain.PublicKey
	State   api.AccountProof
	// Past, if set, selects an earlier state than State.
	Past *PastBalance
}

// PastBalance derives the state at a time from two proved states that enclose it and all entries between them.
type PastBalance struct {
	Time chain.Timestamp
	// Height is that of the last block with at most that time.
	Height       chain.Height
	EarlierState api.AccountProof
	Entries      []api.HistoryEntry
}

// ListHeights returns, in ascending order, the heights of the commits that Verify needs.
func (b *Balance) ListHeights() []chain.Height {
	heights := []chain.Height{b.State.CommitHeight}
	if past := b.Past; past != nil {
		heights = append(heights, past.EarlierState.CommitHeight, max(past.Height, 1), past.Height+1)
		for index := range past.Entries {
			heights = append(heights, past.Entries[index].Height)
		}
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// Verify returns the state that the proof shows. commits must be proved. Errors wrap chain.ErrInvalid.
func (b *Balance) Verify(network *chain.Network, commits map[chain.Height]*chain.Commit) (accountproof.Account, error) {
	for _, height := range b.ListHeights() {
		if commits[height] == nil {
			return accountproof.Account{}, fmt.Errorf("%w: the proof lacks the commit at height %d", chain.ErrInvalid, height)
		}
	}
	later, err := accountproof.Verify(commits[b.State.CommitHeight], b.Address, b.State.Encoded)
	if err != nil || b.Past == nil {
		return later, err
	}
	past := b.Past
	account, err := accountproof.Verify(commits[past.EarlierState.CommitHeight], b.Address, past.EarlierState.Encoded)
	if err != nil {
		return accountproof.Account{}, err
	}
	if past.Height < account.Height || past.Height > later.Height {
		return accountproof.Account{}, fmt.Errorf("%w: the states at heights %d and %d do not enclose height %d", chain.ErrInvalid, account.Height, later.Height, past.Height)
	}
	blockTime, timeErr := past.verifyTime(commits)
	if err := errors.Join(timeErr, VerifyHistoryPositions(&account, &later, past.Entries)); err != nil {
		return accountproof.Account{}, err
	}
	for index := range past.Entries {
		entry := &past.Entries[index]
		if err := VerifyHistoryEntry(network, commits[entry.Height], b.Address, entry); err != nil {
			return accountproof.Account{}, err
		}
		if entry.Height <= past.Height {
			applyEntry(&account, b.Address, entry, network.Parameters.TransferFee)
		}
	}
	account.Exists = account.Exists || (b.Address == transfer.TreasuryAddress && past.Height != 0)
	account.Height, account.Time = past.Height, blockTime
	return account, nil
}

// SummarizeAccount returns the proved state of address with its locked balance.
func SummarizeAccount(network *chain.Network, address chain.PublicKey, state *accountproof.Account) api.Account {
	spendable := transfer.ComputeSpendable(&network.Parameters, &address, state.IsGenesisAccount, state.Balance)
	return api.Account{
		Exists: state.Exists, Balance: state.Balance, LockedBalance: state.Balance - spendable,
		EntryCount: state.EntryCount, Height: state.Height, Time: state.Time,
	}
}

// verifyTime checks that Height is the last block with at most Time, and returns the time of that block.
func (p *PastBalance) verifyTime(commits map[chain.Height]*chain.Commit) (chain.Timestamp, error) {
	var blockTime chain.Timestamp
	if p.Height != 0 {
		blockTime = commits[p.Height].Time
	}
	if !commits[max(p.Height, 1)].IsExtended || blockTime > p.Time || commits[p.Height+1].Time <= p.Time {
		return 0, fmt.Errorf("%w: block %d is not the last one at the time %d", chain.ErrInvalid, p.Height, p.Time)
	}
	return blockTime, nil
}

package proof

import (
	"cmp"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// A history is complete between two proved states of its account if it has as many
// entries as their counts differ, and each is at its own position and has a proof.

// IsInHistory reports whether the history of address has entry, whose Transfer must be set.
// From rules version 2 on, a recipient's history omits the transfers that moved no funds.
func IsInHistory(entry *api.Entry, address chain.PublicKey) bool {
	signed := entry.Transfer
	return signed.Sender == address || (signed.Recipient == address && (entry.Outcome == transfer.Applied || signed.HasNonce()))
}

// IsDeposit reports whether entry has moved funds from another account to one of recipients.
func IsDeposit(entry *api.Entry, recipients map[chain.PublicKey]bool) bool {
	signed := entry.Transfer
	return signed != nil && entry.Outcome == transfer.Applied && recipients[signed.Recipient] && signed.Sender != signed.Recipient
}

// VerifyDeposit checks entry against the proved commit at its height.
func VerifyDeposit(chainID chain.Hash, commit *chain.Commit, recipients map[chain.PublicKey]bool, entry *api.HistoryEntry) error {
	if !IsDeposit(&entry.Entry, recipients) || entry.Time != commit.Time {
		return fmt.Errorf("%w: the entry at height %d, index %d is no requested deposit, or has a false time", chain.ErrInvalid, entry.Height, entry.Index)
	}
	return cmp.Or(VerifyEntry(chainID, &entry.Entry), VerifyInclusion(commit, entry.ID, entry.Outcome, entry.Position, entry.Path))
}

// GetFee returns what the sender of each transfer in the block of commit has paid. On a client, network is the block's epoch or a later one.
func GetFee(network *chain.Network, commit *chain.Commit) uint64 {
	if !commit.IsExtended {
		return 0
	}
	return network.GetParametersAt(commit.Height).TransferFee
}

// GetTransferFee is GetFee for entry, whose transfer shows the rules of its block. It returns 0 without a transfer.
func GetTransferFee(network *chain.Network, entry *api.HistoryEntry) uint64 {
	if entry.Transfer == nil || entry.Transfer.HasNonce() {
		return 0
	}
	return network.GetParametersAt(entry.Height).TransferFee
}

// BuildFeeEntry returns the treasury's entry for the fees of the block of commit, if it has any. The entry follows the block's transfers.
func BuildFeeEntry(network *chain.Network, commit *chain.Commit) (entry api.HistoryEntry, exists bool) {
	entry = api.HistoryEntry{
		Position: api.Position{Height: commit.Height, Index: commit.OutcomeCount}, Time: commit.Time,
		CollectedFees: GetFee(network, commit) * uint64(commit.OutcomeCount),
	}
	return entry, entry.CollectedFees != 0
}

// VerifyHistoryEntry checks that the count of address includes entry, given the proved commit at its height.
func VerifyHistoryEntry(network *chain.Network, commit *chain.Commit, address chain.PublicKey, entry *api.HistoryEntry) error {
	expected, hasFeeEntry := BuildFeeEntry(network, commit)
	switch {
	case !commit.IsExtended || entry.Time != commit.Time:
		return fmt.Errorf("%w: the history entry at height %d has the time %d, expected %d", chain.ErrInvalid, entry.Height, entry.Time, commit.Time)
	case entry.Transfer == nil:
		if address != transfer.TreasuryAddress || !hasFeeEntry || entry.Entry != (api.Entry{}) ||
			entry.Position != expected.Position || entry.CollectedFees != expected.CollectedFees {
			return fmt.Errorf("%w: the history entry at height %d has no transfer, and is not the block's fees", chain.ErrInvalid, entry.Height)
		}
		return nil
	case entry.CollectedFees != 0 || !IsInHistory(&entry.Entry, address):
		return fmt.Errorf("%w: transfer %s is not in the history of account %s", chain.ErrInvalid, entry.ID, address)
	}
	if err := VerifyEntry(network.ChainID, &entry.Entry); err != nil {
		return err
	}
	return VerifyInclusion(commit, entry.ID, entry.Outcome, entry.Position, entry.Path)
}

// VerifyHistoryPositions checks that entries are all those between two proved states, if each passes VerifyHistoryEntry.
func VerifyHistoryPositions(earlier, later *accountproof.Account, entries []api.HistoryEntry) error {
	if expectedCount := later.EntryCount - earlier.EntryCount; uint64(len(entries)) != expectedCount {
		return fmt.Errorf("%w history: it has %d entries from height %d to %d, expected %d",
			chain.ErrInvalid, len(entries), earlier.Height+1, later.Height, expectedCount)
	}
	for index := range entries {
		position := entries[index].Position
		if position.Height <= earlier.Height || position.Height > later.Height || (index > 0 && !entries[index-1].IsBefore(position)) {
			return fmt.Errorf("%w history: the entry at height %d, index %d is repeated, out of order or out of range",
				chain.ErrInvalid, position.Height, position.Index)
		}
	}
	return nil
}

// applyEntry changes account by a verified entry of the history of address.
func applyEntry(account *accountproof.Account, address chain.PublicKey, entry *api.HistoryEntry, fee uint64) {
	account.Exists, account.EntryCount, account.Balance = true, account.EntryCount+1, account.Balance+entry.CollectedFees
	signed := entry.Transfer
	if signed == nil {
		return
	}
	var amount uint64
	if entry.Outcome == transfer.Applied {
		amount = signed.Amount
	}
	if signed.Recipient == address {
		account.Balance += amount
	}
	if signed.Sender == address {
		account.Balance -= amount + fee
	}
}

package ledger

import (
	"bytes"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Dropped is the outcome byte of an entry that did not enter the finalized order. It changed
// nothing, so a later block can order the same transfer.
const Dropped = 0

// baseSealLimit plus the number of transfers that a block orders limits the keys that it seals.
// So the work of a block is bounded, and the expired keys of any load are sealed in the end.
const baseSealLimit = 16384

// getSpendable returns the part of balance that the account at index may send in the latest epoch.
func (l *Ledger) getSpendable(address *chain.PublicKey, index AccountIndex, balance uint64) uint64 {
	return l.computeSpendable(l.config.Network.GetLatest(), address, index, balance)
}

func (l *Ledger) computeSpendable(network *chain.Network, address *chain.PublicKey, index AccountIndex, balance uint64) uint64 {
	return transfer.ComputeSpendable(network, address, uint64(index) < l.config.GenesisCount, balance)
}

// applyEntries replaces v.changes and v.replay by the effects of a block with entries, and returns their outcomes.
// No balance overflows, because the supply is constant and at most transfer.MaxAmount.
func (v *blockView) applyEntries(entries []Entry) ([]byte, error) {
	hasFees := v.rules >= chain.RulesVersion2
	if hasFees {
		if err := v.readState(func() { v.treasuryIndex = v.findEarlierAccount(&transfer.TreasuryAddress) }); err != nil {
			return nil, err
		}
	}
	if err := v.loadEntries(entries); err != nil {
		return nil, err
	}
	defer v.changes.finishChanges(&v.sorter)
	outcomes := make([]byte, len(entries))
	if !hasFees {
		for number := range entries {
			outcomes[number] = byte(v.applyNonceEntry(number, &entries[number]))
		}
		return outcomes, nil
	}
	// The first block of rules version 2 creates the treasury.
	if v.treasuryIndex == NoAccount && v.getAccountCount() < v.ledger.limits.maxAccounts {
		v.treasuryIndex = v.getAccountCount()
		v.createAccount(&transfer.TreasuryAddress)
	}
	for number := range entries {
		outcomes[number] = byte(v.applyEntry(number, &entries[number]))
	}
	return outcomes, v.readState(func() { v.creditFees(outcomes) })
}

// creditFees gives the treasury the fees of the block as one history entry.
func (v *blockView) creditFees(outcomes []byte) {
	orderedCount := len(outcomes) - bytes.Count(outcomes, []byte{Dropped})
	if fees := uint64(orderedCount) * v.parameters.TransferFee; fees != 0 {
		v.creditAccount(v.loadAccount(v.treasuryIndex), fees)
	}
}

// creditAccount adds amount and one history entry to the account at position in v.changes.
func (v *blockView) creditAccount(position int, amount uint64) {
	v.changes.countEntry(position).balance += amount
}

// isOrderable reports whether the block's time, the fee and the replay set permit the entry with number.
func (v *blockView) isOrderable(number int, entry *Entry) bool {
	parameters := v.parameters
	isInWindow := !entry.IsExpired(v.time) && !entry.IsEarly(v.time, parameters.GetExpiryWindowSeconds())
	isFeePayable := entry.MaxFee >= parameters.TransferFee && (parameters.TransferFee == 0 || v.treasuryIndex != NoAccount)
	// The window implies isUnsealed while block times do not fall. Executing at most once does not rely on that.
	isUnsealed := entry.ExpiresAt > v.sealEnd.ExpiresAt || transfer.CompareKeys(entry.GetKey(entry.ID), v.sealEnd) >= 0
	return isInWindow && isUnsealed && isFeePayable && v.replay.GetSetSize() < parameters.GetReplayCapacity() && !v.replay.IsOrdered(number)
}

func (v *blockView) getSpendable(position int, address *chain.PublicKey) uint64 {
	return v.ledger.computeSpendable(v.network, address, v.changes.indexes[position], v.changes.records[position].balance)
}

// applyEntry executes the entry with number under rules version 2. An entry with a nonce counts as expired.
func (v *blockView) applyEntry(number int, entry *Entry) transfer.Outcome {
	senderPosition := v.getPosition(2*number, &entry.Sender)
	if senderPosition == noPosition || sigverify.IsSmallOrder(entry.Sender) || !v.isOrderable(number, entry) {
		return Dropped
	}
	spendable, fee := v.getSpendable(senderPosition, &entry.Sender), v.parameters.TransferFee
	if entry.Sender == transfer.TreasuryAddress {
		if !entry.IsApprovedSpend(v.network) {
			return Dropped
		}
		spendable = v.changes.records[senderPosition].balance
	}
	// An unfunded transfer must pay for its slot in the replay set.
	if spendable < fee || (fee == 0 && spendable < entry.Amount) {
		return Dropped
	}
	outcome, recipientPosition := v.decideOutcome(number, entry, spendable-fee)
	sender := v.changes.countEntry(senderPosition)
	if outcome == transfer.Applied && recipientPosition != senderPosition {
		v.creditAccount(recipientPosition, entry.Amount)
		sender.balance -= entry.Amount
	}
	sender.balance -= fee
	v.replay.AddKey(number)
	return outcome
}

// decideOutcome returns the outcome of an ordered entry. For transfer.Applied it also returns the
// position of the recipient's account, which it creates if necessary.
func (v *blockView) decideOutcome(number int, entry *Entry, spendable uint64) (_ transfer.Outcome, recipientPosition int) {
	switch position := v.getPosition(2*number+1, &entry.Recipient); {
	case entry.Amount > spendable:
		return transfer.InsufficientFunds, noPosition
	case position != noPosition:
		return transfer.Applied, position
	case entry.Amount < v.parameters.MinimumBalance:
		return transfer.BelowMinimumBalance, noPosition
	case v.getAccountCount() == v.ledger.limits.maxAccounts:
		return transfer.AccountLimitReached, noPosition
	}
	return transfer.Applied, v.createAccount(&entry.Recipient)
}

// applyNonceEntry executes the entry with number under rules version 0 or 1.
func (v *blockView) applyNonceEntry(number int, entry *Entry) transfer.Outcome {
	senderPosition := v.getPosition(2*number, &entry.Sender)
	if !entry.HasNonce() || senderPosition == noPosition || entry.Sender == transfer.TreasuryAddress || v.rules >= chain.RulesVersion1 && sigverify.IsSmallOrder(entry.Sender) {
		return Dropped
	}
	if entry.Nonce != v.changes.records[senderPosition].counter {
		return Dropped
	}
	outcome, recipientPosition := v.decideOutcome(number, entry, v.getSpendable(senderPosition, &entry.Sender))
	sender := v.changes.changeRecord(senderPosition)
	if outcome == transfer.Applied && recipientPosition != senderPosition {
		v.changes.changeRecord(recipientPosition).balance += entry.Amount
		sender.balance -= entry.Amount
	}
	sender.counter++
	return outcome
}

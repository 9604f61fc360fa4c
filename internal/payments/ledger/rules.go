package ledger

import (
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

// getSpendable returns the part of balance that the account at index may send.
func (l *Ledger) getSpendable(address *chain.PublicKey, index AccountIndex, balance uint64) uint64 {
	return transfer.ComputeSpendable(&l.config.Network.Parameters, address, uint64(index) < l.config.GenesisCount, balance)
}

// applyEntries replaces v.changes and v.replay by the effects of a block with entries, and returns their outcomes.
// No balance overflows, because the supply is constant and at most transfer.MaxAmount.
func (v *blockView) applyEntries(entries []Entry) ([]byte, error) {
	v.changes.resetChanges(len(entries))
	v.replay.DiscardKeys()
	defer v.changes.removeUnchanged()
	if v.rules < chain.RulesVersion2 {
		return v.applyBatches(entries, v.applyNonceBatch)
	}
	if err := v.readState(v.openTreasury); err != nil {
		return nil, err
	}
	outcomes, err := v.applyBatches(entries, v.applyBatch)
	if err != nil {
		return nil, err
	}
	return outcomes, v.readState(func() { v.creditFees(outcomes) })
}

// readState calls read with the table's read lock.
func (v *blockView) readState(read func()) error {
	return v.ledger.readTable(func(*accountTable) error {
		read()
		return v.readError
	})
}

// applyBatches calls applyBatch for at most readBatchSize entries at a time, whose accounts it has loaded.
func (v *blockView) applyBatches(entries []Entry, applyBatch func(outcomes []byte, batch []Entry)) ([]byte, error) {
	outcomes := make([]byte, len(entries))
	for first := 0; first < len(entries); first += readBatchSize {
		batch := entries[first:min(first+readBatchSize, len(entries))]
		err := v.readState(func() {
			var buffer indexBatch
			v.loadRecords(buffer.listAccounts(batch))
			applyBatch(outcomes[first:], batch)
		})
		if err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// applyBatch executes entries under rules version 2.
func (v *blockView) applyBatch(outcomes []byte, batch []Entry) {
	var keys [readBatchSize]transfer.Key
	var isInherited [readBatchSize]bool
	for index := range batch {
		keys[index].ExpiresAt, keys[index].ID = batch[index].ExpiresAt, batch[index].ID
	}
	v.replay.FindInherited(isInherited[:], keys[:len(batch)])
	for index := range batch {
		if !isInherited[index] {
			outcomes[index] = byte(v.applyEntry(&batch[index]))
		}
	}
}

func (v *blockView) applyNonceBatch(outcomes []byte, batch []Entry) {
	for index := range batch {
		outcomes[index] = byte(v.applyNonceEntry(&batch[index]))
	}
}

// openTreasury sets v.treasuryIndex. The first block of rules version 2 creates the account.
func (v *blockView) openTreasury() {
	v.treasuryIndex = v.resolveAccount(NoAccount, &transfer.TreasuryAddress)
	if v.treasuryIndex == NoAccount && v.getAccountCount() < v.ledger.limits.maxAccounts {
		v.treasuryIndex = v.createAccount(&transfer.TreasuryAddress)
	}
}

// creditFees gives the treasury the fees of the block as one history entry.
func (v *blockView) creditFees(outcomes []byte) {
	var fees uint64
	for _, outcome := range outcomes {
		if outcome != Dropped {
			fees += v.ledger.config.Network.Parameters.TransferFee
		}
	}
	if fees != 0 {
		v.creditAccount(v.treasuryIndex, fees)
	}
}

func (v *blockView) creditAccount(index AccountIndex, amount uint64) {
	credited := v.getRecord(index)
	credited.balance += amount
	credited.addEntry()
	v.changes.setRecord(index, credited)
}

// isOrderable reports whether the block's time, the fee and the replay set permit entry.
func (v *blockView) isOrderable(entry *Entry) bool {
	parameters := &v.ledger.config.Network.Parameters
	isInWindow := !entry.IsExpired(v.time) && !entry.IsEarly(v.time, parameters.GetExpiryWindowSeconds())
	isFeePayable := entry.MaxFee >= parameters.TransferFee && (parameters.TransferFee == 0 || v.treasuryIndex != NoAccount)
	// The window implies isUnsealed while block times do not fall. Executing at most once does not rely on that.
	isUnsealed := entry.ExpiresAt > v.sealEnd.ExpiresAt || transfer.CompareKeys(entry.GetKey(entry.ID), v.sealEnd) >= 0
	return isInWindow && isUnsealed && isFeePayable && v.replay.GetSetSize() < parameters.GetReplayCapacity() && !v.replay.HasAdded(&entry.ID)
}

// applyEntry executes an entry that no earlier block has ordered. An entry with a nonce counts as expired.
func (v *blockView) applyEntry(entry *Entry) transfer.Outcome {
	senderIndex := v.resolveAccount(entry.SenderIndex, &entry.Sender)
	if senderIndex == NoAccount || sigverify.IsSmallOrder(entry.Sender) || !v.isOrderable(entry) {
		return Dropped
	}
	sender, fee := v.getRecord(senderIndex), v.ledger.config.Network.Parameters.TransferFee
	spendable := v.ledger.getSpendable(&entry.Sender, senderIndex, sender.balance)
	// An unfunded transfer must pay for its slot in the replay set.
	if spendable < fee || (fee == 0 && spendable < entry.Amount) {
		return Dropped
	}
	outcome, recipientIndex := v.decideOutcome(entry, spendable-fee)
	if outcome == transfer.Applied && recipientIndex != senderIndex {
		v.creditAccount(recipientIndex, entry.Amount)
		sender.balance -= entry.Amount
	}
	sender.balance -= fee
	sender.addEntry()
	v.changes.setRecord(senderIndex, sender)
	v.replay.AddKey(entry.GetKey(entry.ID))
	return outcome
}

// decideOutcome returns the outcome of an ordered entry. For transfer.Applied it also returns the
// recipient's account, which it creates if necessary.
func (v *blockView) decideOutcome(entry *Entry, spendable uint64) (transfer.Outcome, AccountIndex) {
	switch recipientIndex := v.resolveAccount(entry.RecipientIndex, &entry.Recipient); {
	case entry.Amount > spendable:
		return transfer.InsufficientFunds, NoAccount
	case recipientIndex != NoAccount:
		return transfer.Applied, recipientIndex
	case entry.Amount < v.ledger.config.Network.Parameters.MinimumBalance:
		return transfer.BelowMinimumBalance, NoAccount
	case v.getAccountCount() == v.ledger.limits.maxAccounts:
		return transfer.AccountLimitReached, NoAccount
	}
	return transfer.Applied, v.createAccount(&entry.Recipient)
}

// applyNonceEntry executes one entry under rules version 0 or 1.
func (v *blockView) applyNonceEntry(entry *Entry) transfer.Outcome {
	senderIndex := v.resolveAccount(entry.SenderIndex, &entry.Sender)
	if !entry.HasNonce() || senderIndex == NoAccount || v.rules >= chain.RulesVersion1 && sigverify.IsSmallOrder(entry.Sender) {
		return Dropped
	}
	sender := v.getRecord(senderIndex)
	if entry.Nonce != sender.counter {
		return Dropped
	}
	outcome, recipientIndex := v.decideOutcome(entry, v.ledger.getSpendable(&entry.Sender, senderIndex, sender.balance))
	if outcome == transfer.Applied && recipientIndex != senderIndex {
		recipient := v.getRecord(recipientIndex)
		recipient.balance += entry.Amount
		v.changes.setRecord(recipientIndex, recipient)
		sender.balance -= entry.Amount
	}
	sender.counter++
	v.changes.setRecord(senderIndex, sender)
	return outcome
}

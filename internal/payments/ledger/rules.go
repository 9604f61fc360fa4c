package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Dropped is the outcome byte of an entry that did not enter the finalized order, because its
// sender has no account or is a small-order key, or because its nonce is not the next one.
const Dropped = 0

// getSpendable returns the part of balance that the account at index may send. A locked account
// was created with at least the minimum balance and never falls below it.
func (l *Ledger) getSpendable(index AccountIndex, balance uint64) uint64 {
	parameters := &l.config.Network.Parameters
	if parameters.LockMinimumBalance && uint64(index) >= l.config.GenesisCount {
		return balance - min(balance, parameters.MinimumBalance)
	}
	return balance
}

// applyEntries executes the entries of a block into v.changes and returns their outcomes.
func (v *blockView) applyEntries(entries []Entry) ([]byte, error) {
	v.changes.resetChanges(len(entries))
	outcomes := make([]byte, 0, len(entries))
	for batch := range slices.Chunk(entries, readBatchSize) {
		err := v.ledger.readTable(func(table *accountTable) error {
			var buffer indexBatch
			table.prefetchRecords(buffer.listAccounts(batch))
			for index := range batch {
				outcomes = append(outcomes, byte(v.applyEntry(&batch[index])))
			}
			return v.readError
		})
		if err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// applyEntry executes one entry. No balance overflows, because the supply is constant and at most
// transfer.MaxAmount.
func (v *blockView) applyEntry(entry *Entry) transfer.Outcome {
	l := v.ledger
	senderIndex := v.resolveAccount(entry.SenderIndex, &entry.Sender)
	if senderIndex == NoAccount || v.rules >= chain.RulesVersion1 && sigverify.IsSmallOrder(entry.Sender) {
		return Dropped
	}
	sender := v.getRecord(senderIndex)
	if entry.Nonce != sender.counter {
		return Dropped
	}
	recipientIndex := v.resolveAccount(entry.RecipientIndex, &entry.Recipient)

	outcome := transfer.Applied
	switch {
	case entry.Amount > l.getSpendable(senderIndex, sender.balance):
		outcome = transfer.InsufficientFunds
	case recipientIndex == senderIndex:
	case recipientIndex == NoAccount && entry.Amount < l.config.Network.Parameters.MinimumBalance:
		outcome = transfer.BelowMinimumBalance
	case recipientIndex == NoAccount && v.getAccountCount() == l.limits.maxAccounts:
		outcome = transfer.AccountLimitReached
	default:
		if recipientIndex == NoAccount {
			recipientIndex = v.getAccountCount()
			v.changes.createAccount(&entry.Recipient, recipientIndex)
		}
		recipient := v.getRecord(recipientIndex)
		recipient.balance += entry.Amount
		v.changes.setRecord(recipientIndex, recipient)
		sender.balance -= entry.Amount
	}
	sender.counter++
	v.changes.setRecord(senderIndex, sender)
	return outcome
}

package checker

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

type account struct{ balance, entryCount uint64 }

// ledger is the checker's own model of the accounts, by workload account index. Every debit is
// another account's credit, so nodes that agree with it keep the supply constant.
type ledger struct {
	workload *workload.Workload
	// accounts holds the treasury, the accounts that transfers created, and the funded ones that were used.
	accounts   map[int]*account
	parameters chain.Parameters
}

func newLedger(source *workload.Workload, parameters chain.Parameters) *ledger {
	return &ledger{workload: source, accounts: map[int]*account{workload.TreasuryAccount: {}}, parameters: parameters}
}

// findAccount returns nil for an address without an account.
func (l *ledger) findAccount(index int) *account {
	found := l.accounts[index]
	if found == nil && index < l.workload.AccountCount {
		found = &account{balance: l.workload.GetGenesisBalance(index)}
		l.accounts[index] = found
	}
	return found
}

// executeTransfer returns the outcome that the rules require, or 0 if the sender cannot pay the fee.
func (l *ledger) executeTransfer(senderIndex, recipientIndex int, amount uint64) transfer.Outcome {
	sender, recipient, fee := l.findAccount(senderIndex), l.findAccount(recipientIndex), l.parameters.TransferFee
	if sender.balance < fee {
		return 0
	}
	sender.balance -= fee
	sender.entryCount++
	l.accounts[workload.TreasuryAccount].balance += fee
	switch {
	case amount > sender.balance:
		return transfer.InsufficientFunds
	case recipient == nil && amount < l.parameters.MinimumBalance:
		return transfer.BelowMinimumBalance
	case recipient == nil:
		recipient = new(account)
		l.accounts[recipientIndex] = recipient
	}
	if recipient != sender {
		sender.balance -= amount
		recipient.balance += amount
		recipient.entryCount++
	}
	return transfer.Applied
}

// finishBlock counts the treasury's entry for the fees of a block of transferCount transfers.
func (l *ledger) finishBlock(transferCount int) {
	if transferCount != 0 && l.parameters.TransferFee != 0 {
		l.accounts[workload.TreasuryAccount].entryCount++
	}
}

func (l *ledger) getAccount(index int) account {
	if found := l.findAccount(index); found != nil {
		return *found
	}
	return account{}
}

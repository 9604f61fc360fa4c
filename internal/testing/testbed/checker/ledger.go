package checker

import (
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// ledger is the checker's own model of the accounts, by workload account index.
type ledger struct {
	balances, nonces []uint64
	// createdBalances holds the accounts that transfers created. They never send.
	createdBalances map[int]uint64
	minimumBalance  uint64
}

func newLedger(balances []uint64, minimumBalance uint64) *ledger {
	return &ledger{balances: balances, nonces: make([]uint64, len(balances)), createdBalances: map[int]uint64{}, minimumBalance: minimumBalance}
}

// executeTransfer consumes the sender's nonce and returns the outcome that the rules require.
func (l *ledger) executeTransfer(sender, recipient int, amount uint64) transfer.Outcome {
	l.nonces[sender]++
	if amount > l.balances[sender] {
		return transfer.InsufficientFunds
	}
	if recipient < len(l.balances) {
		l.balances[recipient] += amount
	} else if _, exists := l.createdBalances[recipient]; exists || amount >= l.minimumBalance {
		l.createdBalances[recipient] += amount
	} else {
		return transfer.BelowMinimumBalance
	}
	l.balances[sender] -= amount
	return transfer.Applied
}

func (l *ledger) getAccount(account int) (balance, nonce uint64) {
	if account < 0 || account >= len(l.balances) {
		return l.createdBalances[account], 0
	}
	return l.balances[account], l.nonces[account]
}

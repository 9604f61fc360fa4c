package transfer

import "github.com/bulrush-network/bulrush/internal/chain"

// ComputeSpendable returns the part of balance that the account of address may send. A locked
// account was created with at least the minimum balance and never falls below it.
func ComputeSpendable(parameters *chain.Parameters, address *chain.PublicKey, isInGenesis bool, balance uint64) uint64 {
	switch {
	case *address == TreasuryAddress:
		return 0
	case parameters.LockMinimumBalance && !isInGenesis:
		return balance - min(balance, parameters.MinimumBalance)
	}
	return balance
}

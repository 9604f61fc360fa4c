package transfer

import "github.com/bulrush-network/bulrush/internal/chain"

// ComputeSpendable returns the part of balance that the account of address may send in the epoch network.
// The locked amount is the lowest minimum balance that the chain has had, so no change can freeze spendable funds.
func ComputeSpendable(network *chain.Network, address *chain.PublicKey, isInGenesis bool, balance uint64) uint64 {
	switch {
	case *address == TreasuryAddress:
		return 0
	case network.Parameters.LockMinimumBalance && !isInGenesis:
		return balance - min(balance, network.GetLowestMinimumBalance())
	}
	return balance
}

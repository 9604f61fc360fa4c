package membership

import (
	"fmt"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/types"
)

// formatKey returns key as `bulrush keygen` prints it.
func formatKey(key chain.PublicKey) string { return types.FormatPortableAddress(key) }

// Describe returns the threshold and the keys in words.
func (g Governance) Describe() string {
	if g.IsZero() {
		return "no keys; the validators can adopt some"
	}
	keys := make([]string, len(g.Keys))
	for index, key := range g.Keys {
		keys[index] = formatKey(key)
	}
	return fmt.Sprintf("%d of the keys %s", g.Threshold, strings.Join(keys, ", "))
}

// Describe returns a sentence with every field of a valid action.
func (a *Action) Describe(chainID chain.Hash) string {
	operator := ""
	if a.OperatorKey != zeroKey {
		operator = fmt.Sprintf(" and the operator key %s", formatKey(a.OperatorKey))
	}
	switch a.Kind {
	case AddValidator:
		return fmt.Sprintf("Add the validator %s at %s with weight %d, the consensus key %s%s.", a.Name, a.Address, a.Weight, formatKey(a.Key), operator)
	case RemoveValidator:
		return fmt.Sprintf("Remove the validator %s.", a.Name)
	case SetWeight:
		return fmt.Sprintf("Set the weight of the validator %s to %d.", a.Name, a.Weight)
	case ReinstateValidator:
		return fmt.Sprintf("Lift any ban of the validator %s, and give it the consensus key %s%s.", a.Name, formatKey(a.Key), operator)
	case SetParameter:
		return fmt.Sprintf("Set the parameter %s to %d.", a.Name, a.Value)
	case SetGovernance:
		return fmt.Sprintf("Give full control of the chain to %s, and to no other key.", a.Governance.Describe())
	case SpendTreasury:
		return fmt.Sprintf("Pay %d from the treasury to %s.", a.Amount, types.FormatAddress(chainID, a.Recipient))
	case Halt:
		return "Halt the chain permanently. No block can follow, and no change can undo this."
	case RotateKey:
		return fmt.Sprintf("Move the validator %s to the consensus key %s.", a.Name, formatKey(a.Key))
	case Leave:
		return fmt.Sprintf("Withdraw the validator %s from the validator set.", a.Name)
	default:
		return fmt.Sprintf("Let the operator key %s rotate the key of the validator %s, or withdraw it.", formatKey(a.OperatorKey), a.Name)
	}
}

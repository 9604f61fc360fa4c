package membership

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ListValidatorKeys returns the consensus keys, up to the epoch latest, of the validator that has or had key. The newest is first,
// and the result is nil if no validator had key. The name and the registered address identify a validator across epochs.
func ListValidatorKeys(latest *chain.Network, key chain.PublicKey) (validatorKeys []chain.PublicKey) {
	var validator *Member
	for network := latest; network != nil && validator == nil; network = network.Previous {
		if index, found := network.Validators.FindIndex(key); found {
			validator = &GetState(network).Members[index]
		}
	}
	for network := latest; network != nil && validator != nil; network = network.Previous {
		members := GetState(network).Members
		for index := range members {
			if member := &members[index]; member.Weight != 0 && member.Name == validator.Name && member.Address == validator.Address {
				validatorKeys = append(validatorKeys, member.Key)
				break
			}
		}
	}
	return slices.Compact(validatorKeys)
}

// FindPreviousKey returns the last other key that an earlier epoch had under the name of validator in latest, at any address, or the zero key.
func FindPreviousKey(latest *chain.Network, validator chain.ValidatorIndex) chain.PublicKey {
	current := &GetState(latest).Members[validator]
	for network := latest.Previous; network != nil; network = network.Previous {
		state := GetState(network)
		if index, found := state.FindMember(current.Name); found && state.Members[index].Key != current.Key {
			return state.Members[index].Key
		}
	}
	return zeroKey
}

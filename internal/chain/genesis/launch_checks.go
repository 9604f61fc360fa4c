package genesis

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// MinFaultTolerantCount is the least number of validators among which each can have under a third of the weight.
const MinFaultTolerantCount = 4

// ListHeavyValidators describes each validator with a third of the weight or more.
// isAvoidable is false if there are too few validators to do without one.
func (d *Document) ListHeavyValidators() (descriptions []string, isAvoidable bool, err error) {
	set, err := buildValidatorSet(d.Validators)
	if err != nil {
		return nil, false, err
	}
	for _, validator := range d.Validators {
		if set.IsQuorum(set.TotalWeight - validator.Weight) {
			continue
		}
		effect := "the network stops without it, and it can fork the chain"
		if set.IsQuorum(validator.Weight) {
			effect = "it finalizes blocks alone, and the network stops without it"
		}
		descriptions = append(descriptions, fmt.Sprintf("%s holds a third of the weight or more (%d of %d), so %s",
			validator.Name, validator.Weight, set.TotalWeight, effect))
	}
	return descriptions, len(d.Validators) >= MinFaultTolerantCount, nil
}

// CheckSupply fails if the minimum balance or the fee exceeds what supply can pay.
// Such a genesis is valid, because a running chain may have one, but it is a mistake in a new one.
func CheckSupply(parameters chain.Parameters, supply uint64) error {
	if parameters.MinimumBalance > supply {
		return fmt.Errorf("minimum_balance is %d, but the supply is only %d, so no transfer could create an account", parameters.MinimumBalance, supply)
	}
	if parameters.TransferFee >= supply {
		return fmt.Errorf("transfer_fee is %d, but the supply is only %d, so no transfer could be applied", parameters.TransferFee, supply)
	}
	return nil
}

// RequireSupply yields accounts, and then the error of CheckSupply.
func RequireSupply(parameters chain.Parameters, accounts AccountSequence) AccountSequence {
	return func(yield func(Account, error) bool) {
		var supply uint64
		for account, err := range accounts {
			if !yield(account, err) || err != nil {
				return
			}
			supply += account.Balance
		}
		// WriteAccounts reports a list without funds.
		if err := CheckSupply(parameters, supply); err != nil && supply != 0 {
			yield(Account{}, err)
		}
	}
}

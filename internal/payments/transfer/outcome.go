package transfer

import (
	"fmt"
	"slices"
)

// Outcome is the result of a transfer that entered the finalized order. Every
// outcome costs the sender the fee; only Applied moves the amount.
type Outcome uint8

// The values are part of the stored and hashed formats. Zero is not an outcome.
const (
	// Applied means that the amount moved.
	Applied Outcome = iota + 1
	// InsufficientFunds means that the amount exceeds the sender's spendable balance after the fee.
	InsufficientFunds
	// BelowMinimumBalance means that the recipient has no account and the amount is too small to create one.
	BelowMinimumBalance
	// AccountLimitReached means that the recipient has no account and the account table is full.
	AccountLimitReached
)

var outcomeNames = []string{"applied", "insufficient_funds", "below_minimum_balance", "account_limit_reached"}

// IsValid reports whether o is one of the defined outcomes.
func (o Outcome) IsValid() bool { return o >= Applied && int(o-Applied) < len(outcomeNames) }

// String returns the name that the API and the command line use.
func (o Outcome) String() string {
	if !o.IsValid() {
		return fmt.Sprintf("invalid_outcome_%d", uint8(o))
	}
	return outcomeNames[o-Applied]
}

// ParseOutcome is the inverse of Outcome.String.
func ParseOutcome(name string) (Outcome, error) {
	index := slices.Index(outcomeNames, name)
	if index < 0 {
		return 0, fmt.Errorf("outcome is %q, expected one of %v", name, outcomeNames)
	}
	return Applied + Outcome(index), nil
}

// MarshalText returns the outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText parses an outcome's name.
func (o *Outcome) UnmarshalText(text []byte) (err error) {
	*o, err = ParseOutcome(string(text))
	return err
}

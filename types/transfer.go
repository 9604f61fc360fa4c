package types

import (
	"fmt"
	"slices"
)

// Transfer moves Amount from Sender to Recipient, at most once and only before ExpiresAt.
type Transfer struct {
	// Sender is the paying account.
	Sender PublicKey `json:"sender"`
	// Recipient is the receiving account. An amount of at least Parameters.MinimumBalance creates it.
	Recipient PublicKey `json:"recipient"`
	// Amount is 1 to 2^53 - 1.
	Amount uint64 `json:"amount"`
	// PaymentID is random, so that equal payments have different ids.
	PaymentID uint64 `json:"payment_id,string"`
	// ExpiresAt is the first second, since the Unix epoch, in which no block can execute the transfer.
	ExpiresAt uint64 `json:"expires_at"`
	// MaxFee is the highest fee that the sender accepts.
	MaxFee uint64 `json:"max_fee"`
	// Nonce is set only in a transfer from before rules version 2. Its ExpiresAt is 0, and it cannot be submitted.
	Nonce uint64 `json:"nonce,omitempty"`
	// Signature is the sender's, of the transfer's id.
	Signature Signature `json:"signature"`
	// Reference is the sender's text for the recipient.
	Reference Reference `json:"reference"`
}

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

const noOutcomeName = "none"

var outcomeNames = []string{"applied", "insufficient_funds", "below_minimum_balance", "account_limit_reached"}

// IsValid reports whether o is one of the defined outcomes.
func (o Outcome) IsValid() bool { return o >= Applied && int(o-Applied) < len(outcomeNames) }

// String returns the name that the API and the command line use, or "none" for 0.
func (o Outcome) String() string {
	if o == 0 {
		return noOutcomeName
	} else if !o.IsValid() {
		return fmt.Sprintf("invalid_outcome_%d", uint8(o))
	}
	return outcomeNames[o-Applied]
}

// ParseOutcome is the inverse of Outcome.String for a valid outcome.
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
	if *o = 0; string(text) != noOutcomeName {
		*o, err = ParseOutcome(string(text))
	}
	return err
}

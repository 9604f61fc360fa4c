package transfer

import "github.com/bulrush-network/bulrush/types"

// Outcome is the result of a transfer that entered the finalized order.
type Outcome = types.Outcome

// The outcomes.
const (
	Applied             = types.Applied
	InsufficientFunds   = types.InsufficientFunds
	BelowMinimumBalance = types.BelowMinimumBalance
	AccountLimitReached = types.AccountLimitReached
)

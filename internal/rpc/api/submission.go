package api

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Limits and defaults of a submission.
const (
	// MaxSubmitCount limits the transfers in one request.
	MaxSubmitCount = 4096
	// MaxExpiryQueryCount limits the transfers in one request for expiry proofs.
	MaxExpiryQueryCount = 256
	// DefaultTimeout applies to a request that states no timeout.
	DefaultTimeout = 30 * time.Second
	// MaxTimeout limits the timeout of a request.
	MaxTimeout = 5 * time.Minute
)

// Status is the way in which a submission ended.
type Status string

const (
	// StatusFinal means that the transfer is saved, with its position and outcome.
	StatusFinal Status = "final"
	// StatusExpired means that the transfer was not ordered before its expiry, and never will be.
	StatusExpired Status = "expired"
	// StatusRefused means that the node did not accept the transfer in this attempt. Another attempt may have succeeded.
	StatusRefused Status = "refused"
	// StatusUnknown means that this attempt ended without a result. Resending the same bytes is safe.
	StatusUnknown Status = "unknown"
)

// Reason explains a refused or unknown status.
type Reason string

// Reasons of a refusal that a retry cannot change.
const (
	// ReasonInvalidSignature reports a signature that fails for this chain id.
	ReasonInvalidSignature Reason = "invalid_signature"
	// ReasonInvalidTransfer reports a field that no valid transfer can have.
	ReasonInvalidTransfer Reason = "invalid_transfer"
	// ReasonInvalidRecipient reports a recipient without an account whose address no key can have.
	ReasonInvalidRecipient Reason = "invalid_recipient"
	// ReasonFeeTooLow reports a MaxFee below the network's fee.
	ReasonFeeTooLow Reason = "fee_too_low"
)

// Reasons of a refusal after which a retry can succeed.
const (
	// ReasonUnknownSender reports a sender that has no account.
	ReasonUnknownSender Reason = "unknown_sender"
	// ReasonUnknownRecipient reports a recipient that was given without a checksum and has no account.
	ReasonUnknownRecipient Reason = "unknown_recipient"
	// ReasonNotYetValid reports an expiry that is more than the window ahead of the node's block time.
	ReasonNotYetValid Reason = "not_yet_valid"
	// ReasonInsufficientFunds reports a sender that cannot pay the fee beside its pending transfers,
	// or the amount on a network without a fee. No block would order the transfer.
	ReasonInsufficientFunds Reason = "insufficient_funds"
	// ReasonUncoveredLimit reports too many pending transfers that the sender's balance does not cover.
	ReasonUncoveredLimit Reason = "uncovered_limit"
	// ReasonOverloaded reports a full pool or an exceeded rate limit.
	ReasonOverloaded Reason = "overloaded"
	// ReasonUpgrading reports that the chain has no block of rules version 2 yet.
	ReasonUpgrading Reason = "upgrading"
	// ReasonNoQuorum reports that the node reaches too little weight to finalize.
	ReasonNoQuorum Reason = "no_quorum"
	// ReasonCatchingUp reports that the node is behind the network.
	ReasonCatchingUp Reason = "catching_up"
	// ReasonHalted reports that the node has stopped finalizing or is shutting down.
	ReasonHalted Reason = "halted"
)

// Reasons of an unknown status.
const (
	// ReasonTimeout reports that the transfer was not final within the timeout.
	ReasonTimeout Reason = "timeout"
	// ReasonPending reports, in a look-up, a transfer that is not final yet.
	ReasonPending Reason = "pending"
	// ReasonPruned reports that the transfer is final or expired, and that the node lacks the data for its result.
	ReasonPruned Reason = "pruned"
)

// IsRetryable reports whether resending a transfer that was refused for this reason can succeed.
func (r Reason) IsRetryable() bool {
	return r != ReasonInvalidSignature && r != ReasonInvalidTransfer && r != ReasonInvalidRecipient && r != ReasonFeeTooLow
}

// BuildConnectionID combines the hash of a client's address, in the upper half, with a connection's serial number.
func BuildConnectionID(clientHash, serialNumber uint64) uint64 {
	return clientHash<<32 | uint64(uint32(serialNumber))
}

// GetClientHash returns the part of connectionID that the connections of one address have in common.
func GetClientHash(connectionID uint64) uint64 { return connectionID >> 32 }

// SubmitRequest is a batch of transfers with common options.
type SubmitRequest struct {
	// Transfers belongs to the backend after the call.
	Transfers []transfer.Transfer
	// HasHexRecipient is nil, or has one value per transfer. Such a recipient must have an account.
	HasHexRecipient []bool
	Threshold       chain.Percent
	Timeout         time.Duration
	// WithInclusion requests Result.Inclusion. A result never waits for a certificate.
	WithInclusion bool
	// ConnectionID is equal for requests of one client connection, which share a quota.
	ConnectionID uint64
	// DeliverProvisional, unless nil, may get provisional results, from any goroutine. It never blocks.
	DeliverProvisional func([]ProvisionalResult)
}

// ProvisionalResult is the position of a transfer in a block that may still lose.
type ProvisionalResult struct {
	RequestIndex int
	Outcome      transfer.Outcome
	Height       chain.Height
	Index        uint32
	Path         []chain.Hash
	// Collector is expected to have the block's summit proof first.
	Collector chain.ValidatorIndex
}

// Result is the response for one transfer.
type Result struct {
	// RequestIndex is the transfer's index in SubmitRequest.Transfers.
	RequestIndex int
	ID           chain.Hash
	Status       Status

	// Reason is set if Status is StatusRefused or StatusUnknown.
	Reason Reason
	// RetryAfter is the suggested delay before a retry at this node, or 0.
	RetryAfter time.Duration

	// The remaining fields are set if Status is StatusFinal.
	Outcome transfer.Outcome
	Height  chain.Height
	// Index is the position among the block's outcomes.
	Index uint32
	// Threshold is the threshold that the block had reached, at least the requested one.
	Threshold chain.Percent
	// Time is that of the block, and Fee what the sender has paid. Both are 0 before rules version 2.
	Time chain.Timestamp
	Fee  uint64
	// Inclusion is set on request.
	Inclusion Inclusion
}

// Inclusion links an outcome to the commit of its block.
type Inclusion struct {
	// Commit is shared by the results of one block.
	Commit *chain.Commit
	// Path is the Merkle path from the outcome's leaf to Commit.OutcomeRoot.
	Path []chain.Hash
}

// ExpiryProof links a transfer to the seal in the commit at Height.
type ExpiryProof struct {
	Height chain.Height
	// Absence is nil if the transfer was ordered.
	Absence *transfer.Absence
}

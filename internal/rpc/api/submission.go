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
	// StatusRefused means that the node did not accept the transfer.
	StatusRefused Status = "refused"
	// StatusUnknown means that the transfer was accepted but is not final yet.
	// Resending the same bytes is safe.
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
	// ReasonStaleNonce reports that another transfer, Result.Conflict, consumed the nonce.
	ReasonStaleNonce Reason = "stale_nonce"
)

// Reasons of a refusal after which a retry can succeed.
const (
	// ReasonUnknownSender reports a sender that has no account.
	ReasonUnknownSender Reason = "unknown_sender"
	// ReasonNonceTooHigh reports a nonce beyond the window that the node holds.
	ReasonNonceTooHigh Reason = "nonce_too_high"
	// ReasonNonceConflict reports another pending transfer with the same sender and nonce.
	ReasonNonceConflict Reason = "nonce_conflict"
	// ReasonUncoveredLimit reports too many pending transfers that the sender's balance does not cover.
	ReasonUncoveredLimit Reason = "uncovered_limit"
	// ReasonOverloaded reports a full pool or an exceeded rate limit.
	ReasonOverloaded Reason = "overloaded"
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
	// ReasonNoncePruned reports that this transfer or another one consumed the nonce,
	// in a block that the node does not hold.
	ReasonNoncePruned Reason = "nonce_pruned"
)

// IsRetryable reports whether resending a transfer that was refused for this reason can succeed.
func (r Reason) IsRetryable() bool {
	return r != ReasonInvalidSignature && r != ReasonInvalidTransfer && r != ReasonInvalidRecipient && r != ReasonStaleNonce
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
	Threshold chain.Percent
	Timeout   time.Duration
	// WithInclusion requests Result.Inclusion. A result never waits for a certificate.
	WithInclusion bool
	// ConnectionID is equal for requests of one client connection, which share a quota.
	ConnectionID uint64
}

// Result is the response for one transfer.
type Result struct {
	// RequestIndex is the transfer's index in SubmitRequest.Transfers.
	RequestIndex int
	ID           chain.Hash
	Status       Status

	// Reason is set unless Status is StatusFinal.
	Reason Reason
	// RetryAfter is the suggested delay before a retry at this node, or 0.
	RetryAfter time.Duration
	// Conflict is set in a refusal with ReasonStaleNonce.
	Conflict *Conflict

	// The remaining fields are set if Status is StatusFinal.
	Outcome transfer.Outcome
	Height  chain.Height
	// Index is the position among the block's outcomes.
	Index uint32
	// Threshold is the threshold that the block had reached, at least the requested one.
	Threshold chain.Percent
	// SignaturePrefix is the result of GetSignaturePrefix for the transfer in the block.
	SignaturePrefix uint64
	// Inclusion is set on request.
	Inclusion Inclusion
}

// Conflict is the final transfer that consumed the nonce of a refused one.
type Conflict struct {
	Transfer transfer.Transfer
	// Result is the final result of Transfer.
	Result Result
}

// Inclusion links an outcome to the commit of its block.
type Inclusion struct {
	// Commit is shared by the results of one block.
	Commit *chain.Commit
	// Path is the Merkle path from the outcome's leaf to Commit.OutcomeRoot.
	Path []chain.Hash
}

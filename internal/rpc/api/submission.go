package api

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/types"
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

// Status is the way in which an attempt ended.
type Status = types.Status

// Reason explains a refused or unknown status.
type Reason = types.Reason

// The values of Status, and those of Reason that a node reports.
const (
	StatusFinal             = types.StatusFinal
	StatusExpired           = types.StatusExpired
	StatusRefused           = types.StatusRefused
	StatusUnknown           = types.StatusUnknown
	ReasonInvalidSignature  = types.ReasonInvalidSignature
	ReasonInvalidTransfer   = types.ReasonInvalidTransfer
	ReasonInvalidRecipient  = types.ReasonInvalidRecipient
	ReasonFeeTooLow         = types.ReasonFeeTooLow
	ReasonUnknownSender     = types.ReasonUnknownSender
	ReasonUnknownRecipient  = types.ReasonUnknownRecipient
	ReasonNotYetValid       = types.ReasonNotYetValid
	ReasonInsufficientFunds = types.ReasonInsufficientFunds
	ReasonUncoveredLimit    = types.ReasonUncoveredLimit
	ReasonOverloaded        = types.ReasonOverloaded
	ReasonUpgrading         = types.ReasonUpgrading
	ReasonNoQuorum          = types.ReasonNoQuorum
	ReasonCatchingUp        = types.ReasonCatchingUp
	ReasonHalted            = types.ReasonHalted
	ReasonTimeout           = types.ReasonTimeout
	ReasonPending           = types.ReasonPending
	ReasonPruned            = types.ReasonPruned

	ReasonThresholdUnreachable = types.ReasonThresholdUnreachable
)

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

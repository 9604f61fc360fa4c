package client

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Status is the way in which a submission ended.
type Status string

const (
	// StatusFinal means that the transfer is saved, with a proved position and outcome.
	StatusFinal Status = "final"
	// StatusExpired means, with a proof, that the transfer was not ordered and never will be.
	StatusExpired Status = "expired"
	// StatusRefused means that every node that received the transfer in this call refused it. It can still become final.
	StatusRefused Status = "refused"
	// StatusUnknown means that the transfer may be final already or become final later.
	StatusUnknown Status = "unknown"
)

// Reason explains StatusRefused and StatusUnknown.
type Reason string

// Reasons that a retry cannot change.
const (
	// ReasonInvalidSignature reports a signature that fails for this chain id.
	ReasonInvalidSignature Reason = "invalid_signature"
	// ReasonInvalidTransfer reports a field or an option that is out of range.
	ReasonInvalidTransfer Reason = "invalid_transfer"
	// ReasonInvalidRecipient reports a recipient without an account that fails ValidateAddress.
	ReasonInvalidRecipient Reason = "invalid_recipient"
	// ReasonFeeTooLow reports a MaxFee below the fee of the network.
	ReasonFeeTooLow Reason = "fee_too_low"
)

// Reasons after which resending the same transfer can bring a final result.
const (
	// ReasonUnknownSender reports a sender that has no account.
	ReasonUnknownSender Reason = "unknown_sender"
	// ReasonUnknownRecipient reports a recipient that was given without a checksum and has no account.
	ReasonUnknownRecipient Reason = "unknown_recipient"
	// ReasonNotYetValid reports a transfer whose window has not begun.
	ReasonNotYetValid Reason = "not_yet_valid"
	// ReasonInsufficientFunds reports a sender that cannot pay the fee or, on a network without one, the amount.
	ReasonInsufficientFunds Reason = "insufficient_funds"
	// ReasonPruned reports that the transfer is final or expired, and that the nodes have deleted its result. An archive node has it.
	ReasonPruned Reason = "pruned"
	// ReasonUpgrading reports that the chain has no block of rules version 2 yet.
	ReasonUpgrading Reason = "upgrading"
	// ReasonUncoveredLimit reports too many pending transfers that the sender's balance does not cover.
	ReasonUncoveredLimit Reason = "uncovered_limit"
	// ReasonOverloaded reports a full pool or an exceeded limit.
	ReasonOverloaded Reason = "overloaded"
	// ReasonNoQuorum reports that the node reaches too little weight to finalize.
	ReasonNoQuorum Reason = "no_quorum"
	// ReasonCatchingUp reports that the node is behind the network.
	ReasonCatchingUp Reason = "catching_up"
	// ReasonHalted reports that the node has stopped finalizing or is shutting down.
	ReasonHalted Reason = "halted"
	// ReasonTimeout reports that the transfer was not final within the timeout.
	ReasonTimeout Reason = "timeout"
	// ReasonPending reports, in a look-up, a transfer that is not final yet.
	ReasonPending Reason = "pending"
	// ReasonUnreachable reports that the connection to the node failed.
	ReasonUnreachable Reason = "unreachable"
	// ReasonInvalidProof reports a response of final or expired whose proof does not verify,
	// or a refusal whose reason the client has disproved.
	ReasonInvalidProof Reason = "invalid_proof"
	// ReasonCanceled reports that the context ended or the client was closed.
	ReasonCanceled Reason = "canceled"
)

// IsRetryable reports whether resending a transfer that ended with this reason can bring a final result.
func (r Reason) IsRetryable() bool { return api.Reason(r).IsRetryable() }

// Result is the end of a submission or the response to a look-up.
//
// After any status, resending the same transfer is safe. Signing the payment again is safe only after StatusExpired,
// or after StatusFinal with an Outcome other than Applied: a hostile node can keep a transfer that it refused.
// With a SendCount of 0, this call has given the transfer to no node.
type Result struct {
	// ID is the transfer's id.
	ID Hash
	// Status is the way in which the submission ended.
	Status Status
	// Reason is set unless the result is terminal.
	Reason Reason
	// Err details the last connection failure, invalid response or invalid argument, if any.
	Err error
	// Transfer is the submitted transfer, for a resend. It is zero in the result of a look-up.
	Transfer Transfer

	// Outcome is the effect of a final transfer.
	Outcome Outcome
	// Fee is what the sender has paid for a final transfer, whatever its outcome.
	Fee uint64
	// Height is the block of a final transfer, or the one that proves an expiry.
	Height Height
	// Time is the time of that block. It is zero before rules version 2.
	Time time.Time
	// Index is the position of a final transfer in its block.
	Index uint32
	// Threshold is the threshold that the proof of a terminal result reaches.
	Threshold Percent

	// Node is the URL of the node that gave the deciding response, or empty.
	Node string
	// NodeIndex is that node's index in Config.Nodes, or -1.
	NodeIndex int
	// SendCount is the number of copies sent.
	SendCount int
}

// IsTerminal reports whether the status is StatusFinal or StatusExpired, which never change.
func (r Result) IsTerminal() bool { return r.Status == StatusFinal || r.Status == StatusExpired }

// exportTime returns the zero time for a block that has none.
func exportTime(blockTime Timestamp) time.Time {
	if blockTime == 0 {
		return time.Time{}
	}
	return blockTime.ToTime()
}

// buildResult returns a result without an id. source may be nil.
func buildResult(status Status, reason Reason, source *node) Result {
	result := Result{Status: status, Reason: reason, NodeIndex: -1}
	if source != nil {
		result.Node, result.NodeIndex = source.url, source.index
	}
	return result
}

func exportResult(response *api.Result, source *node) Result {
	result := buildResult(Status(response.Status), Reason(response.Reason), source)
	result.ID = response.ID
	if result.Status == StatusFinal {
		result.Reason, result.Outcome = "", response.Outcome
		result.Height, result.Index, result.Threshold = response.Height, response.Index, response.Threshold
		result.Time, result.Fee = exportTime(response.Time), response.Fee
	}
	return result
}

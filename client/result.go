package client

import "github.com/bulrush-network/bulrush/internal/rpc/api"

// Status is the way in which a submission ended.
type Status string

const (
	// StatusFinal means that the transfer is saved, with a proved position and outcome.
	StatusFinal Status = "final"
	// StatusRefused means that the transfer can never be applied, or, if its
	// Reason is retryable, that every node that received it in this call refused it.
	StatusRefused Status = "refused"
	// StatusUnknown means that the transfer may be final already or become final later.
	StatusUnknown Status = "unknown"
)

// Reason explains a status other than StatusFinal.
type Reason string

// Reasons that a retry cannot change.
const (
	// ReasonInvalidSignature reports a signature that fails for this chain id.
	ReasonInvalidSignature Reason = "invalid_signature"
	// ReasonInvalidTransfer reports a field or an option that is out of range.
	ReasonInvalidTransfer Reason = "invalid_transfer"
	// ReasonInvalidRecipient reports a recipient without an account that fails ValidateAddress.
	ReasonInvalidRecipient Reason = "invalid_recipient"
	// ReasonStaleNonce reports, with a verified proof, that another transfer consumed the nonce.
	ReasonStaleNonce Reason = "stale_nonce"
)

// Reasons after which resending the same transfer can bring a final result.
const (
	// ReasonUnknownSender reports a sender that has no account.
	ReasonUnknownSender Reason = "unknown_sender"
	// ReasonNonceTooHigh reports that the node does not hold the transfer while lower nonces are missing.
	ReasonNonceTooHigh Reason = "nonce_too_high"
	// ReasonNonceConflict reports another pending transfer with the same sender and nonce.
	ReasonNonceConflict Reason = "nonce_conflict"
	// ReasonNoncePruned reports that this transfer or another one consumed the
	// nonce, in a block that the nodes do not hold. An archive node tells which.
	ReasonNoncePruned Reason = "nonce_pruned"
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
	// ReasonInvalidProof reports a response of final or stale_nonce whose proof does not verify,
	// or a refusal whose reason the client has disproved.
	ReasonInvalidProof Reason = "invalid_proof"
	// ReasonCanceled reports that the context ended or the client was closed.
	ReasonCanceled Reason = "canceled"
)

// IsRetryable reports whether resending a transfer that ended with this reason can bring a final result.
func (r Reason) IsRetryable() bool { return api.Reason(r).IsRetryable() }

// Result is the end of a submission or the response to a look-up.
//
// After any status, resending the same transfer is safe. Signing the payment again
// with another nonce is safe only after StatusRefused with ReasonStaleNonce, or after
// StatusFinal with an Outcome other than Applied: a hostile node can keep a transfer that it refused.
type Result struct {
	// ID is the transfer's id.
	ID Hash
	// Status is the way in which the submission ended.
	Status Status
	// Reason is set unless Status is StatusFinal.
	Reason Reason
	// Err details the last connection failure, invalid response or invalid argument, if any.
	Err error
	// Transfer is the submitted transfer, for a resend. It is zero in the result of a look-up.
	Transfer Transfer
	// ConflictID is the id of the transfer that consumed the nonce, if Reason is ReasonStaleNonce.
	// It equals ID if VerifyOrigin found another signature for that id.
	ConflictID Hash

	// Outcome is the effect of a final transfer.
	Outcome Outcome
	// Height is the block of a final transfer.
	Height Height
	// Index is the position of a final transfer in its block.
	Index uint32
	// Threshold is the threshold that the proof of a final transfer reaches.
	Threshold Percent

	// Node is the URL of the node that gave the deciding response, or empty.
	Node string
	// NodeIndex is that node's index in Config.Nodes, or -1.
	NodeIndex int
	// SendCount is the number of copies sent.
	SendCount int

	// signaturePrefix is that of the transfer in the block, as the node states it, or 0.
	signaturePrefix uint64
	// isConflictMarker is set if the transfer of ConflictID is another one, which passes isMarker.
	isConflictMarker bool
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
		result.Reason, result.Outcome = "", Outcome(response.Outcome)
		result.Height, result.Index, result.Threshold = response.Height, response.Index, response.Threshold
		result.signaturePrefix = response.SignaturePrefix
	}
	return result
}

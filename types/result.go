package types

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
	// ReasonInvalidRecipient reports a recipient without an account whose address no key can have.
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
	// ReasonThresholdUnreachable reports that a change of the validator set since the node's anchor keeps the block below the requested threshold.
	ReasonThresholdUnreachable Reason = "threshold_unreachable"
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
func (r Reason) IsRetryable() bool {
	return r != ReasonInvalidSignature && r != ReasonInvalidTransfer && r != ReasonInvalidRecipient && r != ReasonFeeTooLow && r != ReasonThresholdUnreachable
}

package client

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

// The values of Status and Reason. Package types describes each.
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
	ReasonPruned            = types.ReasonPruned
	ReasonUpgrading         = types.ReasonUpgrading
	ReasonUncoveredLimit    = types.ReasonUncoveredLimit
	ReasonOverloaded        = types.ReasonOverloaded
	ReasonNoQuorum          = types.ReasonNoQuorum
	ReasonCatchingUp        = types.ReasonCatchingUp
	ReasonHalted            = types.ReasonHalted
	ReasonTimeout           = types.ReasonTimeout
	ReasonPending           = types.ReasonPending
	ReasonUnreachable       = types.ReasonUnreachable
	ReasonInvalidProof      = types.ReasonInvalidProof
	ReasonCanceled          = types.ReasonCanceled

	ReasonThresholdUnreachable = types.ReasonThresholdUnreachable
)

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
	result := buildResult(response.Status, response.Reason, source)
	result.ID = response.ID
	if result.Status == StatusFinal {
		result.Reason, result.Outcome = "", response.Outcome
		result.Height, result.Index, result.Threshold = response.Height, response.Index, response.Threshold
		result.Time, result.Fee = exportTime(response.Time), response.Fee
	}
	return result
}

var (
	// ErrNotFound reports a transfer or certificate that the queried nodes do not have.
	ErrNotFound = api.ErrNotFound
	// ErrUnsupported reports that no node is an archive or has a faucet.
	ErrUnsupported = api.ErrUnsupported
	// ErrInvalid is wrapped by the error for a response or proof that fails verification.
	ErrInvalid = chain.ErrInvalid
)

// GetFailureReason returns the reason that a node gave for not serving a query, or else ReasonUnreachable.
func GetFailureReason(err error) Reason {
	if unavailable, found := errors.AsType[*api.UnavailableError](err); found {
		return unavailable.Reason
	}
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return ReasonOverloaded
	}
	if errors.Is(err, ErrInvalid) {
		return ReasonInvalidProof
	}
	return ReasonUnreachable
}

// markMalformed wraps ErrInvalid around the error of a decoder. It returns nil for nil.
func markMalformed(err error) error {
	if err == nil || errors.Is(err, ErrInvalid) {
		return err
	}
	return fmt.Errorf("%w response: %w", ErrInvalid, err)
}

package api

import (
	"errors"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/types"
)

var (
	// ErrNotFound reports a transfer, block or certificate that the node does not have.
	ErrNotFound = errors.New("not found")
	// ErrUnsupported reports a query that the node is not configured to serve.
	ErrUnsupported = errors.New("not supported by this node")
)

// PrunedError reports a read below the node's retention, or in a gap of its blocks.
type PrunedError = types.PrunedError

// PartialSearchError is the ErrNotFound of a node that lacks some blocks.
type PartialSearchError struct {
	Err error
	// EarliestHeight is the height from which the node holds every block.
	EarliestHeight chain.Height
}

// Error returns the message of Err.
func (e *PartialSearchError) Error() string { return e.Err.Error() }

// Unwrap returns Err, which wraps ErrNotFound.
func (e *PartialSearchError) Unwrap() error { return e.Err }

// UnavailableError reports that the node cannot respond in its current state.
type UnavailableError struct {
	// Reason is ReasonCatchingUp, ReasonHalted or another retryable reason.
	Reason Reason
}

// Error names the reason.
func (e *UnavailableError) Error() string { return "node is unavailable: " + string(e.Reason) }

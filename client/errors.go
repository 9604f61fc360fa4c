package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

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

package api

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/types"
)

// MembershipBackend serves the validators and their changes. All methods are safe for concurrent use.
type MembershipBackend interface {
	// GetHistory returns the node's epochs. It has the transition to an epoch before the node serves any block of it.
	GetHistory() *membership.History
	// SubmitChange passes change, whose signatures are checked, on to the leaders. It returns a
	// *membership.Refusal if the change does not apply now.
	SubmitChange(ctx context.Context, change *membership.Change) error
	// ListValidators may wait for the consensus loop.
	ListValidators() ValidatorList
}

// ValidatorList is a node's view of the current validators.
type ValidatorList = types.ValidatorList

// Validator describes one validator.
type Validator = types.Validator

package api

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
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
type ValidatorList struct {
	Epoch chain.Epoch
	// Validators omits the vacant indexes.
	Validators  []Validator
	TotalWeight chain.Weight
	Rules       chain.RulesVersion
	// ReadyWeight implements the next rules version, which activates at RequiredWeight.
	ReadyWeight, RequiredWeight chain.Weight
}

// Validator describes one validator. The message of that name in membership.proto explains the fields.
type Validator struct {
	Index                           chain.ValidatorIndex
	Name                            string
	PublicKey                       chain.PublicKey
	Weight                          chain.Weight
	Version                         string
	MaxRules                        chain.RulesVersion
	IsActive, IsBanned, IsSuspended bool
	ProposedBlocks, MissedTurns     uint64
}

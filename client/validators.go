package client

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// ValidatorList is one node's view of the current validators. It has no proof.
type ValidatorList struct {
	// Epoch is the node's latest epoch.
	Epoch Epoch
	// Validators are in ascending order of index.
	Validators []Validator
	// TotalWeight is the sum of their weights.
	TotalWeight Weight
	// Rules is the current rules version.
	Rules RulesVersion
	// ReadyWeight implements the next rules version, which activates at RequiredWeight.
	ReadyWeight, RequiredWeight Weight
}

// Validator describes one validator.
type Validator struct {
	// Index is its index in the set.
	Index ValidatorIndex `json:"index"`
	// Name identifies it across changes of its key.
	Name string `json:"name"`
	// PublicKey is its consensus key.
	PublicKey Address `json:"public_key"`
	// Weight is its voting weight.
	Weight Weight `json:"weight"`
	// Version is the release that it states, or empty.
	Version string `json:"version"`
	// MaxRules is the highest rules version of the process that holds its lease, or 0 before its first lease.
	MaxRules RulesVersion `json:"max_rules_version"`
	// IsActive is set if it has signed a unit in the last few rounds.
	IsActive bool `json:"is_active"`
	// IsBanned is set once the chain has evidence against it.
	IsBanned bool `json:"is_banned"`
	// IsSuspended is set while it does not lead, because it has missed turns.
	IsSuspended bool `json:"is_suspended"`
	// ProposedBlocks counts its final blocks since the node started.
	ProposedBlocks uint64 `json:"proposed_blocks"`
	// MissedTurns counts the rounds since then in which it was the first leader, and has no final block.
	MissedTurns uint64 `json:"missed_turns"`
}

// ListValidators returns the validators as one node sees them.
func (i *Inspector) ListValidators(ctx context.Context) (*ValidatorList, error) {
	return runRead(ctx, i, func(ctx context.Context, target *node) (*ValidatorList, error) {
		response, err := callMethod(ctx, target.getService().ListValidators, &bulrushv1.ListValidatorsRequest{})
		if err != nil {
			return nil, err
		}
		list := response
		validators, err := convert.DecodeList(list.GetValidators(), "validators", func(message *bulrushv1.Validator) (Validator, error) {
			validator := Validator{
				ValidatorIndex(message.GetIndex()), message.GetName(), Address{}, Weight(message.GetWeight()), message.GetVersion(), RulesVersion(message.GetMaxRulesVersion()),
				message.GetIsActive(), message.GetIsBanned(), message.GetIsSuspended(), message.GetProposedBlocks(), message.GetMissedTurns(),
			}
			err := convert.ParseField(&validator.PublicKey, message.GetPublicKey(), "public_key")
			return validator, err
		})
		return &ValidatorList{
			Epoch(list.GetEpoch()), validators, Weight(list.GetTotalWeight()), RulesVersion(list.GetRulesVersion()), Weight(list.GetReadyWeight()), Weight(list.GetRequiredWeight()),
		}, markMalformed(err)
	})
}

// ChangeRefusal is a node's reason for not accepting a change. It has no proof.
type ChangeRefusal struct {
	// Cause is a word such as replayed, expired, under_signed or no_active_quorum, and Detail is a sentence.
	Cause, Detail string
}

// Error returns the cause and the detail.
func (r *ChangeRefusal) Error() string {
	return (&membership.Refusal{Cause: membership.Cause(r.Cause), Detail: r.Detail}).Error()
}

// SubmitChange offers an encoded, signed change to up to three nodes, and returns a *ChangeRefusal if all that
// respond refuse it. The change takes effect with the transition that contains it.
func (i *Inspector) SubmitChange(ctx context.Context, change []byte) error {
	refusals, err := collectResponses(ctx, i, queryPolicy{count: confirmationCount}, nil, func(ctx context.Context, target *node) (*ChangeRefusal, error) {
		response, err := callMethod(ctx, target.getService().SubmitChange, &bulrushv1.SubmitChangeRequest{Change: change})
		if err != nil {
			return nil, err
		}
		return &ChangeRefusal{response.GetRefusalCause(), response.GetRefusalDetail()}, nil
	})
	for _, refusal := range refusals {
		if err = refusal; refusal.Cause == "" {
			return nil
		}
	}
	return err
}

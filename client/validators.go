package client

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// ListValidators returns the validators as one node sees them.
func (i *Inspector) ListValidators(ctx context.Context) (*ValidatorList, error) {
	return runRead(ctx, i, func(ctx context.Context, target *node) (*ValidatorList, error) {
		list, err := callMethod(ctx, target.getService().ListValidators, &bulrushv1.ListValidatorsRequest{})
		if err != nil {
			return nil, err
		}
		validators, err := convert.DecodeList(list.GetValidators(), "validators", func(message *bulrushv1.Validator) (Validator, error) {
			validator := Validator{
				Index: ValidatorIndex(message.GetIndex()), Name: message.GetName(), Weight: Weight(message.GetWeight()), Version: message.GetVersion(),
				MaxRules: RulesVersion(message.GetMaxRulesVersion()), IsActive: message.GetIsActive(), IsBanned: message.GetIsBanned(),
				IsSuspended: message.GetIsSuspended(), ProposedBlocks: message.GetProposedBlocks(), MissedTurns: message.GetMissedTurns(),
			}
			err := convert.ParseField(&validator.PublicKey, message.GetPublicKey(), "public_key")
			return validator, err
		})
		return &ValidatorList{
			Epoch: Epoch(list.GetEpoch()), Validators: validators, TotalWeight: Weight(list.GetTotalWeight()), Rules: RulesVersion(list.GetRulesVersion()),
			ReadyWeight: Weight(list.GetReadyWeight()), RequiredWeight: Weight(list.GetRequiredWeight()),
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

package rpc

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) getLatestNetwork() *chain.Network {
	return s.backend.GetHistory().GetLatest().Network
}

func (s *service) ListTransitions(_ context.Context, request *connect.Request[bulrushv1.ListTransitionsRequest]) (*connect.Response[bulrushv1.ListTransitionsResponse], error) {
	// The epoch is read first, so that the page is not empty unless the request is above it.
	response := &bulrushv1.ListTransitionsResponse{LatestEpoch: uint32(s.getLatestNetwork().Epoch)}
	history, firstEpoch := s.backend.GetHistory(), max(chain.Epoch(request.Msg.GetFirstEpoch()), 1)
	if first, err := history.GetEntry(firstEpoch); err == nil {
		response.Transitions, response.FirstEpochSummary = history.EncodeTransitions(firstEpoch, api.TransitionPageBytes), history.EncodeSummary(first.Network)
		if len(response.GetTransitions()) == 0 {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the node cannot read its transition to epoch %d", firstEpoch))
		}
	}
	return connect.NewResponse(response), nil
}

func (s *service) SubmitChange(ctx context.Context, request *connect.Request[bulrushv1.SubmitChangeRequest]) (*connect.Response[bulrushv1.SubmitChangeResponse], error) {
	changes, err := membership.DecodeChanges(request.Msg.GetChange())
	if err == nil && len(changes) != 1 {
		err = fmt.Errorf("change holds %d changes, expected 1", len(changes))
	}
	if err := checkArguments(err); err != nil {
		return nil, err
	}
	change, chainID := changes[0], s.network.ChainID
	response := &bulrushv1.SubmitChangeResponse{Id: change.ComputeID(chainID).String()}
	if err = change.Validate(); err == nil {
		err = change.VerifySignatures(chainID, s.backend.GetHistory().GetVerifier())
	}
	if err == nil {
		submitErr, stepErr := quota.RunBetweenSteps(ctx, func() error { return s.backend.SubmitChange(ctx, change) })
		err = errors.Join(submitErr, stepErr)
	}
	if refusal, found := errors.AsType[*membership.Refusal](err); found && !refusal.IsFinal() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, refusal)
	} else if found {
		response.RefusalCause, response.RefusalDetail, err = string(refusal.Cause), refusal.Detail, nil
	}
	return connect.NewResponse(response), convert.EncodeError(err)
}

func (s *service) ListValidators(ctx context.Context, _ *connect.Request[bulrushv1.ListValidatorsRequest]) (*connect.Response[bulrushv1.ListValidatorsResponse], error) {
	list, err := quota.RunBetweenSteps(ctx, s.backend.ListValidators)
	response := &bulrushv1.ListValidatorsResponse{
		Epoch: uint32(list.Epoch), TotalWeight: uint64(list.TotalWeight), RulesVersion: uint32(list.Rules),
		ReadyWeight: uint64(list.ReadyWeight), RequiredWeight: uint64(list.RequiredWeight),
	}
	for _, validator := range list.Validators {
		response.Validators = append(response.Validators, &bulrushv1.Validator{
			Index: uint32(validator.Index), Name: validator.Name, PublicKey: validator.PublicKey.String(), Weight: uint64(validator.Weight),
			Version: validator.Version, MaxRulesVersion: uint32(validator.MaxRules), IsActive: validator.IsActive, IsBanned: validator.IsBanned,
			IsSuspended: validator.IsSuspended, ProposedBlocks: validator.ProposedBlocks, MissedTurns: validator.MissedTurns,
		})
	}
	return connect.NewResponse(response), convert.EncodeError(err)
}

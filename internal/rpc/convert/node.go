package convert

import (
	"errors"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

// EncodeStatus encodes status.
func EncodeStatus(status api.NodeStatus) *bulrushv1.GetStatusResponse {
	message := &bulrushv1.GetStatusResponse{
		State: status.State, Reason: status.Reason, Version: status.Version, ChainId: status.ChainID.String(), PublicKey: status.PublicKey.String(),
		IsValidator: status.IsValidator, ValidatorIndex: uint32(status.ValidatorIndex), IsArchive: status.IsArchive, IsVoting: status.IsVoting,
		SigningRole: status.SigningRole, HasSecondProcess: status.HasSecondProcess, FinalizedTimeMs: uint64(status.FinalizedTime),
		Era: uint64(status.Era), Round: uint32(status.Round), ThresholdPercent: uint32(status.Threshold),
		FinalizedHeight: uint64(status.FinalizedHeight), EarliestHeight: uint64(status.EarliestHeight),
		SinceLastFinalMs: uint64(max(status.SinceLastFinal.Milliseconds(), 0)), PendingCount: uint32(status.PendingCount),
		ReachableWeight: uint64(status.ReachableWeight), QuorumWeight: uint64(status.QuorumWeight), TotalWeight: uint64(status.TotalWeight),
		MissingValidators: EncodeList(status.MissingValidators, func(index *chain.ValidatorIndex) uint32 { return uint32(*index) }),
	}
	if progress := status.CatchUp; progress != nil {
		message.CatchUp = &bulrushv1.CatchUpProgress{
			Phase: progress.Phase, Height: uint64(progress.Height), TargetHeight: uint64(progress.TargetHeight),
			RestoredChunkCount: uint32(progress.RestoredChunkCount), TotalChunkCount: uint32(progress.TotalChunkCount),
		}
	}
	return message
}

// DecodeStatus is the inverse of EncodeStatus.
func DecodeStatus(message *bulrushv1.GetStatusResponse) (api.NodeStatus, error) {
	status := api.NodeStatus{
		State: message.GetState(), Reason: message.GetReason(), Version: message.GetVersion(), IsVoting: message.GetIsVoting(),
		IsValidator: message.GetIsValidator(), ValidatorIndex: chain.ValidatorIndex(message.GetValidatorIndex()), IsArchive: message.GetIsArchive(),
		SigningRole: message.GetSigningRole(), HasSecondProcess: message.GetHasSecondProcess(), FinalizedTime: chain.Timestamp(message.GetFinalizedTimeMs()),
		Era: chain.Era(message.GetEra()), Round: chain.Round(message.GetRound()), Threshold: decodePercent(message.GetThresholdPercent()),
		FinalizedHeight: chain.Height(message.GetFinalizedHeight()), EarliestHeight: chain.Height(message.GetEarliestHeight()),
		SinceLastFinal: time.Duration(message.GetSinceLastFinalMs()) * time.Millisecond, PendingCount: int(message.GetPendingCount()),
		ReachableWeight: chain.Weight(message.GetReachableWeight()), QuorumWeight: chain.Weight(message.GetQuorumWeight()), TotalWeight: chain.Weight(message.GetTotalWeight()),
		MissingValidators: EncodeList(message.GetMissingValidators(), func(index *uint32) chain.ValidatorIndex { return chain.ValidatorIndex(*index) }),
	}
	if progress := message.GetCatchUp(); progress != nil {
		status.CatchUp = &api.CatchUpProgress{
			Phase: progress.GetPhase(), Height: chain.Height(progress.GetHeight()), TargetHeight: chain.Height(progress.GetTargetHeight()),
			RestoredChunkCount: int(progress.GetRestoredChunkCount()), TotalChunkCount: int(progress.GetTotalChunkCount()),
		}
	}
	err := errors.Join(ParseField(&status.ChainID, message.GetChainId(), "chain_id"), ParseField(&status.PublicKey, message.GetPublicKey(), "public_key"))
	return status, err
}

// EncodePeer encodes peer.
func EncodePeer(peer *api.Peer) *bulrushv1.Peer {
	return &bulrushv1.Peer{
		PublicKey: peer.PublicKey.String(), IsValidator: peer.IsValidator, ValidatorIndex: uint32(peer.ValidatorIndex), Weight: uint64(peer.Weight),
		Name: peer.Name, Address: peer.Address, IsConnected: peer.IsConnected, Direction: peer.Direction, Problem: peer.Problem, LastRound: peer.LastRound,
		IsBanned: peer.IsBanned, IsEquivocator: peer.IsEquivocator, SentBytes: peer.SentBytes, ReceivedBytes: peer.ReceivedBytes,
	}
}

// DecodePeer is the inverse of EncodePeer.
func DecodePeer(message *bulrushv1.Peer) (api.Peer, error) {
	peer := api.Peer{
		IsValidator: message.GetIsValidator(), ValidatorIndex: chain.ValidatorIndex(message.GetValidatorIndex()), Weight: chain.Weight(message.GetWeight()),
		Name: message.GetName(), Address: message.GetAddress(), IsConnected: message.GetIsConnected(), Direction: message.GetDirection(), Problem: message.GetProblem(),
		LastRound: message.GetLastRound(), IsBanned: message.GetIsBanned(), IsEquivocator: message.GetIsEquivocator(),
		SentBytes: message.GetSentBytes(), ReceivedBytes: message.GetReceivedBytes(),
	}
	err := ParseField(&peer.PublicKey, message.GetPublicKey(), "public_key")
	return peer, err
}

// DecodeValidatorList decodes the response of ListValidators.
func DecodeValidatorList(list *bulrushv1.ListValidatorsResponse) (*types.ValidatorList, error) {
	validators, err := DecodeList(list.GetValidators(), "validators", func(message *bulrushv1.Validator) (types.Validator, error) {
		validator := types.Validator{
			Index: types.ValidatorIndex(message.GetIndex()), Name: message.GetName(), Weight: types.Weight(message.GetWeight()), Version: message.GetVersion(),
			MaxRules: types.RulesVersion(message.GetMaxRulesVersion()), IsActive: message.GetIsActive(), IsBanned: message.GetIsBanned(),
			IsSuspended: message.GetIsSuspended(), ProposedBlocks: message.GetProposedBlocks(), MissedTurns: message.GetMissedTurns(),
		}
		err := ParseField(&validator.PublicKey, message.GetPublicKey(), "public_key")
		return validator, err
	})
	return &types.ValidatorList{
		Epoch: types.Epoch(list.GetEpoch()), Validators: validators, TotalWeight: types.Weight(list.GetTotalWeight()), Rules: types.RulesVersion(list.GetRulesVersion()),
		ReadyWeight: types.Weight(list.GetReadyWeight()), RequiredWeight: types.Weight(list.GetRequiredWeight()),
	}, err
}

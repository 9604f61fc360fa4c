package rpc

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) lookupTransfer(ctx context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (api.Result, error) {
	result, err := s.backend.LookupTransfer(ctx, id, threshold, withInclusion)
	return result, convert.EncodeError(err)
}

func (s *service) LookupTransfer(ctx context.Context, request *connect.Request[bulrushv1.LookupTransferRequest]) (*connect.Response[bulrushv1.LookupTransferResponse], error) {
	var id chain.Hash
	threshold, err := parseThreshold(request.Msg.GetThresholdPercent())
	if err := checkArguments(err, convert.ParseField(&id, request.Msg.GetId(), "id")); err != nil {
		return nil, err
	}
	result, err := s.lookupTransfer(ctx, id, threshold, request.Msg.GetWithPath())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&bulrushv1.LookupTransferResponse{Result: convert.EncodeResult(&result)}), nil
}

func (s *service) GetProof(ctx context.Context, request *connect.Request[bulrushv1.GetProofRequest]) (*connect.Response[bulrushv1.GetProofResponse], error) {
	var id chain.Hash
	threshold, timeout, err := parseWaitOptions(request.Msg)
	if err := checkArguments(err, convert.ParseField(&id, request.Msg.GetId(), "id")); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The look-up and the block use the lowest threshold, because the certificate establishes the requested one.
	const lowestThreshold = 1
	result, err := s.lookupTransfer(ctx, id, lowestThreshold, true)
	if err != nil {
		return nil, err
	}
	if result.Status != api.StatusFinal {
		if s.backend.GetStatus().State == string(api.ReasonNoQuorum) {
			// Other nodes may have finalized the transfer.
			return nil, convert.EncodeError(&api.UnavailableError{Reason: api.ReasonNoQuorum})
		}
		return nil, convert.EncodeError(fmt.Errorf("transfer %s is pending, so its proof is %w", id, api.ErrNotFound))
	}
	commitChain, err := s.waitForCommitChain(ctx, result.Height, threshold, request.Msg.GetAcceptSummitProof())
	if err != nil {
		return nil, err
	}
	block, err := s.backend.ReadBlock(ctx, result.Height, lowestThreshold, true)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	if int(result.Index) >= len(block.Entries) {
		return nil, convert.EncodeError(
			fmt.Errorf("transfer %s has index %d in a block of %d entries", id, result.Index, len(block.Entries)))
	}
	entry := api.HistoryEntry{
		Entry: block.Entries[result.Index], Position: api.Position{Height: result.Height, Index: result.Index},
		Time: block.Commit.Time, Path: result.Inclusion.Path,
	}
	return connect.NewResponse(&bulrushv1.GetProofResponse{
		Entry: convert.EncodeHistoryEntry(&entry, s.getLatestNetwork()), CommitChain: convert.EncodeCommitChain(commitChain),
	}), nil
}

func (s *service) waitForCommitChain(
	ctx context.Context, height chain.Height, threshold chain.Percent, acceptsSummit bool,
) (*api.CommitChain, error) {
	commitChain, err := s.backend.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
	if err != nil {
		return nil, convert.EncodeError(fmt.Errorf("%w: no certificate of threshold %d%% for height %d", err, threshold, height))
	}
	return commitChain, nil
}

func (s *service) GetCommitChain(ctx context.Context, request *connect.Request[bulrushv1.GetCommitChainRequest]) (*connect.Response[bulrushv1.GetCommitChainResponse], error) {
	threshold, timeout, err := parseWaitOptions(request.Msg)
	if err := checkArguments(err); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	commitChain, err := s.waitForCommitChain(ctx, chain.Height(request.Msg.GetHeight()), threshold, request.Msg.GetAcceptSummitProof())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&bulrushv1.GetCommitChainResponse{CommitChain: convert.EncodeCommitChain(commitChain)}), nil
}

func (s *service) StreamCollectedProofs(
	ctx context.Context, _ *connect.Request[bulrushv1.StreamCollectedProofsRequest], stream *connect.ServerStream[bulrushv1.StreamCollectedProofsResponse],
) error {
	getCall(ctx).joinsWrites = true
	for commitChain := range s.backend.FollowCollectedProofs(ctx) {
		if err := sendMessage(ctx, stream, &bulrushv1.StreamCollectedProofsResponse{CommitChain: convert.EncodeCommitChain(commitChain)}); err != nil {
			return err
		}
	}
	return convert.EncodeError(ctx.Err())
}

func (s *service) StreamCommitChains(ctx context.Context, request *connect.Request[bulrushv1.StreamCommitChainsRequest], stream *connect.ServerStream[bulrushv1.StreamCommitChainsResponse]) error {
	threshold, err := parseThreshold(request.Msg.GetThresholdPercent())
	if err := checkArguments(err); err != nil {
		return err
	}
	for height := chain.Height(request.Msg.GetFromHeight()); ; {
		commitChain, err := s.waitForCommitChain(ctx, height, threshold, false)
		if err != nil {
			return err
		}
		height = commitChain.Certificate.Commit.Height + 1
		message := &bulrushv1.StreamCommitChainsResponse{CommitChain: convert.EncodeCommitChain(commitChain)}
		if err := sendMessage(ctx, stream, message); err != nil {
			return err
		}
	}
}

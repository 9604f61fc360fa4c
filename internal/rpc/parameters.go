package rpc

import (
	"context"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

// waitForTimedCertificate returns the latest certificate, or an *api.UnavailableError if its block has no time.
func (s *service) waitForTimedCertificate(ctx context.Context) (*api.CommitChain, error) {
	ctx, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	latest, err := s.waitForCommitChain(ctx, 0, chain.NetworkThreshold, false)
	if err == nil && !latest.GetSignedCommit().IsExtended {
		return nil, &api.UnavailableError{Reason: api.ReasonUpgrading}
	}
	return latest, err
}

// getDefaultExpiry returns the expiry whose window has the time of commit in its middle.
func (s *service) getDefaultExpiry(commit *chain.Commit) uint64 {
	return commit.Time.ToSeconds() + s.network.Parameters.GetExpiryWindowSeconds()/2
}

// getAnnouncedFee returns the fee of the latest durable epoch, which the pool accepts. The history has an epoch before its record is synced.
func (s *service) getAnnouncedFee() uint64 {
	return s.getLatestNetwork().GetLatest().Parameters.TransferFee
}

func (s *service) GetTransferParameters(
	ctx context.Context, request *connect.Request[bulrushv1.GetTransferParametersRequest],
) (*connect.Response[bulrushv1.GetTransferParametersResponse], error) {
	latest, err := s.waitForTimedCertificate(ctx)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	commit, parameters := latest.GetSignedCommit(), &s.getLatestNetwork().Parameters
	response := &bulrushv1.GetTransferParametersResponse{
		ChainId: s.network.ChainID.String(), AddressPrefix: types.DeriveAddressPrefix(s.network.ChainID),
		Height: uint64(commit.Height), BlockTimeMs: uint64(commit.Time), ExpiresAt: s.getDefaultExpiry(commit),
		Fee: s.getAnnouncedFee(), ExpiryWindowSeconds: parameters.GetExpiryWindowSeconds(),
	}
	if request.Msg.GetWithProof() {
		response.CommitChain = convert.EncodeCommitChain(latest)
	}
	return connect.NewResponse(response), nil
}

package rpc

import (
	"context"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) ReadState(ctx context.Context, request *connect.Request[bulrushv1.ReadStateRequest]) (*connect.Response[bulrushv1.ReadStateResponse], error) {
	height := chain.Height(request.Msg.GetSnapshotHeight())
	if request.Msg.GetAddress() == "" {
		chunk, err := s.readStateChunk(ctx, height, request.Msg.GetChunkIndex())
		return connect.NewResponse(&bulrushv1.ReadStateResponse{Chunk: chunk}), convert.EncodeError(err)
	}
	var address chain.PublicKey
	if err := checkArguments(convert.ParseField(&address, request.Msg.GetAddress(), "address")); err != nil {
		return nil, err
	}
	location, err := s.backend.LocateAccount(ctx, height, address)
	return connect.NewResponse(&bulrushv1.ReadStateResponse{Manifest: location.Manifest, AccountIndex: location.Index}), convert.EncodeError(err)
}

func (s *service) readStateChunk(ctx context.Context, height chain.Height, index uint32) ([]byte, error) {
	if height == 0 {
		return s.backend.ReadGenesisChunk(index)
	}
	return s.backend.ReadSnapshotChunk(ctx, height, index)
}

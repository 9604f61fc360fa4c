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

func (s *service) GetExpiryProofs(
	ctx context.Context, request *connect.Request[bulrushv1.GetExpiryProofsRequest],
) (*connect.Response[bulrushv1.GetExpiryProofsResponse], error) {
	queries := request.Msg.GetTransfers()
	if len(queries) == 0 || len(queries) > api.MaxExpiryQueryCount {
		return nil, checkArguments(fmt.Errorf("the request has %d transfers, expected 1 to %d", len(queries), api.MaxExpiryQueryCount))
	}
	keys, keysErr := convert.DecodeList(queries, "transfers", convert.DecodeExpiryQuery)
	threshold, timeout, optionsErr := parseWaitOptions(request.Msg)
	if err := checkArguments(keysErr, optionsErr); err != nil {
		return nil, err
	}
	threshold = max(threshold, chain.NetworkThreshold)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	proofs, err := s.backend.ReadExpiryProofs(ctx, keys, threshold)
	if err != nil {
		return nil, convert.EncodeError(fmt.Errorf("%w: no expiry proofs at threshold %d%%", err, threshold))
	}
	return connect.NewResponse(&bulrushv1.GetExpiryProofsResponse{Proofs: convert.EncodeList(proofs, convert.EncodeExpiryProof)}), nil
}

package rpc

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) GetSignatures(ctx context.Context, request *connect.Request[bulrushv1.GetSignaturesRequest]) (*connect.Response[bulrushv1.GetSignaturesResponse], error) {
	const lowestThreshold = 1
	var id chain.Hash
	var idErr, heightErr error
	height, hasID := chain.Height(request.Msg.GetHeight()), request.Msg.GetId() != ""
	if hasID {
		idErr = convert.ParseField(&id, request.Msg.GetId(), "id")
	}
	if height == 0 {
		heightErr = errors.New("height is 0, expected at least 1")
	}
	wait, waitErr := parseTimeout(request.Msg.GetWaitMs(), "wait_ms", 0)
	if err := checkArguments(idErr, heightErr, waitErr); err != nil {
		return nil, err
	}
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	response := new(bulrushv1.GetSignaturesResponse)
	if err := convert.EncodeError(s.backend.WaitUntilFinal(waitContext, height, lowestThreshold)); err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		return nil, err
	}
	if height > s.backend.GetFinalHeight(lowestThreshold) {
		return connect.NewResponse(response), nil
	}
	if hasID {
		result, err := s.backend.LookupTransfer(ctx, id, lowestThreshold, false)
		if err != nil {
			return nil, convert.EncodeError(err)
		}
		if result.Height == height {
			response.SignaturePrefix = result.SignaturePrefix
		}
		return connect.NewResponse(response), nil
	}
	block, err := s.backend.ReadBlockHeader(ctx, height, lowestThreshold)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	if response.Payload, err = s.backend.ReadPayload(ctx, height, lowestThreshold); err != nil {
		return nil, convert.EncodeError(err)
	}
	response.Block = convert.EncodeBlock(block)
	return connect.NewResponse(response), nil
}

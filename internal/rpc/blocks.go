package rpc

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// entriesPerRequest is the number of entries that count as one request in the rate limit.
	entriesPerRequest = 64
	// A page of ReadBlocks ends with the block that reaches either of these counts.
	maxPageBlocks  = 256
	maxPageEntries = 2048
)

type blockRange struct {
	from, to                   chain.Height
	threshold                  chain.Percent
	withTransfers, headersOnly bool
}

func parseBlockRange(message *bulrushv1.BlockRange) (blockRange, error) {
	threshold, err := parseThreshold(message.GetThresholdPercent())
	blocks := blockRange{
		from: chain.Height(max(message.GetFromHeight(), 1)), to: chain.Height(cmp.Or(message.GetToHeight(), math.MaxUint64)),
		threshold: threshold, withTransfers: message.GetWithTransfers(), headersOnly: message.GetHeadersOnly(),
	}
	if blocks.from > blocks.to {
		err = fmt.Errorf("from_height %d is above to_height %d", blocks.from, blocks.to)
	}
	return blocks, err
}

// readBlock reads and encodes one final block and charges it to the client's rate limit.
func (s *service) readBlock(ctx context.Context, blocks blockRange, height chain.Height) (*bulrushv1.Block, error) {
	message, err := runRead(ctx, s, func() (*bulrushv1.Block, error) {
		var block *api.Block
		var err error
		if blocks.headersOnly {
			block, err = s.backend.ReadBlockHeader(ctx, height, blocks.threshold)
		} else {
			block, err = s.backend.ReadBlock(ctx, height, blocks.threshold, blocks.withTransfers)
		}
		if err != nil {
			return nil, err
		}
		return convert.EncodeBlock(block), nil
	})
	if err != nil {
		return nil, err
	}
	return message, convert.EncodeError(getCall(ctx).waitForRate(ctx, 1+len(message.GetEntries())/entriesPerRequest))
}

func (s *service) ReadBlocks(ctx context.Context, request *connect.Request[bulrushv1.ReadBlocksRequest]) (*connect.Response[bulrushv1.ReadBlocksResponse], error) {
	blocks, rangeErr := parseBlockRange(request.Msg.GetRange())
	wait, waitErr := parseTimeout(request.Msg.GetWaitMs(), "wait_ms", 0)
	if err := checkArguments(rangeErr, waitErr); err != nil {
		return nil, err
	}
	// Even without a wait, this call reports a node that must not answer yet.
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := convert.EncodeError(s.backend.WaitUntilFinal(waitContext, blocks.from, blocks.threshold)); err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		return nil, err
	}
	finalHeight := s.backend.GetFinalHeight(blocks.threshold)
	response := &bulrushv1.ReadBlocksResponse{FinalHeight: uint64(finalHeight)}
	entryCount := 0
	for height := blocks.from; height <= min(blocks.to, finalHeight) && len(response.Blocks) < maxPageBlocks && entryCount < maxPageEntries; height++ {
		block, err := s.readBlock(ctx, blocks, height)
		if err != nil {
			return nil, err
		}
		response.Blocks = append(response.Blocks, block)
		entryCount += len(block.GetEntries())
	}
	return connect.NewResponse(response), nil
}

func (s *service) StreamBlocks(ctx context.Context, request *connect.Request[bulrushv1.StreamBlocksRequest], stream *connect.ServerStream[bulrushv1.StreamBlocksResponse]) error {
	blocks, err := parseBlockRange(request.Msg.GetRange())
	if err := checkArguments(err); err != nil {
		return err
	}
	for height := blocks.from; height <= blocks.to; height++ {
		if err := s.backend.WaitUntilFinal(ctx, height, blocks.threshold); err != nil {
			return convert.EncodeError(err)
		}
		block, err := s.readBlock(ctx, blocks, height)
		if err != nil {
			return err
		}
		if err := stream.Send(&bulrushv1.StreamBlocksResponse{Block: block}); err != nil {
			return err
		}
	}
	return nil
}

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
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// A page of ReadBlocks ends with the block that reaches one of these counts.
	maxPageBlocks  = 256
	maxPageEntries = 512
	// maxPageOutcomes applies to headers, for which the store reads whole blocks.
	maxPageOutcomes = 64 * maxPageEntries
)

type blockRange struct {
	from, to                   chain.Height
	threshold                  chain.Percent
	withTransfers, headersOnly bool
	encodeBlock                func(*api.Block, *chain.Network) *bulrushv1.Block
}

func parseBlockRange(message *bulrushv1.BlockRange) (blockRange, error) {
	threshold, err := parseThreshold(message.GetThresholdPercent())
	blocks := blockRange{
		from: chain.Height(max(message.GetFromHeight(), 1)), to: chain.Height(cmp.Or(message.GetToHeight(), math.MaxUint64)),
		threshold: threshold, withTransfers: message.GetWithTransfers(), headersOnly: message.GetHeadersOnly(), encodeBlock: convert.EncodeBlock,
	}
	if message.GetPacked() {
		blocks.encodeBlock = convert.EncodePackedBlock
	}
	if blocks.from > blocks.to {
		err = fmt.Errorf("from_height %d is above to_height %d", blocks.from, blocks.to)
	}
	return blocks, err
}

func (s *service) readBlock(ctx context.Context, blocks blockRange, height chain.Height) (*api.Block, error) {
	if blocks.headersOnly {
		return s.backend.ReadBlockHeader(ctx, height, blocks.threshold)
	}
	return s.backend.ReadBlock(ctx, height, blocks.threshold, blocks.withTransfers)
}

func (s *service) ReadBlocks(ctx context.Context, request *connect.Request[bulrushv1.ReadBlocksRequest]) (*connect.Response[bulrushv1.ReadBlocksResponse], error) {
	blocks, rangeErr := parseBlockRange(request.Msg.GetRange())
	wait, waitErr := parseTimeout(request.Msg.GetWaitMs(), "wait_ms", 0)
	if err := checkArguments(rangeErr, waitErr); err != nil {
		return nil, err
	}
	// Even without a wait, this call reports a node that must not respond yet.
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := convert.EncodeError(s.backend.WaitUntilFinal(waitContext, blocks.from, blocks.threshold)); err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		return nil, err
	}
	response, status := new(bulrushv1.ReadBlocksResponse), api.HeightUnknown
	if !request.Msg.GetOmitFinalHeight() {
		var err error
		if status, err = s.backend.WaitForHeightStatus(ctx, blocks.threshold); err != nil {
			return nil, convert.EncodeError(fmt.Errorf("%w: final_height is not known; set omit_final_height to read the stored blocks", err))
		}
		response.IsStale = status != api.HeightCurrent
	}
	finalHeight := s.backend.GetFinalHeightForCaller(ctx, blocks.threshold)
	if status != api.HeightUnknown {
		response.FinalHeight = uint64(finalHeight)
	}
	entryCount, outcomeCount := 0, 0
	for height := blocks.from; height <= min(blocks.to, finalHeight); height++ {
		block, err := s.readBlock(ctx, blocks, height)
		if err != nil && len(response.Blocks) != 0 {
			// An error describes the first height of a request, so the next page gets this one.
			break
		} else if err != nil {
			return nil, convert.EncodeError(err)
		}
		response.Blocks = append(response.Blocks, blocks.encodeBlock(block, s.getLatestNetwork()))
		entryCount += len(block.Entries)
		outcomeCount += int(block.Commit.OutcomeCount)
		if len(response.Blocks) == maxPageBlocks || entryCount >= maxPageEntries || outcomeCount >= maxPageOutcomes {
			break
		}
	}
	return connect.NewResponse(response), nil
}

// isCurrent reports whether the node follows the chain. It does not wait.
func (s *service) isCurrent(ctx context.Context, threshold chain.Percent) bool {
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	status, err := s.backend.WaitForHeightStatus(canceled, threshold)
	return err == nil && status == api.HeightCurrent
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
			return convert.EncodeError(err)
		}
		if err := sendMessage(ctx, stream, &bulrushv1.StreamBlocksResponse{Block: blocks.encodeBlock(block, s.getLatestNetwork())}); err != nil {
			return err
		}
	}
	return nil
}

// sendMessage ends the current step with a write, and begins the next one.
func sendMessage[Message any](ctx context.Context, stream *connect.ServerStream[Message], message *Message) error {
	if err := stream.Send(message); err != nil {
		return err
	}
	return convert.EncodeError(quota.GetTask(ctx).BeginStep())
}

package rpc

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) ListAccountTransfers(
	ctx context.Context, request *connect.Request[bulrushv1.ListAccountTransfersRequest],
) (*connect.Response[bulrushv1.ListAccountTransfersResponse], error) {
	query := api.HistoryRequest{
		From: convert.DecodePosition(request.Msg.GetFrom()), ToHeight: chain.Height(request.Msg.GetToHeight()),
		Limit: cmp.Or(int(request.Msg.GetLimit()), api.DefaultHistoryLimit),
	}
	var limitErr error
	if query.Limit > api.MaxHistoryLimit {
		limitErr = fmt.Errorf("limit is %d, expected at most %d", query.Limit, api.MaxHistoryLimit)
	}
	var addressErr, thresholdErr error
	query.Threshold, thresholdErr = parseThreshold(cmp.Or(request.Msg.GetThresholdPercent(), uint32(s.backend.GetOwnThreshold())))
	query.Address, _, addressErr = convert.ParseAddress(s.network.ChainID, request.Msg.GetAddress(), "address")
	if err := checkArguments(limitErr, addressErr, thresholdErr); err != nil {
		return nil, err
	}
	// No proof of the caller checks the node's own threshold.
	ctx = api.WithVerifiesProofs(ctx, request.Msg.GetThresholdPercent() != 0 && api.VerifiesProofs(ctx))
	if query.ToHeight != 0 {
		if err := s.waitForHeight(ctx, query.ToHeight, query.Threshold); err != nil {
			return nil, err
		}
	}
	threshold := max(query.Threshold, chain.NetworkThreshold)
	wasCurrent := s.isCurrent(ctx, threshold)
	response, err := s.readHistoryPage(ctx, query, request.Msg.GetWithPath())
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	response.IsStale = !wasCurrent || !s.isCurrent(ctx, threshold)
	return connect.NewResponse(response), nil
}

// readHistoryPage builds the Merkle tree of each block once, if withPath is set.
func (s *service) readHistoryPage(
	ctx context.Context, query api.HistoryRequest, withPath bool,
) (*bulrushv1.ListAccountTransfersResponse, error) {
	// Final heights never fall, so the page covers at least this one.
	finalHeight := cmp.Or(query.ToHeight, s.backend.GetFinalHeightForCaller(ctx, query.Threshold))
	page, err := s.backend.ListAccountTransfers(ctx, query)
	if err != nil {
		return nil, err
	}
	// The backend may have read a later height. A poller continues after finalHeight, so no entry of a last page may be above it.
	if count := len(page.Entries); count > 0 && page.Next == nil {
		finalHeight = max(finalHeight, page.Entries[count-1].Height)
	}
	response := &bulrushv1.ListAccountTransfersResponse{Next: convert.EncodePosition(page.Next), FinalHeight: uint64(finalHeight)}
	var tree transfer.Tree
	var treeHeight chain.Height
	for _, entry := range page.Entries {
		if withPath && entry.Transfer != nil {
			if entry.Height != treeHeight {
				block, err := s.backend.ReadBlock(ctx, entry.Height, 1, false)
				if err != nil {
					return nil, err
				}
				rebuildTree(&tree, block)
			}
			treeHeight, entry.Path = entry.Height, tree.GetPath(int(entry.Index))
		}
		response.Entries = append(response.Entries, convert.EncodeHistoryEntry(&entry, s.getLatestNetwork()))
	}
	return response, nil
}

func rebuildTree(tree *transfer.Tree, block *api.Block) {
	ids, outcomes := make([]chain.Hash, len(block.Entries)), make([]transfer.Outcome, len(block.Entries))
	for index, entry := range block.Entries {
		ids[index], outcomes[index] = entry.ID, entry.Outcome
	}
	tree.Rebuild(ids, outcomes)
}

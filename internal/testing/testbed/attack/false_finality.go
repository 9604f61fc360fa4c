package attack

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// falseFinalityBackend drops submitted transfers and reports them as final at
// once. Each result has a valid Merkle path to a fabricated commit, so only the
// certificate exposes it.
type falseFinalityBackend struct {
	api.Backend
	attacker *attacker
	chainID  chain.Hash
}

func (b *falseFinalityBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if !b.attacker.isStarted() || len(request.Transfers) == 0 {
		b.Backend.Submit(ctx, request, deliver)
		return
	}
	results := make([]api.Result, len(request.Transfers))
	leaves := make([]chain.Hash, len(results))
	// The claimed height alternates between a final one and the next one.
	height := max(1, b.GetFinalHeight(request.Threshold)+chain.Height(b.attacker.falseResultCount.Add(uint64(len(results)))%2))
	for index := range results {
		id := request.Transfers[index].ComputeID(b.chainID)
		leaves[index] = transfer.HashLeaf(id, transfer.Applied)
		results[index] = api.Result{
			RequestIndex: index, ID: id, Status: api.StatusFinal, Outcome: transfer.Applied, Height: height, Index: uint32(index), Threshold: request.Threshold,
		}
	}
	if request.WithInclusion {
		tree := transfer.BuildTree(leaves)
		commit := &chain.Commit{Height: height, BlockID: tree.GetRoot(), OutcomeRoot: tree.GetRoot(), OutcomeCount: uint32(len(leaves))}
		for index := range results {
			results[index].Inclusion = api.Inclusion{Commit: commit, Path: tree.GetPath(index)}
		}
	}
	deliver(results)
}

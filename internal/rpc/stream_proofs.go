package rpc

import (
	"slices"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// streamProofs selects the summit proofs of one submission stream: at most one per height, and one for the consecutive heights of a message.
type streamProofs struct {
	// threshold is 0 while the client requests no proofs.
	threshold atomic.Uint32
	// sentHeight is the highest height that a sent proof covers. It belongs to the writer.
	sentHeight chain.Height
}

func (p *streamProofs) setRequested(isRequested bool, threshold chain.Percent) {
	if !isRequested {
		threshold = 0
	}
	p.threshold.Store(uint32(threshold))
}

// takeUnsent returns the proofs to send with results, and records them as sent.
func (p *streamProofs) takeUnsent(backend api.DataBackend, results []taggedResult) []*bulrushv1.CommitChain {
	threshold := chain.Percent(p.threshold.Load())
	var heights []chain.Height
	for index := 0; index < len(results) && threshold != 0; index++ {
		if result := &results[index].result; result.Status == api.StatusFinal && result.Height > p.sentHeight {
			heights = append(heights, result.Height)
		}
	}
	slices.Sort(heights)
	var chains []*api.CommitChain
	for _, height := range heights {
		if height <= p.sentHeight || len(chains) == convert.MaxProofsPerMessage {
			continue
		}
		isAdjacent := len(chains) > 0 && chains[len(chains)-1].GetSignedCommit().Height+1 == height
		p.sentHeight = height
		next := backend.FindSummitChain(height, threshold)
		if next == nil {
			continue
		}
		p.sentHeight = next.GetSignedCommit().Height
		// A transition may limit the threshold of a later epoch's proof.
		if isAdjacent && chains[len(chains)-1].GetSignedCommit().Epoch == next.GetSignedCommit().Epoch {
			previous := chains[len(chains)-1]
			next.Commits = slices.Concat(previous.Commits, []chain.Commit{*previous.GetSignedCommit()}, next.Commits)
			chains = chains[:len(chains)-1]
		}
		chains = append(chains, next)
	}
	return convert.EncodeList(chains, func(selected **api.CommitChain) *bulrushv1.CommitChain { return convert.EncodeCommitChain(*selected) })
}

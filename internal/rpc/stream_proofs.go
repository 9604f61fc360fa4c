package rpc

import (
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// streamProofs selects the summit proofs of one submission stream: at most one per height.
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
func (p *streamProofs) takeUnsent(backend api.DataBackend, results []taggedResult) (proofs []*bulrushv1.CommitChain) {
	threshold := chain.Percent(p.threshold.Load())
	for index := 0; index < len(results) && threshold != 0 && len(proofs) < convert.MaxProofsPerMessage; index++ {
		result := &results[index].result
		if result.Status != api.StatusFinal || result.Height <= p.sentHeight {
			continue
		}
		p.sentHeight = result.Height
		if commitChain := backend.FindSummitChain(result.Height, threshold); commitChain != nil {
			p.sentHeight = commitChain.GetSignedCommit().Height
			proofs = append(proofs, convert.EncodeCommitChain(commitChain))
		}
	}
	return proofs
}

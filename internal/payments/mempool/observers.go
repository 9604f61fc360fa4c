package mempool

import (
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxObserverSubmission is the number of an observer's transfers after which a bad signature ends its batch.
const maxObserverSubmission = 2 * admissionChunkSize

// CollectSelected implements application.Pool.
func (p *Pool) CollectSelected(maxBytes int, isSelected func(id chain.Hash) bool) (encoded []byte, ids []chain.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.congestion.updateLimits(nil)
	covered, overdrafts := p.listWaiting(func(queued *entry) bool { return isSelected(queued.id) })
	entries := orderEntries(covered, overdrafts, min(maxBytes/typicalForwardBytes, maxForwardLimit))
	for _, selected := range entries {
		ids = append(ids, selected.id)
	}
	p.stats.ForwardedTotal += uint64(len(entries))
	return encodeBatch(entries, 0), ids
}

// SetSourceHashFunc gives the peers with equal results of getSourceHash one client address's share of the Budget.
// It must precede any use of the pool.
func (p *Pool) SetSourceHashFunc(getSourceHash func(transport.PeerID) uint64) {
	p.inbox.getSourceHash = getSourceHash
}

// admitObserverBatch treats batch as a client's submission. It is safe for concurrent use.
func (p *Pool) admitObserverBatch(peer transport.PeerID, batch packedBatch) error {
	transfers, err := batch.decodeTransfers()
	if err != nil {
		return err
	}
	sourceHash := uint64(peer)
	if p.inbox.getSourceHash != nil {
		sourceHash = p.inbox.getSourceHash(peer)
	}
	isRefused := make([]bool, 0, len(transfers))
	for part := range slices.Chunk(transfers, maxObserverSubmission) {
		// Serial numbers of clients count up from zero, and those of observers down from the maximum.
		connectionID := api.BuildConnectionID(sourceHash, math.MaxUint32-uint64(peer))
		for _, decision := range p.Admit(Submission{Transfers: part, ConnectionID: connectionID}) {
			if decision.Reason == api.ReasonInvalidSignature {
				p.inbox.invalidBatchesTotal.Add(1)
				return fmt.Errorf("%w forwarded batch: transfer %s has a bad signature", chain.ErrInvalid, decision.ID)
			}
			isRefused = append(isRefused, decision.Reason == api.ReasonOverloaded)
		}
	}
	if slices.Contains(isRefused, true) {
		return &application.PoolFullError{IsRefused: isRefused}
	}
	return nil
}

package mempool

import (
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxObserverSubmission is the number of an observer's transfers after which a bad signature ends its batch.
const maxObserverSubmission = 2 * admissionChunkSize

// CollectSelected implements application.Pool.
func (p *Pool) CollectSelected(maxBytes int, isSelected func(id chain.Hash) bool) (encoded []byte, ids []chain.Hash) {
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.congestion.updateLimits(nil)
	p.refreshQueues(nil)
	appendRun := func(runs [][]*entry, entries []*entry) [][]*entry {
		var run []*entry
		for _, candidate := range entries {
			if isSelected(candidate.id) {
				run = append(run, candidate)
			}
		}
		if run == nil {
			return runs
		}
		return append(runs, run)
	}
	var readyRuns, earlyRuns [][]*entry
	for _, queue := range p.queues {
		if start, end := queue.findReadyRange(); !queue.isParked {
			readyRuns = appendRun(readyRuns, queue.entries[start:start+queue.countUsable(end-start)])
			earlyRuns = appendRun(earlyRuns, queue.entries[end:])
		}
	}
	limit := maxBytes / transfer.Size
	entries := appendInterleaved(nil, readyRuns, limit)
	entries = appendInterleaved(entries, earlyRuns, limit-len(entries))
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
	if err := checkConflicts(transfers); err != nil {
		p.inbox.invalidBatchesTotal.Add(1)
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
		for _, decision := range p.Admit(Submission{Transfers: part, ConnectionID: connectionID, isForwarded: true}) {
			if decision.Reason == api.ReasonInvalidSignature || decision.hasInvalidSignature {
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

// checkConflicts rejects two transfers of one sender and nonce, which no pool holds. An id does
// not cover the signature, so Admit would report a forged copy as queued once it has the valid one,
// and it would verify each of many equal copies.
func checkConflicts(transfers []transfer.Transfer) error {
	type senderNonce struct {
		sender chain.PublicKey
		nonce  uint64
	}
	isSeen := make(map[senderNonce]bool, len(transfers))
	for index := range transfers {
		key := senderNonce{transfers[index].Sender, transfers[index].Nonce}
		if isSeen[key] {
			return fmt.Errorf("%w forwarded batch: two transfers for nonce %d of sender %s", chain.ErrInvalid, key.nonce, key.sender)
		}
		isSeen[key] = true
	}
	return nil
}

// expireForwarded removes the transfers that only a peer has submitted, ExpiryRounds blocks after their admission.
// That peer assumes after ForwardLifetimeBlocks that nobody holds them, even if this node was cut off meanwhile.
func (p *Pool) expireForwarded(removals []Removal) []Removal {
	const scanIntervalBlocks = 64
	if p.executedHeight < p.forwardScanHeight {
		return removals
	}
	p.forwardScanHeight = p.executedHeight + scanIntervalBlocks
	for _, queue := range p.queues {
		queue.entries = slices.DeleteFunc(queue.entries, func(held *entry) bool {
			if !held.isForwarded || p.executedHeight < held.height+ExpiryRounds || p.ids[held.id] {
				return false
			}
			p.releaseEntry(queue, held)
			p.stats.ExpiredTotal++
			removals = append(removals, Removal{ID: held.id, Cause: CauseExpired})
			return true
		})
	}
	return removals
}

package payments

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/prefixfilter"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxQueuedSpeculations limits the blocks that wait for the dispatcher. Provisional results may be omitted.
const maxQueuedSpeculations = 4

// buildOrderedBlock takes the results of Execute or Speculate.
func (s *Service) buildOrderedBlock(block *chain.Block, commit chain.Commit, payload *ledger.Payload, outcomes []byte) *orderedBlock {
	ordered := s.newOrderedBlock(block, commit)
	ordered.ids, ordered.outcomes = payload.SelectOrdered(outcomes)
	return ordered
}

// OnSpeculation implements a part of replica.Listener. The block may still lose, so it reaches no cache, and ends no waiter.
func (s *Service) OnSpeculation(block *chain.Block, payload application.Payload) {
	if s.waiters.provisionalCount.Load() == 0 {
		return
	}
	if commit, outcomes, tree := s.config.Ledger.FindSpeculatedOutcomes(block.ID); commit.OutcomeCount != 0 {
		ordered := s.buildOrderedBlock(block, commit, payload.(*ledger.Payload), outcomes)
		ordered.tree = tree
		s.speculatedBlocks[commit.Height%maxQueuedSpeculations] = ordered
		s.waiters.queueSpeculation(ordered)
	}
}

func (w *waiterSet) queueSpeculation(queued *orderedBlock) {
	w.queueMutex.Lock()
	if len(w.queuedSpeculations) < maxQueuedSpeculations {
		w.queuedSpeculations = append(w.queuedSpeculations, queued)
	}
	w.queueMutex.Unlock()
	w.wakeDispatcher()
}

// deliverProvisionalResults serves the linked waiters that have requested them, one call per submission.
func (w *waiterSet) deliverProvisionalResults(speculated *orderedBlock) {
	resultsBySubmission := map[*submission][]api.ProvisionalResult{}
	ids := speculated.ids
	w.mutex.Lock()
	var filter prefixfilter.Filter
	isFiltered := 2*len(w.byID) < len(ids)
	if isFiltered {
		for id := range w.byID {
			filter.AddKey(id[:])
		}
	}
	for index := range ids {
		if isFiltered && !filter.MayContain(ids[index][:]) {
			continue
		}
		for linked := w.byID[ids[index]]; linked != nil; linked = linked.next {
			if owner := linked.submission; owner.deliverProvisional != nil {
				resultsBySubmission[owner] = append(resultsBySubmission[owner],
					api.ProvisionalResult{RequestIndex: linked.requestIndex, Index: uint32(index)})
			}
		}
	}
	w.mutex.Unlock()
	for owner, results := range resultsBySubmission {
		for index := range results {
			result := &results[index]
			ordered := speculated.buildResult(result.Index, true)
			result.Height, result.Outcome, result.Path = ordered.Height, ordered.Outcome, ordered.Inclusion.Path
		}
		owner.deliverProvisional(results)
	}
}

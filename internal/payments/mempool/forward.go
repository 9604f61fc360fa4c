package mempool

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/prefixfilter"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// CollectForward implements application.Pool.
func (p *Pool) CollectForward(unexecuted []application.Payload) []byte {
	entries, omittedCount := p.collectEntries(unexecuted, true)
	p.holds.lastBatch = entries
	if len(entries) == 0 {
		return nil
	}
	return encodeBatch(entries, omittedCount)
}

// NoteLeaderTimeout implements application.Pool.
func (p *Pool) NoteLeaderTimeout() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.congestion.window.recordTimeout()
}

// GetPayloadWindow returns the limit on the bytes of a block that this node builds, with all its parts.
func (p *Pool) GetPayloadWindow() int { return p.congestion.window.getSize() }

// collectEntries returns the first of the queued transfers that the block after unexecuted can order, and the number
// of the others. It searches unexecuted at each call, so the transfers of an orphaned block are offered again.
func (p *Pool) collectEntries(unexecuted []application.Payload, isForwarded bool) (entries []*entry, omittedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.congestion.isStreaming = p.holds.lastTurn > p.holds.releasedTurn
	p.congestion.updateLimits(unexecuted)
	p.topUpLimit = p.congestion.forwardLimit
	if len(p.queue) == 0 {
		return nil, 0
	}
	var filter prefixfilter.Filter
	for _, queued := range p.queue {
		filter.AddKey(queued.id[:])
		queued.isInBlock, queued.wasCollected = false, true
	}
	visitUnexecutedIDs(unexecuted, &filter, func(id *chain.Hash) {
		if queued := p.entries[*id]; queued != nil {
			queued.isInBlock = true
		}
	})
	blockTime := p.clock.predictTime(len(unexecuted))
	covered, overdrafts := p.listWaiting(func(queued *entry) bool {
		return !queued.isInBlock && !p.holds.isHeld(queued) && !queued.IsExpired(blockTime) && p.shares.permitsTransfer(&queued.Sender, 0, p.shares.freeCount)
	})
	limit := p.congestion.payloadLimit / typicalEntryBytes
	statedCount := len(covered)
	if isForwarded {
		factor := 1 + p.misses.countMissedBlocks(covered, p.executedHeight)
		limit, statedCount = min(factor*p.congestion.getBatchLimit(len(covered)), limit, maxForwardLimit), factor*statedCount
	}
	entries = orderEntries(covered, overdrafts, limit)
	p.topUpLimit = max(0, p.topUpLimit-len(entries))
	if isForwarded {
		p.stats.ForwardedTotal += uint64(len(entries))
	}
	return entries, max(0, statedCount-min(len(covered), limit))
}

// missCounter counts the blocks that have taken nothing from the pool, as when a slow node's batches miss the leaders.
// Such a node forwards and states a multiple of the usual, so that one block makes up for the missed ones.
type missCounter struct {
	// oldest has been the first waiting entry since height.
	oldest *entry
	height chain.Height
}

func (m *missCounter) countMissedBlocks(waiting []*entry, executedHeight chain.Height) int {
	const maxMissedBlocks = 3
	if len(waiting) > 0 && waiting[0] != m.oldest {
		m.oldest, m.height = waiting[0], executedHeight
	}
	return int(min(executedHeight-m.height, maxMissedBlocks))
}

// listWaiting returns the entries that isWaiting selects, in the order of admission. It requires the lock.
func (p *Pool) listWaiting(isWaiting func(*entry) bool) (covered, overdrafts []*entry) {
	covered = make([]*entry, 0, len(p.queue))
	for _, queued := range p.queue {
		switch {
		case !isWaiting(queued):
		case queued.isOverdraft:
			overdrafts = append(overdrafts, queued)
		default:
			covered = append(covered, queued)
		}
	}
	return covered, overdrafts
}

// orderEntries returns up to limit entries. Overdrafts come last, because a leader takes few of them. It requires the pool's lock.
func orderEntries(covered, overdrafts []*entry, limit int) []*entry {
	entries := interleaveSenders(covered, limit)
	return append(entries, overdrafts[:min(len(overdrafts), limit-len(entries))]...)
}

// visitUnexecutedIDs calls visit for the id of each entry that filter may contain.
func visitUnexecutedIDs(unexecuted []application.Payload, filter *prefixfilter.Filter, visit func(*chain.Hash)) {
	for _, payload := range unexecuted {
		ids := payload.(*ledger.Payload).GetIDs()
		for index := range ids {
			if filter.MayContain(ids[index][:]) {
				visit(&ids[index])
			}
		}
	}
}

// visitUnexecuted calls visit for each entry, in the order of execution.
func visitUnexecuted(unexecuted []application.Payload, visit func(*ledger.Entry)) {
	for _, payload := range unexecuted {
		entries := payload.(*ledger.Payload).GetEntries()
		for index := range entries {
			visit(&entries[index])
		}
	}
}

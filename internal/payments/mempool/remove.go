package mempool

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/prefixfilter"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Cause says why a transfer left the pool.
type Cause uint8

const (
	// CauseExecuted means that the transfer entered the finalized order.
	CauseExecuted Cause = iota
	// CauseExpired means that a block reached its expiry, and that no earlier one ordered it.
	CauseExpired
	// CauseUnfunded means that other transfers have spent its funds. It may still become final.
	CauseUnfunded
	// CauseRestored means that it was ordered or expired in the blocks that a snapshot has replaced.
	CauseRestored
	// CauseFeeRaised means that the fee of a new epoch exceeds its MaxFee.
	CauseFeeRaised
)

// Removal reports a transfer that left the pool.
type Removal struct {
	ID    chain.Hash
	Cause Cause
	// Index is the position among the block's outcomes, for CauseExecuted.
	Index uint32
}

// RemoveExecuted removes the transfers that the block of commit has ordered, expired
// or left without funds. It must be the last block that the ledger has executed.
func (p *Pool) RemoveExecuted(commit *chain.Commit, payload *ledger.Payload, outcomes []byte) []Removal {
	p.inbox.expireBatches(commit.Height)
	replayState := p.config.Ledger.GetReplayState()
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.executedHeight = commit.Height
	p.clock.recordBlock(commit.Time)
	entries := payload.GetEntries()
	p.shares.recordBlock(replayState, entries, outcomes)
	removals := make([]Removal, 0, min(len(entries), len(p.queue)))
	var senders prefixfilter.Filter
	for _, queued := range p.queue {
		senders.AddKey(queued.Sender[:])
	}
	var orderedCount uint32
	for index := 0; index < len(entries) && len(p.entries) > 0; index++ {
		if outcomes[index] == ledger.Dropped {
			continue
		}
		orderedCount++
		if !senders.MayContain(entries[index].Sender[:]) {
			continue
		}
		if spender := p.senders[entries[index].Sender]; spender != nil {
			ordered := p.entries[entries[index].ID]
			// A covered entry takes no more from the balance than from the reservation.
			spender.needsRecheck = spender.needsRecheck || ordered == nil || ordered.isOverdraft
			if ordered != nil {
				p.removeOrdered(ordered)
				removals = append(removals, Removal{ID: ordered.id, Cause: CauseExecuted, Index: orderedCount - 1})
			}
		}
	}
	p.congestion.recordBlock(payload.GetSizeWithoutRootSums(), len(removals), &p.clock)
	return p.finishRemoval(removals)
}

// RemoveRestored removes the transfers that the snapshot of commit has settled or left without funds.
func (p *Pool) RemoveRestored(commit *chain.Commit) (removals []Removal) {
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.executedHeight = commit.Height
	p.clock.recordBlock(commit.Time)
	keys := make([]transfer.Key, len(p.queue))
	for index, queued := range p.queue {
		keys[index], queued.sender.needsRecheck = queued.GetKey(queued.id), true
	}
	statuses, replayState := p.config.Ledger.LookupKeys(keys)
	p.shares.recordBlock(replayState, nil, nil)
	for index, status := range statuses {
		if status != replay.Unordered {
			p.removeOrdered(p.queue[index])
			removals = append(removals, Removal{ID: keys[index].ID, Cause: CauseRestored})
		}
	}
	return p.finishRemoval(removals)
}

// finishRemoval appends the entries that no later block can order to removals, and updates deferredCount.
func (p *Pool) finishRemoval(removals []Removal) []Removal {
	removals = p.removeUnfunded(p.followEpoch(p.removeExpired(removals)))
	p.deferredCount = p.shares.countDeferredEntries(p.queue)
	return removals
}

// removeOrdered leaves the entry in the queue until removeExpired.
func (p *Pool) removeOrdered(ordered *entry) {
	ordered.isOrdered = true
	p.releaseEntry(ordered)
	p.deleteEntry(ordered)
}

// removeExpired deletes the ordered and the expired entries from the queue, and appends the latter to removals.
func (p *Pool) removeExpired(removals []Removal) []Removal {
	p.queue = slices.DeleteFunc(p.queue, func(queued *entry) bool {
		if queued.isOrdered || !queued.IsExpired(p.clock.executedTime) {
			return queued.isOrdered
		}
		p.releaseEntry(queued)
		p.deleteEntry(queued)
		p.stats.ExpiredTotal++
		removals = append(removals, Removal{ID: queued.id, Cause: CauseExpired})
		return true
	})
	return removals
}

// removeUnfunded repeats the check of funds, in the order of admission, for each sender
// that has overdrafts or more reserved than it can spend. It appends the entries that fail to removals.
func (p *Pool) removeUnfunded(removals []Removal) []Removal {
	var rechecked []*entry
	for _, queued := range p.queue {
		if queued.sender.needsRecheck || queued.sender.overdraftCount > 0 {
			rechecked, queued.sender.needsRecheck = append(rechecked, queued), true
		}
	}
	rechecked = slices.DeleteFunc(rechecked, func(queued *entry) bool {
		owner := queued.sender
		if owner.needsRecheck {
			// The node halts after an error, and an account without funds empties the pool.
			account, _ := p.config.Ledger.GetAccount(queued.Sender)
			owner.needsRecheck, owner.spendable = false, account.Spendable
		}
		return owner.overdraftCount == 0 && owner.total <= owner.spendable
	})
	for _, queued := range rechecked {
		p.releaseEntry(queued)
	}
	for _, queued := range rechecked {
		isOverdraft, reason := p.checkFunds(&queued.sender.reservation, queued.Amount, queued.sender.spendable)
		if queued.isOverdraft = isOverdraft; reason == "" {
			p.chargeEntry(queued)
			continue
		}
		p.deleteEntry(queued)
		p.stats.UnfundedTotal++
		removals = append(removals, Removal{ID: queued.id, Cause: CauseUnfunded})
	}
	if len(p.entries) != len(p.queue) {
		p.queue = slices.DeleteFunc(p.queue, func(queued *entry) bool { return p.entries[queued.id] == nil })
	}
	return removals
}

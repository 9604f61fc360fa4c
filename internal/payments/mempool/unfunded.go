package mempool

import "slices"

// unfundedCapacityBlocks is the capacity of classUnfunded, in blocks of the maximum size.
const unfundedCapacityBlocks = 8

// reservingClasses are the classes whose transfers take or reserve the capacity of classUnfunded. Any of a
// sender's transfers can lose its funds, but a block takes up to MaxUncoveredCount of them, which need no reservation.
var reservingClasses = [...]class{classReady, classEarly, classUnfunded}

// hasUnfundedSpace reports whether a further transfer of the sender would fit into its
// and the connection's share of classUnfunded, if all ready and early transfers lost their funds.
func (a *admission) hasUnfundedSpace(plan *senderPlan) bool {
	freeCount := unfundedCapacityBlocks * a.pool.congestion.getCapacity(classParked)
	var senderCount, connectionCount int
	for _, class := range reservingClasses {
		quota := &a.pool.quotas[class]
		freeCount -= quota.count + a.plannedCounts[class]
		connectionCount += quota.countByConnection[a.ConnectionID] + a.plannedCounts[class]
		senderCount += plan.countByClass[class]
	}
	return senderCount < MaxUncoveredCount || max(senderCount, connectionCount) < shareFactor*freeCount
}

// reclassifyUnfunded finds the first transfer of queue that exceeds what the earlier ones leave of
// the sender's balance. That and all later ones, which wait for it, move to classUnfunded.
func (p *Pool) reclassifyUnfunded(queue *senderQueue) {
	queue.unfundedNonce = noNonce
	if len(queue.entries) <= MaxUncoveredCount {
		return
	}
	account, err := p.config.Ledger.GetAccount(queue.sender)
	if err != nil || (queue.totalAmount <= account.Spendable && queue.overdraftCount == 0) {
		return
	}
	remainingAmount := account.Spendable
	index := slices.IndexFunc(queue.entries, func(queued *entry) bool {
		isUnfunded := queued.Amount > remainingAmount
		remainingAmount -= min(queued.Amount, remainingAmount)
		return isUnfunded
	})
	if index < 0 {
		return
	}
	queue.unfundedNonce = queue.entries[index].Nonce
	if len(queue.entries)-queue.countByClass[classParked] <= MaxUncoveredCount {
		return
	}
	for _, queued := range queue.entries[index:] {
		if queued.class == classReady || queued.class == classEarly {
			p.chargeEntry(queue, queued, -1)
			queued.class = classUnfunded
			p.chargeEntry(queue, queued, +1)
		}
	}
}

// countUsable returns how many of the readyCount transfers from expectedNonce on one block can take.
func (q *senderQueue) countUsable(readyCount int) int {
	fundedCount := q.unfundedNonce - min(q.unfundedNonce, q.expectedNonce)
	return min(readyCount, int(min(fundedCount, NonceWindow))+MaxUncoveredCount)
}

package mempool

// unfundedCapacityBlocks is the capacity of classUnfunded, in blocks of the maximum size.
const unfundedCapacityBlocks = 8

// reclassifyUnfunded moves the ready transfers of queue that exceed the sender's balance to classUnfunded, while that has space.
func (p *Pool) reclassifyUnfunded(queue *senderQueue) {
	account, err := p.config.Ledger.GetAccount(queue.sender)
	if err != nil || queue.totalAmount <= account.Spendable {
		return
	}
	remainingAmount, capacity := account.Spendable, unfundedCapacityBlocks*p.congestion.getCapacity(classParked)
	for _, queued := range queue.entries {
		if queued.Amount <= remainingAmount {
			remainingAmount -= queued.Amount
		} else if queued.class == classReady && p.quotas[classUnfunded].count < capacity {
			p.chargeEntry(queue, queued, -1)
			queued.class = classUnfunded
			p.chargeEntry(queue, queued, +1)
		}
	}
}

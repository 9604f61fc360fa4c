package mesh

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// maxWaitingSources limits leaseQueue. A full queue is divided among source networks like the slots.
const maxWaitingSources = 256

// leaseQueue holds, in the order of their first refusal, the hosts that wait for an observer slot.
// Half of the slots are leased to them, round-robin by /16 or /32 network, so a party with many addresses
// cannot exclude another host, and cannot displace the observers of the other half. Mesh.mutex guards it.
//
// Invariants:
//  1. Only a lease sets peerState.leaseEnd, so a holder gains nothing by reconnecting.
//  2. An expired lease remains available to each network ahead of the one that gets a lease.
//  3. A waiter leaves the queue with its lease, whether or not it completes the handshake.
//  4. A network has at most one lease.
type leaseQueue struct{ waiters []*slotWaiter }

// slotWaiter is a host that last dialed at dialedAt.
type slotWaiter struct {
	host     netip.Addr
	dialedAt time.Duration
}

// getHost returns source, or the first address of its /64, which one IPv6 host usually controls.
func getHost(source netip.Addr) netip.Addr {
	if source.Is6() {
		return netip.PrefixFrom(source, 64).Masked().Addr()
	}
	return source
}

// findWaiter returns the index of the host of source, or -1.
func (q *leaseQueue) findWaiter(source netip.Addr) int {
	host := getHost(source)
	return slices.IndexFunc(q.waiters, func(waiter *slotWaiter) bool { return waiter.host == host })
}

func (q *leaseQueue) removeWaiter(source netip.Addr) {
	if index := q.findWaiter(source); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
	}
}

// enqueueWaiter records a dial from source and returns its index. It returns -1 if the host
// holds one of slots, or if the queue has no space for it.
func (q *leaseQueue) enqueueWaiter(slots []*peer, source netip.Addr, now time.Duration, limits *timing) int {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *slotWaiter) bool { return now >= waiter.dialedAt+limits.waiterTimeout })
	host := getHost(source)
	if slices.ContainsFunc(slots, func(slot *peer) bool { return getHost(slot.source) == host && !slot.isFree(now) }) {
		return -1
	}
	if index := q.findWaiter(host); index >= 0 {
		q.waiters[index].dialedAt = now
		return index
	}
	if len(q.waiters) == maxWaitingSources {
		excess := listExcessHolders(q.waiters, func(waiter *slotWaiter) netip.Addr { return waiter.host }, host)
		if len(excess) == 0 {
			return -1
		}
		q.removeWaiter(excess[len(excess)-1].host)
	}
	q.waiters = append(q.waiters, &slotWaiter{host, now})
	return len(q.waiters) - 1
}

// requestLease returns the slot that source may take over, or else nil after it has queued source.
func (q *leaseQueue) requestLease(slots []*peer, source netip.Addr, now time.Duration, limits *timing) *peer {
	index, network := q.enqueueWaiter(slots, source, now, limits), getWidestNetwork(source)
	if index < 0 {
		return nil
	}
	var expired []*peer
	// skippedNetworks have a lease or an earlier waiter.
	skippedNetworks := map[netip.Prefix]bool{}
	for _, slot := range slots[len(slots)/2:] {
		if now < slot.leaseEnd {
			skippedNetworks[slot.leaseNetwork] = true
		} else {
			expired = append(expired, slot)
		}
	}
	leasedCount := len(skippedNetworks)
	for _, waiter := range q.waiters[:index] {
		skippedNetworks[getWidestNetwork(waiter.host)] = true
	}
	if skippedNetworks[network] || len(skippedNetworks)-leasedCount >= len(expired) {
		return nil
	}
	selected := slices.MinFunc(expired, func(a, b *peer) int { return cmp.Compare(a.leaseEnd, b.leaseEnd) })
	if previous := slices.IndexFunc(expired, func(slot *peer) bool { return slot.leaseNetwork == network }); previous >= 0 {
		selected = expired[previous]
	}
	selected.leaseNetwork, selected.leaseEnd = network, now+limits.leaseDuration
	q.removeWaiter(source)
	q.deferNetwork(network)
	return selected
}

// deferNetwork moves the waiters of network behind all others.
func (q *leaseQueue) deferNetwork(network netip.Prefix) {
	var others, deferred []*slotWaiter
	for _, waiter := range q.waiters {
		if network.Contains(waiter.host) {
			deferred = append(deferred, waiter)
		} else {
			others = append(others, waiter)
		}
	}
	q.waiters = slices.Concat(others, deferred)
}

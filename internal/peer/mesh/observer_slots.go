package mesh

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

var errSlotReassigned = errors.New("observer slot was reassigned to a source address that held fewer, or that had waited for one")

// Observer slots are divided equally among the source networks of each of these prefix lengths, from the widest on.
var sourcePrefixLengths = [...]prefixLengths{{16, 32}, {24, 48}, {32, 64}}

type prefixLengths struct{ ipv4, ipv6 int }

func (l prefixLengths) getNetwork(address netip.Addr) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, l.ipv4).Masked()
	}
	return netip.PrefixFrom(address, l.ipv6).Masked()
}

func getWidestNetwork(address netip.Addr) netip.Prefix {
	return sourcePrefixLengths[0].getNetwork(address)
}

// findObserverSlot returns the slot of the process with key and session, else a free one, else one that source may take over, else nil.
// The caller holds m.mutex.
func (m *Mesh) findObserverSlot(key chain.PublicKey, session uint64, source netip.Addr) *peer {
	var free *peer
	now, slots := m.getTime(), m.getObserverSlots()
	for _, slot := range slots {
		if slot.key == key && (slot.session == session || slot.connection.Load() == nil) {
			return slot
		}
		// The slot that has been free the longest is the least likely to have responses in progress.
		if slot.isFree(now) && (free == nil || slot.backoffStart < free.backoffStart) {
			free = slot
		}
	}
	if free != nil {
		return free
	}
	return findExcessSlot(slices.DeleteFunc(slices.Clone(slots), func(slot *peer) bool { return now < slot.leaseEnd }), source)
}

func (m *Mesh) getObserverSlots() []*peer {
	return m.getPeers()[m.getNetwork().Validators.Len():][:m.config.MaxObservers]
}

// isFree reports whether the observer slot has neither a connection nor a penalty.
func (p *peer) isFree(now time.Duration) bool {
	return p.connection.Load() == nil && p.findRefusal(now) == 0
}

// findExcessSlot returns a slot of a network that holds at least two more than that of source, or nil.
// It is the newest slot of that network's address with the most. A penalized slot counts for its last source.
func findExcessSlot(slots []*peer, source netip.Addr) *peer {
	excess := listExcessHolders(slots, func(slot *peer) netip.Addr { return slot.source }, source)
	if len(excess) == 0 {
		return nil
	}
	return slices.MaxFunc(excess, func(a, b *peer) int { return cmp.Compare(a.assignedAt, b.assignedAt) })
}

// listExcessHolders finds a network that has at least two more of holders than that of source.
// It returns, in their order, the holders of that network's address with the most, or nil.
func listExcessHolders[Holder any](holders []Holder, getSource func(Holder) netip.Addr, source netip.Addr) []Holder {
	hasExcess := false
	for _, lengths := range sourcePrefixLengths {
		var largest []Holder
		holdersByNetwork := map[netip.Prefix][]Holder{}
		for _, holder := range holders {
			network := lengths.getNetwork(getSource(holder))
			holdersByNetwork[network] = append(holdersByNetwork[network], holder)
			if len(holdersByNetwork[network]) > len(largest) {
				largest = holdersByNetwork[network]
			}
		}
		holders = holdersByNetwork[lengths.getNetwork(source)]
		if hasExcess || len(largest) >= len(holders)+2 {
			holders, hasExcess = largest, true
		}
	}
	if !hasExcess {
		return nil
	}
	return holders
}

// assignSlot gives slot to the observer with key, without the messages and the penalty of another one.
// The caller holds m.mutex.
func (m *Mesh) assignSlot(slot *peer, key chain.PublicKey, session uint64, link *connection) {
	slot.session = session
	if slot.key != key {
		m.disconnectPeer(slot, errSlotReassigned)
		slot.assignedAt = m.getTime()
		slot.penalizedUntil = min(slot.penalizedUntil, slot.assignedAt)
	}
	slot.key, slot.address.HostPort = key, link.socket.RemoteAddr().String()
}

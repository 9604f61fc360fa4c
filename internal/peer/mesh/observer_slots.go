package mesh

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

var errSlotReassigned = errors.New("observer slot was reassigned to a source address that held fewer")

// Observer slots are divided equally among the source networks of each of these prefix lengths, from the widest on.
var sourcePrefixLengths = [...]struct{ ipv4, ipv6 int }{{16, 32}, {24, 48}, {32, 64}}

// findObserverSlot returns the slot of the process with key and session, else a free one, else one that source may take over, else nil.
// The caller holds m.mutex.
func (m *Mesh) findObserverSlot(key chain.PublicKey, session uint64, source netip.Addr) *peer {
	var free *peer
	now, slots := m.getTime(), m.peers[m.config.Network.Validators.Len():]
	for _, slot := range slots {
		if slot.key == key && (slot.session == session || slot.connection.Load() == nil) {
			return slot
		}
		// The slot that has been free the longest is the least likely to have responses in progress.
		if slot.connection.Load() == nil && slot.findRefusal(now) == 0 && (free == nil || slot.backoffStart < free.backoffStart) {
			free = slot
		}
	}
	if free != nil {
		return free
	}
	return findExcessSlot(slots, source)
}

// findExcessSlot returns a slot of a network that holds at least two more than that of source, or nil.
// It is the newest slot of that network's address with the most. A penalized slot counts for its last source.
func findExcessSlot(slots []*peer, source netip.Addr) *peer {
	hasExcess := false
	for _, lengths := range sourcePrefixLengths {
		getNetwork := func(address netip.Addr) netip.Prefix {
			if address.Is4() {
				return netip.PrefixFrom(address, lengths.ipv4).Masked()
			}
			return netip.PrefixFrom(address, lengths.ipv6).Masked()
		}
		var largest []*peer
		slotsByNetwork := map[netip.Prefix][]*peer{}
		for _, slot := range slots {
			network := getNetwork(slot.source)
			slotsByNetwork[network] = append(slotsByNetwork[network], slot)
			if len(slotsByNetwork[network]) > len(largest) {
				largest = slotsByNetwork[network]
			}
		}
		slots = slotsByNetwork[getNetwork(source)]
		if hasExcess || len(largest) >= len(slots)+2 {
			slots, hasExcess = largest, true
		}
	}
	if !hasExcess {
		return nil
	}
	return slices.MaxFunc(slots, func(a, b *peer) int { return cmp.Compare(a.assignedAt, b.assignedAt) })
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

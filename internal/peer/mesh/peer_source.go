package mesh

import (
	"hash/maphash"
	"net/netip"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

var sourceHashSeed = maphash.MakeSeed()

// GetSourceHash returns a hash of the IPv4 address or IPv6 /64 network of the last connection of id.
func (m *Mesh) GetSourceHash(id transport.PeerID) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source := m.findPeer(id).source
	if source.Is6() {
		source = netip.PrefixFrom(source, 64).Masked().Addr()
	}
	return maphash.Comparable(sourceHashSeed, source.As16())
}

// GetConnectionGeneration returns a number that differs between the connections of id, or 0 without a connection.
func (m *Mesh) GetConnectionGeneration(id transport.PeerID) uint64 {
	if link := m.findPeer(id).connection.Load(); link != nil {
		return link.generation
	}
	return 0
}

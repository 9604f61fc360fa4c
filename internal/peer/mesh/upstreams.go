package mesh

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Upstream is a validator, or an observer with a listener, from which an observer takes the chain.
//
// Upstream i has the PeerID i, and an observer with upstreams has no other peer below transport.FirstObserverID. So its components
// address them as they would validators. None of them takes a validator's word for anything that is final.
type Upstream struct {
	Key      chain.PublicKey
	HostPort string
}

func (c *Config) validateUpstreams() error {
	if limit := min(observerConnectionCount, c.Network.Validators.Len()); len(c.Upstreams) > limit {
		return fmt.Errorf("%d upstreams are listed, expected at most %d, and no more than there are validators", len(c.Upstreams), limit)
	}
	for _, upstream := range c.Upstreams {
		if upstream.Key == c.Key.GetPublicKey() {
			return fmt.Errorf("upstream %s has the node's own key", upstream.HostPort)
		}
	}
	return nil
}

// newUpstream returns the peer with id of an observer with upstreams. Beyond the last upstream it is never dialed.
func (m *Mesh) newUpstream(id transport.PeerID, validatorCount int) *peer {
	upstream := Upstream{Key: chain.VacantKey}
	if int(id) < len(m.config.Upstreams) {
		upstream = m.config.Upstreams[id]
	}
	created := m.newKeyedPeer(id, upstream.Key, validatorCount)
	created.isValidator, created.isLocalArbiter = true, false
	created.address, created.isBlocked = Address{HostPort: upstream.HostPort, IsPinned: true}, upstream.Key == chain.VacantKey
	return created
}

func (m *Mesh) hasUpstreams() bool { return len(m.config.Upstreams) != 0 }

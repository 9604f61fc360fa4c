package mesh

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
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

// resolveUpstream returns the upstream with id in network, or one with chain.VacantKey beyond the last.
// A validator has its newest key, unless another upstream lists a newer key of it and so follows it already.
func (m *Mesh) resolveUpstream(network *chain.Network, id transport.PeerID) Upstream {
	if int(id) >= len(m.config.Upstreams) {
		return Upstream{Key: chain.VacantKey}
	}
	upstream := m.config.Upstreams[id]
	validatorKeys := membership.ListValidatorKeys(network, upstream.Key)
	newerKeys := validatorKeys[:max(slices.Index(validatorKeys, upstream.Key), 0)]
	if len(newerKeys) != 0 && !slices.ContainsFunc(m.config.Upstreams, func(other Upstream) bool { return slices.Contains(newerKeys, other.Key) }) {
		upstream.Key = newerKeys[0]
	}
	return upstream
}

// newUpstream returns the peer with id of an observer with upstreams. With chain.VacantKey it is never dialed.
func (m *Mesh) newUpstream(id transport.PeerID, upstream Upstream, validatorCount int) *peer {
	created := m.newKeyedPeer(id, upstream.Key, validatorCount)
	created.isValidator, created.isLocalArbiter = true, false
	created.address, created.isBlocked = Address{HostPort: upstream.HostPort, IsPinned: true}, upstream.Key == chain.VacantKey
	return created
}

func (m *Mesh) hasUpstreams() bool { return len(m.config.Upstreams) != 0 }

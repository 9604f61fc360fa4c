package catchup

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// fallbackTimeout is the time without progress after which the client turns to an observer, or to the next one.
const fallbackTimeout = 2 * time.Second

// fallbackTransport lets one observer take the place of the validator's own index, which is otherwise no peer.
// A validator that has left the set is an observer, and may be the only holder of the last blocks of its epoch.
type fallbackTransport struct {
	transport.Transport
	self transport.PeerID
	// observer is noPeer unless the validator lacks such blocks.
	observer transport.PeerID
	// progress is the sum of the height and the restored chunks since progressAt, which is 0 while no block is missing.
	progress   uint64
	progressAt time.Duration
}

func (t *fallbackTransport) resolvePeer(peer transport.PeerID) transport.PeerID {
	if peer == t.self {
		return t.observer
	}
	return peer
}

// Send implements transport.Transport.
func (t *fallbackTransport) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if peer = t.resolvePeer(peer); peer != noPeer {
		t.Transport.Send(peer, lane, message)
	}
}

// IsConnected implements transport.Transport.
func (t *fallbackTransport) IsConnected(peer transport.PeerID) bool {
	peer = t.resolvePeer(peer)
	return peer != noPeer && t.Transport.IsConnected(peer)
}

// Penalize implements transport.Transport.
func (t *fallbackTransport) Penalize(peer transport.PeerID, cause error) {
	t.Transport.Penalize(t.resolvePeer(peer), cause)
}

// UpdateFallbackPeer selects one of listObservers, which ascend, while a validator gets no further toward the start of its epoch.
// It returns the time at which it must be called again. A follower takes none, since it weighs the claims of its peers.
func (c *Client) UpdateFallbackPeer(now time.Duration, listObservers func() []transport.PeerID) (deadline time.Duration) {
	fallback := c.fallback
	if c.config.Follow || !c.IsActive() || c.getHeight()+1 >= c.config.Network.FirstHeight {
		fallback.progressAt = 0
		c.setFallbackPeer(noPeer)
		return noDeadline
	}
	current := c.GetProgress()
	if progress := uint64(current.Height) + uint64(current.RestoredChunkCount); fallback.progressAt == 0 || progress != fallback.progress {
		fallback.progress, fallback.progressAt = progress, now
	} else if now >= fallback.progressAt+fallbackTimeout {
		fallback.progressAt = now
		if observers := listObservers(); len(observers) != 0 {
			index, _ := slices.BinarySearch(observers, fallback.observer+1)
			c.setFallbackPeer(observers[index%len(observers)])
			return now
		}
	}
	return fallback.progressAt + fallbackTimeout
}

func (c *Client) setFallbackPeer(observer transport.PeerID) {
	if observer != c.fallback.observer {
		c.fallback.observer, c.peers[c.config.Self] = observer, peerState{}
		c.HandleConnected(c.config.Self)
	}
}

package catchup

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// outOfServiceBackoff is the time for which polls avoid the peers that are out of service.
	outOfServiceBackoff = 2 * time.Second
	// outOfServiceLifetime keeps a peer that has recovered, but gets no poll, from staying out of service.
	outOfServiceLifetime = 10 * time.Second
)

// outOfServiceContent is the content of a response to a poll from a validator that is catching up, halted or
// without a quorum. It only steers polls and forwarded transfers, since block times show whether a node is behind.
var outOfServiceContent = []byte{1}

type peerServiceState struct {
	// lastPolledPeer sent the last response to a poll. It is noPeer at first.
	lastPolledPeer transport.PeerID
	// serviceBackoffUntil is common to all peers, which could otherwise take turns and get every poll.
	serviceBackoffUntil time.Duration
}

// recordPeerService takes the content of the response of peer to the poll of sentAt.
func (c *Client) recordPeerService(peer transport.PeerID, sentAt time.Duration, content []byte) {
	c.lastPolledPeer, c.peers[peer].outOfServiceUntil = peer, 0
	if len(content) != 0 {
		c.peers[peer].outOfServiceUntil, c.serviceBackoffUntil = sentAt+outOfServiceLifetime, c.now+outOfServiceBackoff
	}
}

// isPollCandidate alternates among the peers outside the backoff, so that no single one can delay the chain.
func (c *Client) isPollCandidate(peer transport.PeerID) bool {
	if peer == c.lastPolledPeer {
		for index := range c.peers {
			other := transport.PeerID(index)
			if other != peer && c.isConnected(other) && !c.isSilent(other) && !c.isInServiceBackoff(other) {
				return false
			}
		}
	}
	return !c.isInServiceBackoff(peer)
}

func (c *Client) isInServiceBackoff(peer transport.PeerID) bool {
	return c.IsPeerOutOfService(peer) && c.now < c.serviceBackoffUntil
}

// IsPeerOutOfService reports whether peer has recently stated that it is out of service.
func (c *Client) IsPeerOutOfService(peer transport.PeerID) bool {
	return c.now < c.peers[peer].outOfServiceUntil
}

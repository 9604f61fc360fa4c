package catchup

import (
	"encoding/binary"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The values are part of the peer protocol.
const (
	// LagCatchingUp is the lag of a validator that is behind by an unknown time.
	LagCatchingUp = time.Hour
	// LagNoQuorum is the lag of a validator that does not know whether the chain grows.
	LagNoQuorum = 2 * time.Hour
	// encodedLagSize is the size of a lag, in milliseconds, in the content of a response to a poll.
	encodedLagSize = 4
)

// laggingPeerBackoff is the time for which polls avoid a peer that has stated a lag above maxLiveLag.
const laggingPeerBackoff = 2 * time.Second

// peerLagState tracks how far the client's peers are behind the network, since blocks have no timestamps.
// The lowest recent statement counts, so no peer can raise the result while another one is current.
type peerLagState struct {
	// peerLag is the least lag of any peer at peerLagAt.
	peerLag, peerLagAt time.Duration
	lastStatedLag      time.Duration
	hasLaggingPeers    bool
}

// encodeLag returns nil for a lag of 0, which is also what an earlier release sends.
func encodeLag(lag time.Duration) []byte {
	if lag <= 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, uint32(min(lag, LagNoQuorum).Milliseconds()))
}

func decodeLag(content []byte) time.Duration {
	if len(content) != encodedLagSize {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint32(content)) * time.Millisecond
}

// recordPeerLag takes the lag that peer has stated in response to the poll of sentAt.
func (c *Client) recordPeerLag(peer transport.PeerID, sentAt, statedLag time.Duration) {
	if statedLag > maxLiveLag {
		c.peers[peer].laggingUntil = c.now + laggingPeerBackoff
	}
	c.peerLag, c.peerLagAt, c.lastStatedLag = min(c.peerLag+sentAt-c.peerLagAt, statedLag), sentAt, statedLag
	c.updateHasLaggingPeers()
}

// updateHasLaggingPeers also runs between two polls, whose responses a lagging peer's link delays.
func (c *Client) updateHasLaggingPeers() {
	if c.peerLag <= maxLiveLag {
		c.hasLaggingPeers = false
		return
	}
	maxLag := maxCurrentLag
	if c.hasLaggingPeers {
		maxLag -= maxLiveLag
	}
	c.hasLaggingPeers = c.reached == nil || c.now >= c.reached.learnedAt-c.peerLag+maxLag
	if !c.hasLaggingPeers {
		c.scheduleAdvance(c.reached.learnedAt - c.peerLag + maxCurrentLag)
	}
}

// GetLag returns the last measured lag behind the network: that behind the peers, and theirs.
func (c *Client) GetLag() time.Duration { return c.lag + c.peerLag }

// HasLaggingPeers reports whether the node is behind because every peer that it polls is.
func (c *Client) HasLaggingPeers() bool { return c.hasLaggingPeers }

// HasPeersWithoutQuorum is HasLaggingPeers, if the last peer that was polled has no quorum.
func (c *Client) HasPeersWithoutQuorum() bool {
	return c.hasLaggingPeers && c.lastStatedLag >= LagNoQuorum
}

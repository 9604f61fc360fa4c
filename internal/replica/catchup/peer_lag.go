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

// laggingPeerBackoff is the time for which polls avoid the peers that have stated a lag above maxLiveLag.
const laggingPeerBackoff = 2 * time.Second

// maxServiceStatementAge keeps a peer that has recovered, but gets no poll, from staying out of service.
const maxServiceStatementAge = 10 * time.Second

// peerLagState tracks how far the client's peers are behind the network, since blocks have no timestamps.
// The second-lowest recent statement counts, so one peer cannot lower the result, and
// none can raise it while two others are current.
type peerLagState struct {
	// lowestLag is the least lag of any peer at lowestLagAt.
	lowestLag, lowestLagAt time.Duration
	// confirmedLag is computeConfirmedLag at the last response to a poll, and peerLag the greater of it and lowestLag.
	confirmedLag, peerLag time.Duration
	// lastPolledPeer sent that response. It is noPeer at first.
	lastPolledPeer transport.PeerID
	// lastStatedLag is the last statement above maxLiveLag.
	lastStatedLag   time.Duration
	hasLaggingPeers bool
	// lagBackoffUntil is common to all lagging peers, which could otherwise take turns and get every poll.
	lagBackoffUntil time.Duration
}

// lagStatement is the lag that a peer has stated in response to the poll of sentAt.
type lagStatement struct{ lag, sentAt time.Duration }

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
		c.lagBackoffUntil, c.lastStatedLag = c.now+laggingPeerBackoff, statedLag
	}
	c.lowestLag, c.lowestLagAt = min(c.lowestLag+sentAt-c.lowestLagAt, statedLag), sentAt
	c.confirmedLag = c.computeConfirmedLag()
	c.peerLag, c.lastPolledPeer = max(c.lowestLag, c.confirmedLag), peer
	c.updateHasLaggingPeers()
}

// computeConfirmedLag returns the lowest lag that two connected peers state, or one with over a third
// of the weight. It returns 0 if fewer than two peers have a statement.
func (c *Client) computeConfirmedLag() time.Duration {
	validators := c.config.Network.Validators
	lowestLag, confirmedLag := noDeadline, noDeadline
	for index, weight := range validators.Weights {
		lag, hasStatement := c.findStatedLag(transport.PeerID(index))
		if !hasStatement {
			continue
		}
		if validators.ExceedsOneThird(weight) {
			confirmedLag = min(confirmedLag, lag)
		}
		lowestLag, confirmedLag = min(lowestLag, lag), min(confirmedLag, max(lowestLag, lag))
	}
	if confirmedLag == noDeadline {
		return 0
	}
	return confirmedLag
}

// findStatedLag returns the lag of a connected peer. A statement is outdated once its lag and its age add up to
// maxCurrentLag. It then expires if the peer was current, and otherwise grows with its age.
func (c *Client) findStatedLag(peer transport.PeerID) (lag time.Duration, hasStatement bool) {
	state := &c.peers[peer]
	switch {
	case !c.isConnected(peer):
		return 0, false
	// The first response to a poll must not make a starting observer ready while another peer is responsive.
	case state.statement == nil:
		return LagCatchingUp, state.hasResponded || (c.config.Follow && !c.isCurrent && !c.isSilent(peer))
	}
	lag = state.statement.lag
	if agedLag := lag + c.now - state.statement.sentAt; agedLag >= maxCurrentLag {
		return agedLag, lag > maxLiveLag
	}
	return lag, true
}

// isPollCandidate alternates among the peers outside the backoff, so that two have a recent statement.
func (c *Client) isPollCandidate(peer transport.PeerID) bool {
	if peer == c.lastPolledPeer {
		for index := range c.peers {
			other := transport.PeerID(index)
			if other != peer && c.isConnected(other) && !c.isSilent(other) && !c.isInLagBackoff(other) {
				return false
			}
		}
	}
	return !c.isInLagBackoff(peer)
}

// isInLagBackoff is false while the node itself is out of service and needs new statements.
func (c *Client) isInLagBackoff(peer transport.PeerID) bool {
	statement := c.peers[peer].statement
	return statement != nil && statement.lag > maxLiveLag && c.now < c.lagBackoffUntil && !c.hasLaggingPeers
}

// updateHasLaggingPeers also runs between two polls, whose responses a lagging peer's link delays.
func (c *Client) updateHasLaggingPeers() {
	if c.peerLag <= maxLiveLag || c.reached == nil {
		c.hasLaggingPeers = c.peerLag > maxLiveLag
		return
	}
	maxLag := maxCurrentLag
	if c.hasLaggingPeers {
		maxLag -= maxLiveLag
	}
	// c.lowestLag can include time after reached.learnedAt, which must not count twice.
	currentAt := c.reached.learnedAt - max(c.reached.lowestLag, c.confirmedLag)
	c.hasLaggingPeers = c.now >= currentAt+maxLag
	if !c.hasLaggingPeers {
		c.scheduleAdvance(currentAt + maxCurrentLag)
	}
}

// IsPeerOutOfService reports whether peer's last statement is LagCatchingUp or LagNoQuorum, and
// at most maxServiceStatementAge old.
func (c *Client) IsPeerOutOfService(peer transport.PeerID) bool {
	statement := c.peers[peer].statement
	return statement != nil && statement.lag >= LagCatchingUp && c.now <= statement.sentAt+maxServiceStatementAge
}

// GetLag returns the last measured lag behind the network: that behind the peers, and theirs.
func (c *Client) GetLag() time.Duration { return c.lag + c.peerLag }

// HasLaggingPeers reports whether the node is behind because its peers are, with at most one exception.
func (c *Client) HasLaggingPeers() bool { return c.hasLaggingPeers }

// HasPeersWithoutQuorum is HasLaggingPeers, if the last lagging peer that was polled has no quorum.
func (c *Client) HasPeersWithoutQuorum() bool {
	return c.hasLaggingPeers && c.lastStatedLag >= LagNoQuorum
}

package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// claimRequestInterval is the time between a follower's requests for its peers' heights, until it is current.
	claimRequestInterval = 250 * time.Millisecond
	// These limit the lag beyond a typical response time: for a node that catches up, and for one that has.
	maxCaughtUpLag = 1500 * time.Millisecond
	maxCurrentLag  = 4 * time.Second
	// maxLiveLag is the lag above which a validator keeps prefetching beside the live broadcasts.
	maxLiveLag = time.Second
	// maxSentPollCount covers maxCurrentLag at the shortest timeout.
	maxSentPollCount = 8
	// After maxEqualClaimCount claims of one height, a peer has added its weight and makes room for another.
	maxEqualClaimCount = 4
)

// marker is a height that a peer had certified at or after some time. The node's lag is
// the time from then until it reaches that height, whatever the number of blocks.
type marker struct {
	height    chain.Height
	learnedAt time.Duration
}

// peerState holds a peer's unverified claims.
type peerState struct {
	earliest, last chain.Height
	// claim is the height that the follower must reach to agree with the peer, or nil.
	claim *marker
	// hasAdvanced is set once a response claims a higher last than the response before it.
	hasResponded, hasAdvanced bool
	// equalClaimCount is the number of responses in a row that claimed last.
	equalClaimCount int
	// silentFrom is silenceTimeout after the first request since the peer's last message, or 0.
	silentFrom time.Duration
	// outOfServiceUntil is 0 unless the peer's last response to a poll has stated that it is out of service.
	outOfServiceUntil time.Duration
}

// sentPoll is one attempt of a poll.
type sentPoll struct {
	request
	peer   transport.PeerID
	sentAt time.Duration
}

type lagState struct {
	// sentPolls holds the latest attempts without a response, oldest first. On a full link several
	// are in transit, and each response proves a later height than the one that closed the request.
	sentPolls []sentPoll
	// lastPollSentAt is the time of the latest attempt with a response.
	lastPollSentAt time.Duration
	// promptPoll is the latest attempt whose response waited in no queue, from a peer with the next block.
	// It can also be a range (recordPromptRange).
	promptPoll sentPoll
	// markers holds the results of recent polls that the store has not reached, oldest first.
	markers []marker
	// reached is the last marker that the store reached, after lag. It is nil at first.
	reached *marker
	lag     time.Duration
	// roundTrip is the shortest response time of a poll since the queue was cleared, or 0.
	roundTrip time.Duration
	// isLagging is set from a marker that is overdue until one is reached in time.
	isLagging      bool
	isCurrent      bool
	claimRequestAt time.Duration
}

func (c *Client) recordSentPoll(key request, peer transport.PeerID) {
	c.sentPolls = append(c.sentPolls[max(0, len(c.sentPolls)+1-maxSentPollCount):], sentPoll{key, peer, c.now})
}

// findSentPoll returns the index in sentPolls of the attempt that a response of peer belongs to, or -1.
func (c *Client) findSentPoll(key request, peer transport.PeerID) int {
	return slices.IndexFunc(c.sentPolls, func(sent sentPoll) bool { return sent.request == key && sent.peer == peer })
}

// takeSentPoll removes the attempt that findSentPoll finds, and returns its time.
func (c *Client) takeSentPoll(key request, peer transport.PeerID) time.Duration {
	index := c.findSentPoll(key, peer)
	if index < 0 {
		return c.openRequests[key].addedAt
	}
	sentAt := c.sentPolls[index].sentAt
	c.sentPolls = slices.Delete(c.sentPolls, index, index+1)
	return sentAt
}

// getResponseTime returns the time that a small request typically takes.
func (c *Client) getResponseTime() time.Duration { return c.polls.GetTimeout() / 3 }

// GetRoundTrip returns the shortest response time of a recent poll, or 0.
func (c *Client) GetRoundTrip() time.Duration { return c.roundTrip }

// IsCaughtUp reports whether the store has just reached the latest certificate of a peer.
func (c *Client) IsCaughtUp() bool {
	lag := c.lag
	if len(c.markers) != 0 {
		lag = max(lag, c.now-c.markers[0].learnedAt)
	}
	return c.IsRecent() && lag <= maxCaughtUpLag+c.getResponseTime()
}

// IsRecent reports whether the store holds every block that a peer had certified a few seconds ago.
func (c *Client) IsRecent() bool {
	return c.reached != nil && !c.isLagging && c.now < c.getExpiryTime(*c.reached)
}

// IsLagging reports whether the node needs over a few seconds to get a block that a peer has certified.
func (c *Client) IsLagging() bool { return c.isLagging }

func (c *Client) getExpiryTime(m marker) time.Duration {
	return m.learnedAt + maxCurrentLag + c.getResponseTime()
}

func (c *Client) measureLag() {
	for len(c.markers) != 0 {
		oldest := c.markers[0]
		if c.now >= c.getExpiryTime(oldest) {
			c.isLagging = true
			c.clearCurrency()
		} else if oldest.height <= c.getHeight() {
			c.reached, c.lag, c.isLagging = &oldest, c.now-oldest.learnedAt, false
		} else {
			break
		}
		c.markers = c.markers[1:]
	}
	if c.IsRecent() {
		c.scheduleAdvance(c.getExpiryTime(*c.reached))
	}
}

// clearCurrency records that the node is behind, so that earlier claims no longer count.
func (c *Client) clearCurrency() {
	c.isCurrent = false
	for index := range c.peers {
		c.peers[index].claim = nil
	}
}

// recordClaim keeps a claim for as long as the follower may take to reach it.
func (c *Client) recordClaim(peer transport.PeerID, received *response) {
	state := &c.peers[peer]
	state.earliest = received.earliest
	// Only this response includes the peer's read barrier.
	if received.query != queryRange {
		return
	}
	state.hasAdvanced = state.hasAdvanced || (state.hasResponded && received.last > state.last)
	if state.equalClaimCount++; received.last != state.last {
		state.equalClaimCount = 1
	}
	state.hasResponded, state.last = true, received.last
	if state.claim == nil || received.last < state.claim.height ||
		c.now > state.claim.learnedAt+maxCaughtUpLag+c.getResponseTime() {
		state.claim = &marker{height: received.last, learnedAt: c.now}
	}
}

// updateIsCurrent requires a certificate at or above the claims of over two-thirds of the responsive weight. A
// follower has few peers, which may all have old disks or be cut off. So their heights must also rise, unless
// more than a third of the total weight agrees, which includes a signer of every certificate.
// One upstream in service suffices, because it has made such a check, and the operator relies on it for that.
func (c *Client) updateIsCurrent() {
	if c.isCurrent {
		return
	}
	certifiedHeight := getCertifiedHeight(c.config.Store)
	mustRequest := c.now >= c.claimRequestAt
	if mustRequest {
		c.claimRequestAt = c.now + claimRequestInterval
	}
	c.scheduleAdvance(c.claimRequestAt)
	validators := c.config.Network.Validators
	// totalAgreeingWeight includes the peers that are no longer connected.
	var connectedWeight, agreeingWeight, advancingWeight, totalAgreeingWeight chain.Weight
	// undecidedWeight is that of the starting peers that do not know their read barrier yet.
	var undecidedWeight chain.Weight
	hasAgreeingPeer := false
	for index, weight := range validators.Weights {
		peer, state := transport.PeerID(index), &c.peers[index]
		agrees := state.claim != nil && state.claim.height <= certifiedHeight
		if agrees {
			totalAgreeingWeight += weight
		}
		if !c.isConnected(peer) {
			continue
		}
		if mustRequest {
			c.requestClaim(peer, agrees)
		}
		if c.isSilent(peer) {
			continue
		}
		connectedWeight, hasAgreeingPeer = connectedWeight+weight, hasAgreeingPeer || agrees && !c.IsPeerOutOfService(peer)
		if agrees {
			agreeingWeight += weight
		}
		if agrees && state.hasAdvanced {
			advancingWeight += weight
		}
		if state.last == math.MaxUint64 {
			undecidedWeight += weight
		}
	}
	if validators.ExceedsOneThird(totalAgreeingWeight) {
		connectedWeight -= undecidedWeight
	}
	isConfirmed := 3*agreeingWeight > 2*connectedWeight && (2*advancingWeight > connectedWeight || validators.ExceedsOneThird(totalAgreeingWeight))
	if c.config.HasUpstreams {
		isConfirmed = hasAgreeingPeer
	}
	c.isCurrent = c.IsCaughtUp() && c.getTargetHeight() <= c.getHeight() && isConfirmed
	if c.isCurrent {
		c.restoreCount = 0
	}
}

func (c *Client) requestClaim(peer transport.PeerID, agrees bool) {
	c.sendRequest(peer, request{query: queryRange})
	c.awaitResponse(peer)
	state := &c.peers[peer]
	// A peer that lacks its start-up quorum while the chain grows is cut off from that quorum.
	isCutOff := state.last == math.MaxUint64 && c.IsChainGrowing()
	if (agrees || isCutOff) && state.equalClaimCount >= maxEqualClaimCount && c.IsCaughtUp() && c.config.ReplacePeer != nil {
		c.config.ReplacePeer(peer)
	}
}

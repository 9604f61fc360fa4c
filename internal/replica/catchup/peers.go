package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	maxRequests        = 12
	maxRequestsPerPeer = 2
	// The timeout doubles while no peer answers in time, so a slow link still makes progress.
	minRequestTimeout = time.Second
	maxRequestTimeout = 16 * time.Second
	// fullWindowTimeout is the timeout up to which maxRequests are in transit. Beyond it
	// their number falls in proportion, or a slow link could deliver none of them in time.
	fullWindowTimeout = 2 * time.Second
	// A peer that failed is avoided for a time that doubles with each further failure.
	minAvoidance = 100 * time.Millisecond
	maxAvoidance = 3200 * time.Millisecond
	// reconnectInterval is the time between searches for a usable peer.
	reconnectInterval = 50 * time.Millisecond
	// After fallbackRefusalCount responses in a row without data, the client assumes that few peers hold the data.
	fallbackRefusalCount = 3

	noPeer = transport.PeerID(math.MaxUint32)
)

type peerState struct {
	requestCount int
	avoidance    time.Duration
	avoidUntil   time.Duration
	// latency is that of the peer's last response, or 0.
	latency time.Duration
	// earliest and last are the peer's unverified claim of its stored range, if hasClaim is set.
	hasClaim       bool
	earliest, last chain.Height
	// hasAdvanced is set once a response claims a higher last than the response before it.
	hasAnswered, hasAdvanced bool
}

type pendingRequest struct {
	request
	peer   transport.PeerID
	sentAt time.Duration
}

func (c *Client) isConnected(peer transport.PeerID) bool {
	return peer != c.config.Self && c.config.Transport.IsConnected(peer)
}

func (c *Client) isUsable(peer transport.PeerID) bool {
	state := &c.peers[peer]
	return state.requestCount < maxRequestsPerPeer && state.avoidUntil <= c.now && c.isConnected(peer)
}

// hasFallbackPeer is false during the restore of an obsolete snapshot, which a hostile peer could otherwise trickle to the end.
func (c *Client) hasFallbackPeer() bool {
	return c.fallbackPeer != noPeer && c.isConnected(c.fallbackPeer) && !c.isSnapshotObsolete()
}

func (c *Client) dropFallbackPeer(peer transport.PeerID) {
	if peer == c.fallbackPeer {
		c.fallbackPeer = noPeer
	}
}

// drawPeer draws half of the peers by weight, because hostile validators may be the
// majority by count, and half uniformly, which spreads the load. After repeated refusals it returns fallbackPeer.
func (c *Client) drawPeer() int {
	if c.refusalCount >= fallbackRefusalCount && c.hasFallbackPeer() && c.isUsable(c.fallbackPeer) {
		return int(c.fallbackPeer)
	}
	if c.random.IntN(2) == 0 {
		return c.random.IntN(len(c.peers))
	}
	validators, index := c.config.Network.Validators, 0
	for point := chain.Weight(c.random.Uint64N(uint64(validators.TotalWeight))); point >= validators.Weights[index]; index++ {
		point -= validators.Weights[index]
	}
	return index
}

// sendRequest asks a random usable peer, preferably one that does not claim to
// have pruned the requested blocks. It returns false if there is none.
func (c *Client) sendRequest(asked request) bool {
	if len(c.pending) >= min(maxRequests, int(maxRequests*fullWindowTimeout/c.timeout)) {
		return false
	}
	chosen, first := -1, c.drawPeer()
	for offset := range c.peers {
		index := (first + offset) % len(c.peers)
		if !c.isUsable(transport.PeerID(index)) {
			continue
		}
		// Every fourth request ignores the claims, or a stale peer that has pruned nothing would get them all.
		if chosen = index; asked.query >= queryManifest || c.peers[index].earliest <= asked.height || c.lastID%4 == 3 {
			break
		}
	}
	if chosen < 0 {
		c.hasReached(c.now + reconnectInterval)
		return false
	}
	c.lastID++
	asked.id = c.lastID
	c.peers[chosen].requestCount++
	c.pending = append(c.pending, pendingRequest{asked, transport.PeerID(chosen), c.now})
	c.hasReached(c.now + c.timeout)
	c.config.Transport.Send(transport.PeerID(chosen), transport.LaneBulk, asked.encodeMessage())
	return true
}

func (c *Client) isPending(asked query) bool {
	return slices.ContainsFunc(c.pending, func(pending pendingRequest) bool { return pending.query == asked })
}

// takeRequest removes the pending request at position and frees what it had reserved.
func (c *Client) takeRequest(position int) pendingRequest {
	taken := c.pending[position]
	c.pending = slices.Delete(c.pending, position, position+1)
	c.peers[taken.peer].requestCount--
	if taken.query == queryBlocks {
		c.markRequested(taken.request, false)
	}
	return taken
}

// cancelRequests forgets the pending requests of the given queries, so their responses are ignored.
func (c *Client) cancelRequests(queries ...query) {
	for position := len(c.pending) - 1; position >= 0; position-- {
		if slices.Contains(queries, c.pending[position].query) {
			c.takeRequest(position)
		}
	}
}

func (c *Client) avoidPeer(peer transport.PeerID, duration time.Duration) {
	state := &c.peers[peer]
	state.avoidance = min(max(2*state.avoidance, duration), maxAvoidance)
	state.avoidUntil = c.now + state.avoidance
}

// recordLatency sets the timeout from the median over the peers, which a minority of slow peers cannot raise.
func (c *Client) recordLatency(answered pendingRequest) {
	if c.refusalCount >= fallbackRefusalCount && c.answeredAt <= answered.sentAt {
		// This may be the only peer with the data. The earlier latencies of the others could expire each of its responses.
		for index := range c.peers {
			c.peers[index].latency = 0
		}
	} else if c.snapshot != nil && answered.query != queryChunk {
		// The few small responses of a restore say nothing of the time that a chunk takes.
		return
	}
	c.peers[answered.peer].latency = max(c.now-answered.sentAt, 1)
	var latencies []time.Duration
	for index := range c.peers {
		if latency := c.peers[index].latency; latency != 0 {
			latencies = append(latencies, latency)
		}
	}
	slices.Sort(latencies)
	c.timeout = min(max(c.timeout/2, 3*latencies[(len(latencies)-1)/2], minRequestTimeout), maxRequestTimeout)
}

func (c *Client) expireRequests() {
	for position := len(c.pending) - 1; position >= 0; position-- {
		pending := c.pending[position]
		isConnected := c.isConnected(pending.peer)
		if isConnected && !c.hasReached(pending.sentAt+c.timeout) {
			continue
		}
		c.expired = append(c.expired[max(0, len(c.expired)+1-2*maxRequests):], c.takeRequest(position))
		c.avoidPeer(pending.peer, minRequestTimeout)
		c.dropFallbackPeer(pending.peer)
		// A timeout that may still grow is no reason to give up the restored chunks.
		if pending.query != queryChunk || !isConnected || c.timeout == maxRequestTimeout {
			c.noteFailure(pending.request)
		}
		if isConnected && c.answeredAt <= pending.sentAt {
			if c.silentCount++; c.silentCount >= 3 {
				c.timeout, c.silentCount = min(2*c.timeout, maxRequestTimeout), 0
			}
		}
	}
}

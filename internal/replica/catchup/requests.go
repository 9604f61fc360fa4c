package catchup

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// unavailableBackoff is the pause for a peer that lacked the data. It does
	// not double, or the peer's snapshot would be replaced before each next request.
	unavailableBackoff = 100 * time.Millisecond
	// maxBackoff is the pause for a peer that sent invalid data, and limits the one that a peer requests.
	maxBackoff = 3 * time.Second
	// After scarceRefusalCount responses in a row without data, the client prefers the last peer that had some.
	scarceRefusalCount = 3
	// minRequestBytes is the least that a request takes of the window.
	minRequestBytes = 32 << 10
	// rangeTimeoutFactor is the ratio of the minimum timeout of a range to the response time of a full window.
	rangeTimeoutFactor = 3
	// A peer that sends nothing for silenceTimeout after a request counts as silent, for at most silenceDuration.
	silenceTimeout, silenceDuration = 2 * time.Second, 15 * time.Second

	noPeer = transport.PeerID(math.MaxUint32)
)

// openRequest is a request without a useful response.
type openRequest struct {
	// expectedBytes is its part of the credit window.
	expectedBytes int
	addedAt       time.Duration
	// peer got the last attempt at sentAt. It is noPeer before the first attempt and after a response.
	peer   transport.PeerID
	sentAt time.Duration
	// repeatPeer is awaited for the one request of repeatStalledRange, or is noPeer. isRepeated stays set.
	repeatPeer transport.PeerID
	isRepeated bool
	// awaitsAcknowledgment is set from an attempt of a range on a narrow link until any message of peer.
	awaitsAcknowledgment bool
}

type requestState struct {
	random *rand.Rand
	// Each size of response has a requester with its own timeout: polls and
	// manifests; ranges of blocks; chunks and blocks with outcomes.
	polls, ranges, chunks *requester.Requester[request]
	openRequests          map[request]*openRequest
	window                creditWindow
	// requestedBytes is the sum of expectedBytes.
	requestedBytes int
	// holder is the last peer that sent new data, at progressAt. It is noPeer if it has lacked data since.
	holder     transport.PeerID
	progressAt time.Duration
	// refusalCount is the number of responses without valid data since progressAt.
	refusalCount int
}

// SelectPeerWeights returns the weight of each peer that a node can request data from. Upstreams are equal.
func SelectPeerWeights(validators *chain.ValidatorSet, hasUpstreams bool) []chain.Weight {
	if hasUpstreams {
		return slices.Repeat([]chain.Weight{1}, validators.Len())
	}
	return validators.Weights
}

func (c *Client) initializeRequests() {
	c.random = rand.New(rand.NewPCG(c.config.Seed, 0))
	config := requester.Config{
		Weights: SelectPeerWeights(c.config.Network.Validators, c.config.HasUpstreams), IsUsable: c.isConnected,
		Random:      c.random,
		MaxInFlight: 64, MaxInFlightPerPeer: 3, MinTimeout: time.Second, MaxTimeout: 8 * time.Second,
		MaxBackoff: maxBackoff,
	}
	c.ranges = requester.New[request](config)
	config.MinTimeout, config.MaxTimeout = 1500*time.Millisecond, 16*time.Second
	c.chunks = requester.New[request](config)
	config.MinTimeout, config.MaxTimeout = 500*time.Millisecond, 4*time.Second
	c.polls = requester.New[request](config)
	c.openRequests, c.window.bytes, c.holder = map[request]*openRequest{}, minWindowBytes, noPeer
}

func (c *Client) isConnected(peer transport.PeerID) bool {
	return peer != noPeer && c.config.Transport.IsConnected(peer)
}

func (c *Client) selectRequester(key request) *requester.Requester[request] {
	switch key.query {
	case queryBlocks:
		return c.ranges
	case queryChunk, queryBackfill:
		return c.chunks
	}
	return c.polls
}

func (c *Client) listRequesters() [3]*requester.Requester[request] {
	return [...]*requester.Requester[request]{c.polls, c.ranges, c.chunks}
}

// GetTransferTime returns the time that a window of at least 256 KiB last took to arrive, or 0.
func (c *Client) GetTransferTime() time.Duration { return c.window.lastResponseTime }

// getWindowTime is GetTransferTime, but small windows do not lower it.
func (c *Client) getWindowTime() time.Duration {
	return max(c.window.lastResponseTime, c.window.fullResponseTime)
}

func (c *Client) hasCredit() bool {
	return c.requestedBytes < c.window.bytes || (c.snapshot == nil && c.requestedBytes < minWindowBlocks*c.averageRecordSize)
}

// addRequest opens a request, unless it is open. It is retried until it has a useful response or is removed.
func (c *Client) addRequest(key request, expectedBytes int) {
	if c.openRequests[key] != nil {
		return
	}
	if expectedBytes != 0 {
		expectedBytes = max(expectedBytes, minRequestBytes)
	}
	c.openRequests[key] = &openRequest{expectedBytes: expectedBytes, addedAt: c.now, peer: noPeer, repeatPeer: noPeer}
	c.requestedBytes += expectedBytes
	c.selectRequester(key).AddRequest(key, c.now)
}

func (c *Client) removeRequest(key request) {
	open := c.openRequests[key]
	if open == nil {
		return
	}
	c.requestedBytes -= open.expectedBytes
	delete(c.openRequests, key)
	c.selectRequester(key).RemoveRequest(key)
	if key.query == queryBlocks {
		c.markRequested(key, false)
	}
}

// cancelRequests removes the requests of the given queries, so their responses are ignored.
func (c *Client) cancelRequests(queries ...query) {
	if slices.Contains(queries, queryCommits) {
		c.sentPolls = nil
	}
	for key := range c.openRequests {
		if slices.Contains(queries, key.query) {
			c.removeRequest(key)
		}
	}
}

// cancelUnsentRequests removes the requests that wait for their first attempt, or for the next after a response.
func (c *Client) cancelUnsentRequests() {
	for key, open := range c.openRequests {
		if open.peer == noPeer {
			c.removeRequest(key)
		}
	}
}

func (c *Client) isPending(pending query) bool {
	for key := range c.openRequests {
		if key.query == pending {
			return true
		}
	}
	return false
}

// rankPeer ignores the claimed ranges for a poll, or a stale peer that has pruned nothing would get them all.
func (c *Client) rankPeer(key request, peer transport.PeerID) requester.Rank {
	isHolder := (key.query != queryBlocks && key.query != queryBackfill) || c.peers[peer].earliest <= key.height
	if key.query == queryCommits {
		isHolder = c.isPollCandidate(peer)
	}
	if c.refusalCount >= scarceRefusalCount && c.hasHolder() {
		isHolder = peer == c.holder
	}
	if isHolder && !c.isSilent(peer) {
		return requester.RankHolder
	}
	return requester.RankOther
}

// hasHolder is false during the restore of an obsolete snapshot, which a hostile peer could otherwise trickle to the end.
func (c *Client) hasHolder() bool { return c.isConnected(c.holder) && !c.isSnapshotObsolete() }

func (c *Client) sendRequest(peer transport.PeerID, sent request) {
	c.config.Transport.Send(peer, transport.LaneBulk, sent.encodeMessage())
}

// isSilent reports whether peer may be paused, although its connection is open.
func (c *Client) isSilent(peer transport.PeerID) bool {
	silentFrom := c.peers[peer].silentFrom
	return silentFrom != 0 && c.now >= silentFrom && c.now < silentFrom+silenceDuration
}

func (c *Client) awaitResponse(peer transport.PeerID) {
	if state := &c.peers[peer]; state.silentFrom == 0 || c.now >= state.silentFrom+silenceDuration {
		state.silentFrom = c.now + silenceTimeout
	}
}

func (c *Client) sendDueRequests() {
	for _, source := range c.listRequesters() {
		requests, deadline := source.TakeDueRequests(c.now, c.rankPeer)
		c.scheduleAdvance(deadline)
		for _, due := range requests {
			open := c.openRequests[due.Key]
			// While other responses arrive, a timeout shows a full link and not missing data.
			hasTimedOut := open.peer != noPeer && c.progressAt <= open.sentAt
			open.peer, open.sentAt = due.Peer, c.now
			c.requestAcknowledgment(due.Key, open)
			c.sendRequest(due.Peer, due.Key)
			c.awaitResponse(due.Peer)
			if due.Key.query == queryCommits {
				c.recordSentPoll(due.Key, due.Peer)
			}
			if hasTimedOut {
				c.recordFailure(due.Key)
				c.scheduleAdvance(c.now)
			}
		}
	}
}

// recordSuccess closes the request that peer has responded to with size bytes.
func (c *Client) recordSuccess(key request, peer transport.PeerID, size int) {
	if open := c.openRequests[key]; open != nil && open.expectedBytes != 0 {
		sentAt := open.sentAt
		if open.peer != peer {
			sentAt -= c.selectRequester(key).GetTimeout()
		}
		c.window.recordResponse(c.now, sentAt, size, c.requestedBytes)
		c.recordPromptRange(sentPoll{key, peer, sentAt}, size)
		c.ranges.SetMinTimeout(c.computeMinRangeTimeout(c.now - sentAt))
	}
	c.selectRequester(key).RecordResponse(c.now, key, peer, requester.OutcomeComplete)
	c.removeRequest(key)
	c.holder, c.progressAt, c.refusalCount, c.consecutiveBlockFailureCount = peer, c.now, 0, 0
}

// computeMinRangeTimeout keeps a range from timing out in the link's queue, which its retry would double.
// responseTime is that of the latest response, whose request is still open.
func (c *Client) computeMinRangeTimeout(responseTime time.Duration) time.Duration {
	if c.isLinkNarrow() {
		return maxBackoff
	}
	queueTime := c.window.fullResponseTime
	// The smallest window cannot shrink to shorten the queue, and its first median was measured while the queue grew.
	if c.window.bytes == minWindowBytes && !c.hasCredit() {
		queueTime = max(queueTime, responseTime)
	}
	return min(rangeTimeoutFactor*queueTime, maxBackoff)
}

// recordRefusal passes the request to another peer at once.
func (c *Client) recordRefusal(key request, peer transport.PeerID, backoff time.Duration) {
	c.selectRequester(key).RecordRefusal(c.now, key, peer, min(backoff, maxBackoff))
	if open := c.openRequests[key]; open != nil && open.peer == peer {
		open.peer = noPeer
	}
}

// clearRefusals restores the weight of the peers that have responded, since the requests now concern later heights than
// those that they lacked. Otherwise peers that have pruned a height would be drawn less often than untried, silent ones.
func (c *Client) clearRefusals() {
	for index := range c.peers {
		if c.peers[index].silentFrom == 0 {
			for _, source := range c.listRequesters() {
				source.ClearFailures(transport.PeerID(index))
			}
		}
	}
}

// recordFailure counts a timeout, or a response without valid data.
func (c *Client) recordFailure(failed request) {
	switch {
	case c.snapshot != nil:
		c.snapshotFailureCount++
	case failed.query != queryBackfill && c.isForNextBlock(failed):
		c.blockFailureCount++
		c.consecutiveBlockFailureCount++
	}
}

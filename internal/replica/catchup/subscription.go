package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// pollInterval is the pause after a response that had a peer's latest certificate.
	pollInterval = 400 * time.Millisecond
	// After maxDelayedPolls polls in a row have waited for maxPushQueueDelay, the client only polls for pushBackoff.
	maxDelayedPolls   = 3
	maxPushQueueDelay = 250 * time.Millisecond
	pushBackoff       = 30 * time.Second
)

// Near the end of the chain one peer, the source, pushes each certificate with its blocks:
//
//  1. The source sends only while it has credit, so a slow link gets fewer certificates for more blocks.
//  2. Blocks that exceed the credit are left out, and are then requested from all peers.
//  3. The client also polls other peers. One that proves a block well before the source
//     replaces it, so no claim can attract the subscription, and a silent source costs one poll interval.
//  4. Certificates can be larger than their blocks. If the pushes fill the link, the polls replace them.
type subscriptionState struct {
	// source is noPeer without a subscription.
	source transport.PeerID
	// credit is the number of bytes granted to the source and not received.
	credit       int
	pushedHeight chain.Height
	// formerSource ended the last subscription with formerCredit, so its pushes may still be in transit.
	formerSource transport.PeerID
	formerCredit int
	// fasterPeer, unless it is noPeer, becomes the source at replaceAt if pushedHeight is below polledHeight.
	fasterPeer       transport.PeerID
	polledHeight     chain.Height
	replaceAt        time.Duration
	pollAt           time.Duration
	delayedPollCount int
	subscribeAt      time.Duration
}

// startSubscription only ends the last one while blocks or a probe are queued on the link.
func (c *Client) startSubscription(peer transport.PeerID) {
	c.cancelSubscription()
	hasBacklog := c.window.isLinkCongested || c.probe != nil || (c.requestedBytes != 0 && !c.IsCaughtUp())
	if c.mode == modeMonitoring || c.now < c.subscribeAt || hasBacklog || c.isLinkNarrow() {
		return
	}
	c.source, c.credit, c.pushedHeight = peer, 0, c.GetProvenCommit().Height
	c.sendRequest(peer, request{query: querySubscribe, height: c.pushedHeight + 1, argument: uint64(c.getTargetEra())})
}

func (c *Client) cancelSubscription() {
	if c.source != noPeer {
		c.sendRequest(c.source, request{query: querySubscribe})
		c.formerSource, c.formerCredit = c.source, c.credit
	}
	c.source, c.fasterPeer = noPeer, noPeer
}

func (c *Client) advanceSubscription() {
	switch {
	case c.isLinkNarrow():
		c.cancelSubscription()
	case c.fasterPeer == noPeer:
	case c.pushedHeight >= c.polledHeight:
		c.fasterPeer = noPeer
	// On a full link, a push in transit arrives before the response to a later request for its block.
	case c.isBlockInTransit(c.pushedHeight + 1):
	case c.now >= c.replaceAt:
		c.startSubscription(c.fasterPeer)
	default:
		c.scheduleAdvance(c.replaceAt)
	}
	if len(c.queue) >= targetCommitCount {
		return
	}
	// Pushes and requests share the window. A grant of less than a quarter of it is not worth a message.
	grant := c.window.bytes - c.requestedBytes - c.credit
	switch {
	case c.source == noPeer || grant < minWindowBytes/4 || c.queuedBytes >= maxBufferedBytes:
	// The source may have fallen behind the poll in transit, whose blocks would then arrive twice.
	case c.isLinkFull():
		c.cancelSubscription()
	default:
		c.credit += grant
		c.sendRequest(c.source, request{query: queryCredit, argument: uint64(grant)})
	}
	if c.isPending(queryCommits) {
		return
	}
	if c.now < c.pollAt {
		c.scheduleAdvance(c.pollAt)
		return
	}
	next := c.GetProvenCommit().Height + 1
	c.addRequest(request{query: queryCommits, height: next, argument: uint64(c.getTargetEra())}, 0)
}

func (c *Client) handlePoll(peer transport.PeerID, received *response) error {
	provenHeight, sentAt := c.GetProvenCommit().Height, c.takeSentPoll(received.request, peer)
	if received.certificate == nil && (received.earliest > received.height || c.getTargetHeight() > provenHeight) {
		return errUnavailable
	}
	if received.certificate != nil {
		if err := c.queueCommits(received); err != nil || c.mode == modeIdle {
			return err
		}
	}
	polledHeight := c.GetProvenCommit().Height
	isLatest := polledHeight == provenHeight || received.last <= polledHeight
	polled := marker{height: max(polledHeight, c.getTargetHeight()), learnedAt: sentAt}
	c.recordPeerService(peer, sentAt, received.content)
	// A later attempt has overtaken this one, so its delay is the peer's and not the link's.
	if sentAt < c.lastPollSentAt {
		return nil
	}
	c.lastPollSentAt = sentAt
	c.roundTrip = min(cmp.Or(c.roundTrip, noDeadline), c.now-polled.learnedAt)
	c.measureLinkQueue(c.now - polled.learnedAt)
	if !c.window.isLinkCongested && received.last > c.getHeight() {
		c.promptPoll = sentPoll{received.request, peer, sentAt}
	}
	if isLatest || polled.height > polledHeight {
		c.markers = append(c.markers, polled)
	}
	if !isLatest || polledHeight < c.getTargetHeight() {
		return nil
	}
	c.pollAt = c.now + pollInterval
	// The lag is measured from the last poll, so a poll's wait in a queue must not postpone the next one.
	if c.isLinkNarrow() {
		c.pollAt = sentAt + c.roundTrip + pollInterval
	}
	c.recordPoll(polled)
	if !c.isConnected(c.source) {
		c.startSubscription(peer)
	} else if polledHeight > provenHeight && c.fasterPeer == noPeer {
		c.fasterPeer, c.polledHeight, c.replaceAt = peer, polledHeight, c.now+c.getResponseTime()
	}
	return nil
}

// isDelayed reports whether responseTime includes a wait in a queue.
func (c *Client) isDelayed(responseTime time.Duration) bool {
	return responseTime >= c.roundTrip*3/2+maxPushQueueDelay
}

// isLinkNarrow reports whether a slow link has failed its probe. A link that drops packets instead of
// queueing them delays no poll, while its source falls behind and the pushed blocks arrive twice.
func (c *Client) isLinkNarrow() bool {
	return c.failedProbeCount != 0 && c.passedAt == 0 && c.isDelayed(c.getWindowTime())
}

// isLinkFull reports whether the link is slow, and the last poll or the open one is delayed.
func (c *Client) isLinkFull() bool {
	isOverdue := func(sent sentPoll) bool { return sent.sentAt > c.lastPollSentAt && c.isDelayed(c.now-sent.sentAt) }
	return c.isDelayed(c.getWindowTime()) && (c.window.isLinkCongested || slices.ContainsFunc(c.sentPolls, isOverdue))
}

func (c *Client) measureLinkQueue(pollTime time.Duration) {
	c.window.isLinkCongested = c.isDelayed(pollTime)
	if c.source == noPeer || !c.window.isLinkCongested {
		c.delayedPollCount = 0
		return
	}
	c.delayedPollCount++
	if c.delayedPollCount == maxDelayedPolls {
		c.cancelSubscription()
		c.subscribeAt = c.now + pushBackoff
	}
}

func (c *Client) handlePush(received *response) error {
	c.credit -= received.size
	if received.certificate == nil || received.height > c.GetProvenCommit().Height+1 || received.height <= c.pushedHeight {
		// The source lacks the blocks, or the push belongs to an earlier subscription.
		c.cancelSubscription()
		return nil
	}
	if err := c.verifyHeldPart(received); err != nil {
		return err
	}
	if err := c.queueCommits(received); err != nil {
		return err
	}
	c.pushedHeight = min(received.certificate.Commit.Height, c.GetProvenCommit().Height)
	return c.queueRecords(received)
}

// handleFormerPush takes a push that was in transit when its subscription ended, which saves a request for its blocks.
func (c *Client) handleFormerPush(received *response) error {
	c.formerCredit -= received.size
	if received.certificate == nil || received.height > c.GetProvenCommit().Height+1 {
		return nil
	}
	if err := c.queueCommits(received); err != nil {
		return err
	}
	return c.queueRecords(received)
}

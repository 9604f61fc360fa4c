package catchup

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// acknowledgmentTimeout, after a round trip, covers one retransmission of an acknowledgment.
const acknowledgmentTimeout = 300 * time.Millisecond

// requestAcknowledgment precedes each attempt. On a narrow link a range has a long timeout, and a duplicate is
// expensive. The small response to an earlier request on the same connection tells a slow transfer from a paused peer.
func (c *Client) requestAcknowledgment(key request, open *openRequest) {
	if open.awaitsAcknowledgment = key.query == queryBlocks && c.isLinkNarrow(); open.awaitsAcknowledgment {
		c.sendRequest(open.peer, request{query: queryRange})
	}
}

// recordAcknowledgments follows any message of peer.
func (c *Client) recordAcknowledgments(peer transport.PeerID) {
	for _, open := range c.openRequests {
		open.awaitsAcknowledgment = open.awaitsAcknowledgment && open.peer != peer
	}
}

// failUnacknowledgedRanges passes a range to another peer once a later poll has overtaken its acknowledgment.
func (c *Client) failUnacknowledgedRanges() {
	for key, open := range c.openRequests {
		if !open.awaitsAcknowledgment || open.peer == noPeer || c.lastPollSentAt <= open.sentAt {
			continue
		}
		if deadline := open.sentAt + c.roundTrip + acknowledgmentTimeout; c.now < deadline {
			c.scheduleAdvance(deadline)
			continue
		}
		c.peers[open.peer].silentFrom = c.now
		c.recordRefusal(key, open.peer, maxBackoff)
	}
}

package catchup

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// minStalledRangeAge is the least age at which a range counts as stalled.
const minStalledRangeAge = time.Second

// repeatStalledRange sends the request for the next block to a second peer. On a narrow link its timeout is so long
// that one paused peer would take the node beyond maxCurrentLag. A duplicate is expensive there, so it requires that
// half of that lag has passed, and that the range is older than a typical one and a later request has overtaken it.
func (c *Client) repeatStalledRange() {
	if !c.isLinkNarrow() || !c.IsRecent() {
		return
	}
	for key, open := range c.openRequests {
		if key.query != queryBlocks || !c.isForNextBlock(key) || open.isRepeated || open.peer == noPeer ||
			open.peer == c.promptPoll.peer || c.promptPoll.sentAt <= open.sentAt {
			continue
		}
		if repeatAt := max(open.sentAt+max(minStalledRangeAge, c.getWindowTime()), c.reached.learnedAt+maxCurrentLag/2); c.now < repeatAt {
			c.scheduleAdvance(repeatAt)
			continue
		}
		open.repeatPeer, open.isRepeated = c.promptPoll.peer, true
		c.sendRequest(open.repeatPeer, key)
	}
}

// recordPromptRange counts a range of size bytes as a prompt poll if it waited in no queue, since polls can go to paused peers too.
func (c *Client) recordPromptRange(sent sentPoll, size int) {
	if sent.query != queryBlocks || sent.sentAt <= c.promptPoll.sentAt || c.window.peakRate == 0 {
		return
	}
	if transferTime := time.Duration(float64(size) / c.window.peakRate * float64(time.Second)); !c.isDelayed(c.now - sent.sentAt - transferTime) {
		c.promptPoll = sent
	}
}

// tryTakeRepeat reports whether a response of peer is the first to a request of repeatStalledRange.
func (c *Client) tryTakeRepeat(peer transport.PeerID, key request) bool {
	open := c.openRequests[key]
	if open == nil || open.repeatPeer != peer {
		return false
	}
	open.repeatPeer = noPeer
	return true
}

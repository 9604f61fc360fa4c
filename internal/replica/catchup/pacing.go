package catchup

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A validator spreads its download over time while the network finalizes without it. At full speed,
// many that return together saturate the processors and links that live rounds need (journal/catch-up.md).
const (
	// The download is planned to end after a random time in this range, so that
	// validators that return together fetch the current era's units at different times.
	minPacingTime, maxPacingTime = 28 * time.Second, 38 * time.Second
	// minPacedBytes is the least that is fetched in that time, so a short download ends sooner.
	minPacedBytes = 96 << 20
	// pacedResponseBytes is the size of a paced range of blocks, which either side handles in a few milliseconds.
	pacedResponseBytes = 256 << 10
	// stallTimeout is the time without a new block at the peers after which the network may be waiting for this validator.
	stallTimeout = 4 * time.Second
)

type pacingState struct {
	pacingTime, pacingEnd time.Duration
	nextRequestAt         time.Duration
	// claimedHeight follows the median of the peers' last heights, which last rose at claimRaisedAt.
	// It is unverified, so it only chooses between the full speed and the planned one.
	claimedHeight chain.Height
	claimRaisedAt time.Duration
}

// startPacing leaves an observer or archive at full speed, because it may have any amount to fetch and no deadline.
func (c *Client) startPacing() {
	if c.config.Follow || c.config.Store.IsArchive() {
		return
	}
	duration := minPacingTime + time.Duration(c.random.Int64N(int64(maxPacingTime-minPacingTime)))
	c.pacingState = pacingState{pacingTime: duration, pacingEnd: c.now + duration, claimRaisedAt: c.now}
	for index := range c.peers {
		c.peers[index].hasClaim = false
	}
}

func (c *Client) isPaced() bool { return c.now < min(c.pacingEnd, c.claimRaisedAt+stallTimeout) }

func (c *Client) updateClaimedHeight() {
	if c.now >= c.pacingEnd {
		return
	}
	var heights []chain.Height
	for index := range c.peers {
		if state := &c.peers[index]; state.hasClaim {
			heights = append(heights, state.last)
		}
	}
	slices.Sort(heights)
	// The peers of a stalled network differ by a few blocks, which must not count as progress again and again.
	if median := heights[(len(heights)-1)/2]; median > c.claimedHeight {
		c.claimedHeight, c.claimRaisedAt = median, c.now
	} else if c.claimedHeight-median > currentDistance {
		c.claimedHeight = median
	}
}

// estimateChunkSize does not trust a single chunk, which may be the short end of a file.
func (c *Client) estimateChunkSize() int {
	if c.receivedChunkCount < 2 {
		return targetResponseBytes
	}
	return c.largestChunkSize
}

// estimateRemainingBytes returns the size of the chunks and blocks that remain after asked.
func (c *Client) estimateRemainingBytes(asked request) float64 {
	last := max(c.claimedHeight, c.GetProgress().TargetHeight, asked.height)
	return float64(len(c.missingChunks)*c.estimateChunkSize()) + float64(last-asked.height)*float64(c.averageRecordSize)
}

// sendPacedRequest is sendRequest for a response of about size bytes. It also returns false if the request is not due.
func (c *Client) sendPacedRequest(asked request, size int) bool {
	if !c.isPaced() {
		return c.sendRequest(asked)
	}
	if !c.hasReached(c.nextRequestAt) || !c.sendRequest(asked) {
		return false
	}
	bytesPerSecond := max(minPacedBytes/c.pacingTime.Seconds(), c.estimateRemainingBytes(asked)/(c.pacingEnd-c.now).Seconds())
	c.nextRequestAt = c.now + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
	return true
}

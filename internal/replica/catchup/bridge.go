package catchup

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// bridgeFailureCount is the number of failed polls after which the client turns to its own later blocks.
const bridgeFailureCount = 2

// A poll needs one peer that has every block up to a certificate, and each peer may lack another one. A node that
// holds blocks above those that it lacks needs no certificate: their hash chain proves the missing commits downward.
type bridgeState struct {
	// bridgeCommits descend from the lowest stored block above the last commit.
	bridgeCommits []chain.Commit
}

// requestBridge requests the blocks below bridgeCommits while polls fail.
func (c *Client) requestBridge() {
	height := c.getHeight()
	if count := len(c.bridgeCommits); count != 0 && (len(c.queue) != 0 || c.bridgeCommits[count-1].Height <= height+1) {
		c.bridgeCommits = nil
		c.cancelRequests(queryBackfill)
	}
	if !c.IsActive() || len(c.queue) != 0 || c.blockFailureCount < bridgeFailureCount || c.isPending(queryBackfill) {
		return
	}
	if len(c.bridgeCommits) == 0 {
		commit, found := c.config.Store.FindLaterCommit(height + 2)
		if !found || commit.Height-height > maxCommitCount {
			return
		}
		c.bridgeCommits = []chain.Commit{commit}
	}
	c.addRequest(buildBackfillRequest(chain.HeightRange{First: height + 1, Last: c.bridgeCommits[len(c.bridgeCommits)-1].Height - 1}), 0)
}

// handleBridge extends bridgeCommits, and queues them once they reach the last commit.
func (c *Client) handleBridge(received *response) error {
	last, previousCount := c.config.Store.GetLastCommit(), len(c.bridgeCommits)
	if previousCount == 0 {
		return nil
	}
	lowest := c.bridgeCommits[previousCount-1]
	for _, record := range received.records {
		if record.Commit.ComputeHash() != lowest.Previous || record.Commit.Height <= last.Height {
			break
		}
		lowest, c.bridgeCommits = record.Commit, append(c.bridgeCommits, record.Commit)
	}
	// A mismatch is no fault of the peer if a damaged ledger has computed this node's own commit.
	if len(c.bridgeCommits) == previousCount {
		return errUnavailable
	}
	if lowest.Previous == last.ComputeHash() && len(c.queue) == 0 {
		for _, commit := range slices.Backward(c.bridgeCommits[1:]) {
			c.queue = append(c.queue, queuedBlock{commit: commit})
		}
	}
	return nil
}

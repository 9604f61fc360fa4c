package catchup

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A poll stays open while pushes pass its height, the peers prune that block, and the source of the pushes fails.
func TestFollowerReplacesAPollWhoseHeightItHasPassed(t *testing.T) {
	t.Parallel()
	live := newLiveChain(t, 120, 100, 100*time.Millisecond, true)
	live.runToHeight(20)
	var prunedHeight chain.Height
	setBehavior := func(modify behavior) {
		for peer := range live.behaviors {
			live.behaviors[peer] = modify
		}
	}
	setBehavior(func(requested request, _ *response) time.Duration {
		if requested.query != queryCommits {
			return 0
		}
		prunedHeight = requested.height
		return noDeadline
	})
	live.runToHeight(45)
	if prunedHeight == 0 || live.node.GetHeight() <= prunedHeight {
		t.Fatalf("the node has height %d and polls height %d, expected pushes beyond an open poll", live.node.GetHeight(), prunedHeight)
	}
	setBehavior(func(requested request, sent *response) time.Duration {
		if requested.query == querySubscribe {
			return noDeadline
		} else if requested.query == queryCommits && requested.height <= prunedHeight {
			sent.earliest, sent.certificate, sent.commits = prunedHeight+1, nil, nil
		}
		return 0
	})
	// The chain then stalls, so no later snapshot ends the wait.
	testutil.RequireNoError(t, live.source.AppendUntil(46))
	testutil.RequireNoError(t, live.runUntil(20*time.Second, func() bool { return live.node.GetHeight() == 46 }))
}

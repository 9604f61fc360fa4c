package requester

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The holders respond with progress just before each timeout.
func TestSlowHoldersNeitherKeepTheRequestNorRaiseTheTimeout(t *testing.T) {
	const hostileCount, attemptCount = 40, 400
	getRank := func(_ int, peer transport.PeerID) Rank {
		if peer < hostileCount {
			return RankHolder
		}
		return RankOther
	}
	for honestOutcome, maxHostileCount := range map[Outcome]int{OutcomePartial: attemptCount / 5, OutcomeEmpty: attemptCount * 2 / 3} {
		requester := newTestRequester(slices.Repeat([]chain.Weight{1}, 300), 1)
		requester.AddRequest(0, 0)
		var now time.Duration
		hostileAttemptCount := 0
		for index := range attemptCount {
			request, sentAt := waitForRequest(t, requester, now, getRank)
			outcome, responseTime := honestOutcome, time.Millisecond
			if request.Peer < hostileCount {
				outcome, responseTime = OutcomePartial, requester.GetTimeout()-1
				hostileAttemptCount++
			}
			now = sentAt + responseTime
			requester.RecordResponse(now, 0, request.Peer, outcome)
			if timeout := requester.GetTimeout(); index > maxSampleCount && timeout != minTimeout {
				t.Fatalf("timeout is %s after %d attempts, expected %s", timeout, index, minTimeout)
			}
		}
		if hostileAttemptCount == 0 || hostileAttemptCount > maxHostileCount {
			t.Errorf("the holders got %d of %d attempts, expected 1 to %d", hostileAttemptCount, attemptCount, maxHostileCount)
		}
	}
}

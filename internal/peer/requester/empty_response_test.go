package requester

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Peer 1 claims to hold the data, and responds without it just before each timeout.
func TestEmptyResponsesOfAHolderDoNotPreserveTheTimeoutOfAPastDelay(t *testing.T) {
	requester, now := newDelayedRequester(t)
	for key := range 3 {
		requester.AddRequest(key, now)
		request, sentAt := waitForRequest(t, requester, now, func(_ int, peer transport.PeerID) Rank {
			if peer == 1 {
				return RankHolder
			}
			return RankOther
		})
		if !requester.IsAttracted(key, 1) {
			t.Fatalf("request %d went to peer %d, expected the holder", key, request.Peer)
		}
		now = sentAt + requester.GetTimeout() - time.Millisecond
		requester.RecordResponse(now, key, 1, OutcomeEmpty)
		requester.RemoveRequest(key)
	}
	if timeout := requester.GetTimeout(); timeout != maxBackoff {
		t.Errorf("timeout is %s, expected %s", timeout, maxBackoff)
	}
}

package catchup

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

// The smallest window takes longer on these links than the initial timeout of a range.
func TestRangesDoNotTimeOutInTheQueueOfASlowLink(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 7, 120, 4000)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 120)
	for _, bytesPerSecond := range []int{120_000, 160_000, 200_000} {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 0), source, 1)
		f.bytesPerSecond = bytesPerSecond
		responseCounts := map[request]int{}
		for peer := range f.behaviors {
			f.behaviors[peer] = func(key request, _ *response) time.Duration {
				responseCounts[key]++
				return 0
			}
		}
		f.requireCaughtUp(time.Minute)
		for key, count := range responseCounts {
			if key.query == queryBlocks && count != 1 {
				t.Errorf("at %d bytes/s the range at height %d was sent %d times, expected once", bytesPerSecond, key.height, count)
			}
		}
	}
}

func TestQueuedPollDoesNotPostponeTheNextOnANarrowLink(t *testing.T) {
	const queueDelay = 300 * time.Millisecond
	live := newLiveChain(t, 80, 10_000, 100*time.Millisecond, true)
	live.runToHeight(20)
	live.client.failedProbeCount, live.client.window.fullResponseTime = 1, minStalledRangeAge
	live.setExtraDelay(queueDelay)
	pollCount, start := live.requestCounts[queryCommits], live.now
	live.runToHeight(80)
	interval := (live.now - start) / time.Duration(live.requestCounts[queryCommits]-pollCount)
	if limit := roundTrip + pollInterval + queueDelay/3; interval > limit || !live.client.isLinkNarrow() {
		t.Errorf("the mean interval of polls is %s, expected at most %s on a narrow link", interval, limit)
	}
}

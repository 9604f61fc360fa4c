package catchup

import (
	"testing"
	"time"
)

func TestWithheldRangeOnANarrowLinkIsRepeatedBeforeItsTimeout(t *testing.T) {
	live := newLiveChain(t, 120, 10_000, 100*time.Millisecond, true)
	live.runToHeight(20)
	live.client.failedProbeCount, live.client.window.fullResponseTime = 1, minStalledRangeAge
	live.runToHeight(40)
	if !live.client.isLinkNarrow() || live.client.ranges.GetTimeout() < maxBackoff {
		t.Fatalf("the timeout of a range is %s, expected %s on a narrow link", live.client.ranges.GetTimeout(), maxBackoff)
	}
	responseCounts, withheld := map[request]int{}, request{}
	for peer := range live.behaviors {
		live.behaviors[peer] = func(key request, _ *response) time.Duration {
			if key.query != queryBlocks {
				return 0
			}
			if responseCounts[key]++; withheld == (request{}) {
				withheld = key
				return noDeadline
			}
			return 0
		}
	}
	if lag := live.runToHeight(120); lag >= maxBackoff || responseCounts[withheld] != 2 {
		t.Errorf("lag is %s after %d requests for the withheld range, expected under %s after 2", lag, responseCounts[withheld], maxBackoff)
	}
	for key, count := range responseCounts {
		if key != withheld && count != 1 {
			t.Errorf("the range at height %d was requested %d times, expected once", key.height, count)
		}
	}
}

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

// After the withheld range, every poll is delayed, so only a later range shows that the link is idle.
func TestWithheldRangeIsRepeatedAfterAPromptLaterRange(t *testing.T) {
	for rangeDelay, isRepeatExpected := range map[time.Duration]bool{0: true, 2 * maxPushQueueDelay: false} {
		live := newLiveChain(t, 80, 10_000, 100*time.Millisecond, true)
		live.runToHeight(20)
		live.client.failedProbeCount, live.client.window.fullResponseTime = 1, minStalledRangeAge
		live.runToHeight(40)
		live.client.window.peakRate = 1 << 20
		withheld, attemptCount := request{}, 0
		for peer := range live.behaviors {
			live.behaviors[peer] = func(key request, _ *response) time.Duration {
				switch {
				case key.query != queryBlocks:
					return maxPushQueueDelay + roundTrip
				case attemptCount == 0 || key == withheld:
					withheld, attemptCount = key, attemptCount+1
					return time.Minute
				}
				return rangeDelay
			}
		}
		live.runToHeight(70)
		if attemptCount == 0 || (attemptCount == 2) != isRepeatExpected {
			t.Errorf("%d attempts before the timeout with later ranges delayed by %s, expected a repeat: %t", attemptCount, rangeDelay, isRepeatExpected)
		}
	}
}

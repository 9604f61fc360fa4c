package catchup

import (
	"testing"
	"time"
)

func TestProbeCorrectsTheRoundTripOfQueuedPolls(t *testing.T) {
	const queueDelay = 200 * time.Millisecond
	live := newLiveChain(t, 30, 100, 100*time.Millisecond, true)
	for peer := range live.behaviors {
		live.behaviors[peer] = func(key request, _ *response) time.Duration {
			if key.query == queryCommits {
				return queueDelay
			}
			return 0
		}
	}
	live.runToHeight(20)
	if measured := live.client.GetRoundTrip(); measured < roundTrip+queueDelay {
		t.Fatalf("the round trip of the polls is %s, expected at least %s", measured, roundTrip+queueDelay)
	}
	live.client.startProbe(minProbeTime)
	live.runToHeight(25)
	if measured := live.client.GetRoundTrip(); measured < roundTrip || measured >= roundTrip+queueDelay {
		t.Errorf("the round trip is %s after a probe, expected %s without the queue", measured, roundTrip)
	}
}

func TestLinkIsProbedAgainOnceTheRequiredRateHasFallen(t *testing.T) {
	const blockTime = 100 * time.Millisecond
	live, liveFactor := newLiveChain(t, 900, 10_000, blockTime, false), 2
	live.client.config.EstimateLiveBytes = func(blockBytes int) int { return liveFactor * blockBytes }
	live.bytesPerSecond, live.now = 200_000, 10*time.Second
	for live.client.joinAt < live.now+maxProbeBackoff/3 && live.source.GetHeight() < 800 {
		live.runToHeight(max(live.source.GetHeight(), 100) + 10)
	}
	retryAt, requestCount := live.client.joinAt, live.requestCounts[queryPadding]
	liveFactor = 1
	live.runToHeight(live.source.GetHeight() + 50)
	if live.now >= retryAt || live.requestCounts[queryPadding] == requestCount {
		t.Errorf("no probe until %s, expected one before the end of the pause at %s", live.now, retryAt)
	}
}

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

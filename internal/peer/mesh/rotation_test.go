package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverOutsideTheUrgentStateReplacesValidators(t *testing.T) {
	t.Parallel()
	for name, interval := range map[string]time.Duration{"periodically": 50 * time.Millisecond, "on request": time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, observerConnectionCount+2)
			f.startValidators()
			observer := f.startMesh(f.buildObserverConfig(), func(durations *timing) {
				durations.slowRotationInterval, durations.maxSleep = interval, 50*time.Millisecond
			})
			testutil.WaitUntil(t, testTimeout, "every validator was connected once", func() bool {
				peers := observer.ListPeers()
				for _, stats := range peers {
					if interval == time.Hour {
						observer.ReplacePeer(stats.ID)
					}
				}
				return !slices.ContainsFunc(peers, func(stats PeerStats) bool { return stats.ConnectCount == 0 })
			})
		})
	}
}

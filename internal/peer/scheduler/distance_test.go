package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	distantRoundTrip = 150 * time.Millisecond
	// chainBytesPerSecond is the data rate of a chain with 3,000 transfers/s.
	chainBytesPerSecond = 400 << 10
)

// measureHonestRate returns the bytes per second that peer 0 gets, which acknowledges each response after
// honestRoundTrip. Twelve other validators always have a request open, and read 256 KiB/s.
func measureHonestRate(honestRoundTrip, hostileRoundTrip time.Duration) int {
	const hostileCount, hostileBytesPerSecond, honestResponseBytes, duration = 12, 256 << 10, 256 << 10, 30 * time.Second
	uplink := drainingUplink{}
	scheduler := New(slices.Repeat([]chain.Weight{1}, 1+hostileCount), uplink)
	scheduler.SetRoundTripFunc(func(peer transport.PeerID) (time.Duration, bool) {
		if peer == 0 {
			return honestRoundTrip, true
		}
		return hostileRoundTrip, true
	})
	content := make([]byte, 512<<10)
	var honestBytes int
	var acknowledgedAt time.Duration
	isQueued := false
	for now := time.Duration(0); now < duration; now += minPollInterval {
		if now >= acknowledgedAt && !isQueued {
			uplink[0] = 0
			isQueued = scheduler.EnqueueResponse(now, 0, ClassCatchUp, func(int) ([]byte, int) { return content[:honestResponseBytes], 0 }) == 0
		}
		for peer := transport.PeerID(1); peer <= hostileCount; peer++ {
			uplink[peer] = max(0, uplink[peer]-hostileBytesPerSecond/int(time.Second/minPollInterval))
			scheduler.EnqueueResponse(now, peer, ClassCatchUp, func(int) ([]byte, int) { return content, 0 })
		}
		scheduler.SendResponses(now, ClassCatchUp, func(peer transport.PeerID, message []byte) {
			if uplink[peer] += len(message); peer == 0 {
				honestBytes, acknowledgedAt, isQueued = honestBytes+len(message), now+honestRoundTrip, false
			}
		})
	}
	return honestBytes / int(duration/time.Second)
}

func TestSlowReadersLeaveADistantPeerTheRateOfTheChain(t *testing.T) {
	if rate := measureHonestRate(distantRoundTrip, time.Millisecond); rate < 2*chainBytesPerSecond {
		t.Errorf("the distant peer got %d bytes/s, expected at least %d", rate, 2*chainBytesPerSecond)
	}
}

func TestDistantSlowReadersLeaveANearPeerTheRateOfTheChain(t *testing.T) {
	if rate := measureHonestRate(10*time.Millisecond, time.Second); rate < 2*chainBytesPerSecond {
		t.Errorf("the near peer got %d bytes/s, expected at least %d", rate, 2*chainBytesPerSecond)
	}
}

func TestKnownIssueDistantSlowReadersStarveADistantPeer(t *testing.T) {
	rate := measureHonestRate(distantRoundTrip, distantRoundTrip)
	testutil.ExpectFailure(t, "slow readers at a round trip of 150 ms share the window of an honest peer as far away", func() error {
		if rate < chainBytesPerSecond {
			return fmt.Errorf("the honest peer got %d bytes/s, expected at least %d", rate, chainBytesPerSecond)
		}
		return nil
	})
}

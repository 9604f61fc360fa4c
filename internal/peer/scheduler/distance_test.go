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

func TestDistantSlowReadersLeaveADistantPeerTheRateOfTheChain(t *testing.T) {
	for _, honestRoundTrip := range []time.Duration{distantRoundTrip, 2 * distantRoundTrip} {
		for _, hostileRoundTrip := range []time.Duration{honestRoundTrip, time.Second} {
			if rate := measureHonestRate(honestRoundTrip, hostileRoundTrip); rate < 2*chainBytesPerSecond {
				t.Errorf("with round trips of %s and %s, the honest peer got %d bytes/s, expected at least %d",
					honestRoundTrip, hostileRoundTrip, rate, 2*chainBytesPerSecond)
			}
		}
	}
}

// measureTimelyReaders serves 40 distant validators that always have a request open. Peer 0 acknowledges each response
// after distantRoundTrip, and the others every second one after slowDelay. It returns the rate of peer 0 and the peak of
// the unacknowledged bytes.
func measureTimelyReaders(slowDelay time.Duration) (honestRate, maxUnsentBytes int) {
	const peerCount, duration = 40, 60 * time.Second
	uplink := drainingUplink{}
	scheduler := New(slices.Repeat([]chain.Weight{1}, peerCount), uplink)
	scheduler.SetRoundTripFunc(func(transport.PeerID) (time.Duration, bool) { return distantRoundTrip, true })
	content := make([]byte, 256<<10)
	var acknowledgedAt [peerCount]time.Duration
	var responseCounts [peerCount]int
	for now := time.Duration(0); now < duration; now += minPollInterval {
		unsentBytes := 0
		for peer := range transport.PeerID(peerCount) {
			if now >= acknowledgedAt[peer] {
				uplink[peer], acknowledgedAt[peer] = 0, NoDeadline
				if scheduler.EnqueueResponse(now, peer, ClassCatchUp, func(int) ([]byte, int) { return content, 0 }) != 0 {
					acknowledgedAt[peer] = now
				}
			}
			unsentBytes += uplink[peer]
		}
		maxUnsentBytes = max(maxUnsentBytes, unsentBytes)
		scheduler.SendResponses(now, ClassCatchUp, func(peer transport.PeerID, message []byte) {
			uplink[peer], acknowledgedAt[peer] = len(message), now+distantRoundTrip
			if responseCounts[peer]++; peer != 0 && responseCounts[peer]%2 == 0 {
				acknowledgedAt[peer] = now + slowDelay
			}
		})
	}
	return responseCounts[0] * len(content) / int(duration/time.Second), maxUnsentBytes
}

func TestAlternatingReadersLeaveADistantPeerTheRateOfTheChain(t *testing.T) {
	if rate, _ := measureTimelyReaders(time.Second); rate < chainBytesPerSecond {
		t.Errorf("the honest peer got %d bytes/s, expected at least %d", rate, chainBytesPerSecond)
	}
}

func TestExtensionBoundsTheUnsentBytesOfDistantPeers(t *testing.T) {
	limit := (2 + extensionFactor) * classLimits[ClassCatchUp].maxUnsentBytes
	if _, unsentBytes := measureTimelyReaders(distantRoundTrip); unsentBytes > limit {
		t.Errorf("the peak is %d unsent bytes, expected at most %d", unsentBytes, limit)
	}
}

func TestKnownIssueSlowReadersStarveAPeerBeyondTheWindowDuration(t *testing.T) {
	rate := measureHonestRate(windowDuration, windowDuration)
	testutil.ExpectFailure(t, "at a round trip of 400 ms, no acknowledgment tells an honest peer from a slow reader", func() error {
		if rate < chainBytesPerSecond {
			return fmt.Errorf("the honest peer got %d bytes/s, expected at least %d", rate, chainBytesPerSecond)
		}
		return nil
	})
}

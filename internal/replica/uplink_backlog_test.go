package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestPausedPeerDelaysOnlyOneDrain(t *testing.T) {
	const backlogBytes = 2 * drainStartBytes
	var state drainState
	for _, step := range []struct {
		now                              time.Duration
		promptPeerBytes, expectedMaxSize int
	}{
		{time.Second, backlogBytes, 0},
		{time.Second + maxDrainDuration, 0, smallPayloadBytes},
		{20 * time.Second, backlogBytes, 0},
		{20*time.Second + time.Millisecond, backlogBytes, 0},
		{20*time.Second + 2*time.Millisecond, 0, smallPayloadBytes},
	} {
		if maxSize := state.advanceDrain(step.now, map[transport.PeerID]int{1: step.promptPeerBytes, 2: backlogBytes}, 1<<20); maxSize != step.expectedMaxSize {
			t.Errorf("the payload limit at %s is %d, expected %d", step.now, maxSize, step.expectedMaxSize)
		}
	}
}

// The validator broadcasts 40 KiB every 25 ms, and its only peer acknowledges each after ackDelay.
func TestBroadcastsInTransitStartNoDrain(t *testing.T) {
	const size, interval, roundTrip = 40 << 10, 25 * time.Millisecond, 200 * time.Millisecond
	for ackDelay, isDrainExpected := range map[time.Duration]bool{roundTrip: false, 2 * roundTrip: true} {
		var state drainState
		for now := interval; now < time.Second && state.drainDeadline == 0; now += interval {
			unsentBytes := size * int(min(now, ackDelay)/interval-1)
			state.advanceDrain(now, map[transport.PeerID]int{1: state.computeBacklogBytes(now, unsentBytes, roundTrip)}, size)
			state.recordBroadcast(now, size)
		}
		if isDraining := state.drainDeadline != 0; isDraining != isDrainExpected {
			t.Errorf("ackDelay %s: isDraining is %t, expected %t", ackDelay, isDraining, isDrainExpected)
		}
	}
}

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

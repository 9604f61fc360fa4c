package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
)

// Otherwise a long idle round would count as a pause.
func TestRegisteredProcessSleepsAtMostThePauseCheckInterval(t *testing.T) {
	f := newFirstRoundFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.countUnitsSignedIn(time.Minute)
	// The timers of other components would hide a missing check.
	f.deadline = consensus.NoDeadline
	if f.advanceStartup(); f.deadline-f.now != pauseCheckInterval {
		t.Errorf("the deadline is %v away, expected %v", f.deadline-f.now, pauseCheckInterval)
	}
}

// Validator 3 may have missed a takeover during the pause.
func TestNewConnectionAfterAPauseIgnoresEarlierConfirmations(t *testing.T) {
	f := newRegisteredFixture(t)
	var pauseDuration time.Duration
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return max(f.now, f.pauseCheckedAt+pauseDuration) }, f.now
	f.deliverConfirmation(1, 2, 3)
	// The loop is paused while it handles events, so no interval between their times reaches minPauseDuration.
	pauseDuration = minPauseDuration
	f.detectPause()
	pauseDuration = 0
	for range minPauseDuration / pauseCheckInterval {
		f.advanceTime(pauseCheckInterval)
		f.HandleConnected(f.now, 3)
	}
	f.deliverConfirmation(3)
	f.requireFence(3, true, "after its own confirmation")
	f.deliverConfirmation(2)
	f.requireFence(3, false, "after two confirmations since the pause")
}

func TestCoreOfAnUnverifiedCopySignsNoUnit(t *testing.T) {
	for _, isUnverified := range []bool{false, true} {
		f := newFirstRoundFixture(t)
		if isUnverified {
			f.markCopyUnverified()
		}
		if count := f.countUnitsSignedIn(time.Minute); (count == 0) != isUnverified {
			t.Errorf("isUnverified is %t, but the core has signed %d units", isUnverified, count)
		}
	}
}

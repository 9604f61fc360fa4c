package replica

import (
	"testing"
	"time"
)

func TestOnlyATimeoutOfUnprovenDatagramsPausesThem(t *testing.T) {
	var lane laneState
	for index, step := range []struct {
		unitCount int
		isPaused  bool
	}{{0, true}, {minProvenUnitCount, false}, {minProvenUnitCount - 1, true}, {100, false}, {0, true}} {
		now := time.Duration(index) * time.Second
		lane.datagramUnitCount += step.unitCount
		if lane.recordTimeout(now); (now < lane.pausedUntil) != step.isPaused {
			t.Errorf("timeout %d after %d units: the pause ends at %s, expected isPaused %t at %s", index, step.unitCount, lane.pausedUntil, step.isPaused, now)
		}
	}
}

func TestPauseDoublesOnlyWhileTrialsOfDatagramsFail(t *testing.T) {
	var lane laneState
	var now time.Duration
	for index, step := range []struct{ unitCount, pauseMilliseconds int }{
		{3, 400}, {15, 800}, {63, 1600}, {1, 3200}, {0, 400}, {1, 6400}, {1, 12800}, {1, 12800}, {64, 0}, {4, 0}, {1, 400}, {16, 0},
	} {
		now = max(now, lane.pausedUntil)
		lane.datagramUnitCount = step.unitCount
		lane.recordTimeout(now)
		if pause, expected := lane.pausedUntil-now, time.Duration(step.pauseMilliseconds)*time.Millisecond; pause != expected {
			t.Errorf("timeout %d after %d units: the pause is %s, expected %s", index, step.unitCount, pause, expected)
		}
	}
}

func TestTimeoutsOverTCPDoNotRenewALongPause(t *testing.T) {
	lane := laneState{datagramUnitCount: 1, failureCount: maxPauseDoublingCount}
	const expectedEnd = datagramPause << maxPauseDoublingCount
	for now := time.Duration(0); now <= expectedEnd-datagramPause; now += datagramPause {
		if lane.recordTimeout(now); lane.pausedUntil != expectedEnd {
			t.Fatalf("after a timeout at %s the pause ends at %s, expected %s", now, lane.pausedUntil, expectedEnd)
		}
	}
}

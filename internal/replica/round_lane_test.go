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

package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRandomFailoversKeepPromises(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	faultCounts := map[FaultKind]int{}
	for seed := range uint64(32) {
		for kind, count := range runChecked(t, GenerateFailover(seed, 4)).FaultCounts {
			faultCounts[kind] += count
		}
	}
	for _, kind := range []FaultKind{FaultRunStandby, FaultRunCopy, FaultRestoreDisk, FaultPause, FaultPowerLoss} {
		if faultCounts[kind] == 0 {
			t.Errorf("no fault of kind %s took effect", kind)
		}
	}
}

package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runChecked runs scenario and fails the test on any violation.
func runChecked(t *testing.T, scenario *Scenario) *Result {
	t.Helper()
	result := Run(scenario, Options{})
	if result.Violation != nil {
		t.Fatalf("%v\n%s", result.Violation, scenario)
	}
	return result
}

func TestFaultFreeNetworkNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{2, 3, 4, 7, 16, 40} {
		result := runChecked(t, NewScenario(1, validatorCount))
		if result.EntryCount == 0 || result.LeaderTimeoutCount != 0 || result.CatchUpCount != 0 {
			t.Errorf("%d validators: %d entries, %d leader timeouts and %d catch-ups, expected entries and neither of the others",
				validatorCount, result.EntryCount, result.LeaderTimeoutCount, result.CatchUpCount)
		}
	}
}

func TestThreeHundredValidatorsChangeEras(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	scenario := NewScenario(1, 300)
	scenario.Parameters.EraRounds, scenario.EraChanges = 4, 1
	if result := runChecked(t, scenario); result.LeaderTimeoutCount != 0 {
		t.Errorf("%d leader timeouts, expected none", result.LeaderTimeoutCount)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(8) {
		first, second := runChecked(t, GenerateScenario(seed, 5)), runChecked(t, GenerateScenario(seed, 5))
		if first.Digest != second.Digest || digests[first.Digest] {
			t.Errorf("seed %d gave digests %x and %x, expected one that no other seed has", seed, first.Digest, second.Digest)
		}
		digests[first.Digest] = true
	}
}

func TestRandomFaultsKeepPromises(t *testing.T) {
	t.Parallel()
	faultCounts := map[FaultKind]int{}
	RunSeeds(0, testutil.SelectCoverage[uint64](100, 200), runtime.GOMAXPROCS(0), func(seed uint64) *Scenario { return GenerateScenario(seed, 0) }, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", result.Scenario.Seed, result.Violation)
		}
		for kind, count := range result.FaultCounts {
			faultCounts[kind] += count
		}
		return !t.Failed()
	})
	for _, kind := range randomFaultKinds {
		if faultCounts[kind] == 0 {
			t.Errorf("no fault of kind %s took effect", kind)
		}
	}
}

func BenchmarkRandomRun(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(GenerateScenario(seed, 0), Options{})
	}
}

func BenchmarkFaultFreeSecond(b *testing.B) {
	for _, validatorCount := range []int{40, 300} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			for b.Loop() {
				scenario := NewScenario(0, validatorCount)
				scenario.MinDuration, scenario.StopsAtHeal = time.Second, true
				Run(scenario, Options{})
			}
		})
	}
}

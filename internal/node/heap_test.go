package node

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"
)

// checkGoalAfterGrowth reads the heap goal before the percentage has adapted to a larger live heap.
func checkGoalAfterGrowth(t *testing.T) {
	retained := make([]byte, 30<<20)
	runtime.GC()
	debug.SetGCPercent(computeGCPercent(defaultHeapGoal, runtimeHeapMinimum, 0))
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if goal := samples[0].Value.Uint64(); goal > defaultHeapGoal+memoryHeadroom {
		t.Errorf("heap goal is %d, expected at most %d", goal, defaultHeapGoal+memoryHeadroom)
	}
	runtime.KeepAlive(retained)
}

func TestReplaySetLowersTheMemoryLimit(t *testing.T) {
	// All sizes are in MiB.
	for _, test := range []struct{ goal, live, replay, expected uint64 }{
		{0, 40, 24, 192}, {0, 40, 49, 167}, {0, 100, 100, 139}, {0, 100, 300, 139}, {0, 160, 100, 192},
		{96, 40, 25, 136}, {96, 40, 96, 120}, {96, 80, 0, 160}, {96, 100, 100, 139}, {128, 120, 36, 180},
	} {
		if limit := computeMemoryLimit(192<<20, test.goal<<20, test.live<<20, test.replay<<20); limit != int64(test.expected<<20) {
			t.Errorf("the limit for %+v is %d bytes", test, limit)
		}
	}
}

func TestHeapGoalIsConstantUntilTheLiveHeapNeedsMore(t *testing.T) {
	// The stacks and metadata that other tests leave count toward the memory limit, and lower the goal.
	const childVariable = "BULRUSH_HEAP_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
			t.Fatalf("the test's own process ended with error %v:\n%s", err, output)
		}
		return
	}
	policy := &heapPolicy{maxMemory: 192 << 20}
	policy.maintainSettings()
	policy.setConstantGoal()
	checkGoalAfterGrowth(t)
	for _, liveBytes := range []int{0, 30 << 20, 90 << 20, 10 << 20} {
		retained := make([]byte, liveBytes)
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for deadline := time.Now().Add(10 * time.Second); ; {
			runtime.GC()
			time.Sleep(10 * time.Millisecond)
			metrics.Read(samples)
			actual, expected := samples[0].Value.Uint64(), max(defaultHeapGoal, samples[1].Value.Uint64()*(100+minGCPercent)/100)
			if max(actual, expected)-min(actual, expected) < expected/20 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("heap goal is %d with %d retained bytes, expected about %d", actual, liveBytes, expected)
			}
		}
		runtime.KeepAlive(retained)
	}
}

func TestShortageOfPageCacheLimitsOnlyTheGrowthAboveTheGoal(t *testing.T) {
	for liveMiB, expectedMiB := range map[uint64]int64{40: 152, 100: 152, 112: 164, 160: 224} {
		if limit := computeShortageLimit(defaultHeapGoal, liveMiB<<20); limit != expectedMiB<<20 {
			t.Errorf("the limit for %d MiB of live heap is %d MiB, expected %d", liveMiB, limit>>20, expectedMiB)
		}
	}
}

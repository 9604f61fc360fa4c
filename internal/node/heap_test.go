package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

func TestHeapGoalIsConstantUntilTheLiveHeapNeedsMore(t *testing.T) {
	debug.SetMemoryLimit(192 << 20)
	setConstantHeapGoal()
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

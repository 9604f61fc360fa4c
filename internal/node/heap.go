package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// By default the heap goal is twice the live heap, which grows through an era and then drops. The
// runtime releases the difference and faults it in again, at several microseconds a page on a
// virtual machine. A constant goal keeps the same pages in use (journal/transfer-cost.md).
const (
	// defaultHeapGoal leaves room for stacks, runtime metadata and the executable within 128 MiB.
	defaultHeapGoal = 96 << 20
	// minGCPercent applies once the live heap is too large for the constant goal.
	minGCPercent = 50
	// runtimeHeapMinimum is the smallest live heap that the runtime applies the percentage to.
	runtimeHeapMinimum = 4 << 20
	// memoryHeadroom is the runtime's allowance above the heap goal, for stacks, metadata and free pages.
	memoryHeadroom = 40 << 20
)

const (
	// A core counts as shared once the process has waited minRunQueueWait for it, and twice as long as it has run.
	minRunQueueWait = 500 * time.Millisecond
	// sharedCoreCheckInterval doubles up to maxSharedCoreCheckInterval.
	sharedCoreCheckInterval    = 250 * time.Millisecond
	maxSharedCoreCheckInterval = 8 * time.Second
)

var heapGoalOnce sync.Once

// configureHeap sets the memory limit, and the constant heap goal once the process turns out to share
// its core, where a page fault delays several nodes. GOMEMLIMIT and GOGC take precedence.
func configureHeap(memoryLimit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
	if os.Getenv("GOGC") == "" {
		heapGoalOnce.Do(func() { watchForSharedCore(sharedCoreCheckInterval) })
	}
}

func watchForSharedCore(interval time.Duration) {
	if isCoreShared(readSchedulerTimes()) {
		setConstantHeapGoal()
		return
	}
	time.AfterFunc(interval, func() { watchForSharedCore(min(2*interval, maxSharedCoreCheckInterval)) })
}

func isCoreShared(runTime, waitTime time.Duration) bool {
	return waitTime >= max(minRunQueueWait, 2*runTime)
}

func setConstantHeapGoal() {
	maxMemory := uint64(debug.SetMemoryLimit(-1))
	policy := heapPolicy{goal: min(defaultHeapGoal, maxMemory/3*2), maxMemory: maxMemory}
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64()
	policy.setMemoryLimit(liveBytes)
	// The heap has already used twice the live bytes.
	prefaultHeap(policy.goal - min(policy.goal, 2*liveBytes))
	policy.maintainGoal()
}

// prefaultHeap makes size bytes of free heap resident, so that the first load does not wait for page
// faults. The runtime never unmaps heap memory, so the advice outlasts the allocation.
func prefaultHeap(size uint64) {
	// The runtime releases free memory in proportion to a drop of the heap goal.
	// With 0 percent, the goal of the second collection is about what it is afterwards.
	debug.SetGCPercent(0)
	memory := make([]byte, size)
	adviseHugePages(memory)
	clear(memory)
	runtime.GC()
	runtime.KeepAlive(memory)
	runtime.GC()
}

// heapPolicy holds the constant heap goal and the configured memory limit.
type heapPolicy struct{ goal, maxMemory uint64 }

// setMemoryLimit bounds the memory until the next call. The percentage cannot: after a collection
// it applies to a live heap that may have multiplied, and maintainGoal runs only after the sweep.
func (p heapPolicy) setMemoryLimit(liveBytes uint64) {
	goal := max(p.goal, liveBytes*(100+minGCPercent)/100)
	debug.SetMemoryLimit(int64(min(goal+memoryHeadroom, p.maxMemory)))
}

// maintainGoal sets the collector's percentage and memory limit, now and after every collection.
func (p heapPolicy) maintainGoal() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	p.setMemoryLimit(samples[0].Value.Uint64())
	debug.SetGCPercent(computeGCPercent(p.goal, samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()))
	// An object with a pointer is never batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), heapPolicy.maintainGoal, p)
}

// computeGCPercent solves goal = liveBytes + (liveBytes + rootBytes) * percent / 100.
func computeGCPercent(goal, liveBytes, rootBytes uint64) int {
	return max(minGCPercent, int(100*(goal-min(goal, liveBytes))/max(liveBytes+rootBytes, runtimeHeapMinimum)))
}

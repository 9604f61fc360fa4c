package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// By default the heap goal is twice the live heap, which grows through an era and then drops. The
// runtime releases the difference and faults it in again, at several microseconds a page on a
// virtual machine. A constant goal keeps the same pages in use (journal/decisions/transfer-cost.md).
const (
	// defaultHeapGoal is 1.5 times the live heap of 300 validators in a burst, so it does not raise their peak memory.
	defaultHeapGoal = 128 << 20
	// minGCPercent applies once the live heap is too large for the constant goal.
	minGCPercent = 50
	// shortageGCPercent replaces minGCPercent while the accounts exceed the page cache. It doubles the
	// collector's time, which is less than the reads of as many evicted megabytes take.
	shortageGCPercent = 25
	// minReplayGCPercent and minReplayHeadroom apply while the replay set takes much of the memory limit.
	minReplayGCPercent, minReplayHeadroom = 15, 24 << 20
	// runtimeHeapMinimum is the smallest live heap that the runtime applies the percentage to.
	runtimeHeapMinimum = 4 << 20
	// memoryHeadroom is the runtime's allowance above the heap goal, for stacks, metadata and free pages.
	memoryHeadroom = 40 << 20
	// heapProfileRate is the mean number of allocated bytes between two samples. At the default of 512 KiB, their stack traces take 1% of the CPU time.
	heapProfileRate = 4 << 20
)

const (
	// A core counts as shared once the process has waited minRunQueueWait for it, and twice as long as it has run.
	minRunQueueWait = 500 * time.Millisecond
	// sharedCoreCheckInterval doubles up to maxSharedCoreCheckInterval.
	sharedCoreCheckInterval    = 250 * time.Millisecond
	maxSharedCoreCheckInterval = 8 * time.Second
)

// A step of prefaultHeap takes up to 10 ms on a virtual machine, and the steps keep ahead of a validator's allocation.
const (
	prefaultStepSize = 2 << 20
	prefaultInterval = 150 * time.Millisecond
)

var (
	heapPolicyOnce sync.Once
	// hasCaughtUp is set once a node of this process has left the state catching_up. Until then it needs its core.
	hasCaughtUp atomic.Bool
)

// configureHeap sets the memory limit, and the constant heap goal once the process turns out to share
// its core, where a page fault delays several nodes. It then also enables direct writes. GOMEMLIMIT and GOGC take precedence.
func configureHeap(memoryLimit int64) {
	heapPolicyOnce.Do(func() {
		runtime.MemProfileRate = heapProfileRate
		if os.Getenv("GOMEMLIMIT") != "" {
			memoryLimit = debug.SetMemoryLimit(-1)
		}
		policy := &heapPolicy{maxMemory: uint64(memoryLimit)}
		policy.maintainSettings()
		if os.Getenv("GOGC") == "" {
			policy.watchForSharedCore(sharedCoreCheckInterval)
		}
	})
}

func (p *heapPolicy) watchForSharedCore(interval time.Duration) {
	if hasCaughtUp.Load() && isCoreShared(readSchedulerTimes()) {
		storage.EnableDirectWrites()
		prefaultHeap(p.setConstantGoal())
		return
	}
	time.AfterFunc(interval, func() { p.watchForSharedCore(min(2*interval, maxSharedCoreCheckInterval)) })
}

func isCoreShared(runTime, waitTime time.Duration) bool {
	return waitTime >= max(minRunQueueWait, 2*runTime)
}

// setConstantGoal returns the result of growHeap.
func (p *heapPolicy) setConstantGoal() (addresses []uintptr) {
	goal := min(defaultHeapGoal, p.maxMemory/3*2)
	liveBytes, _ := readHeapSizes()
	defer p.updateSettings()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.goal = goal
	debug.SetMemoryLimit(computeMemoryLimit(p.maxMemory, goal, liveBytes, replay.GetMappedBytes()))
	// The heap has already used twice the live bytes.
	return growHeap(goal - min(goal, 2*liveBytes))
}

// growHeap adds size bytes of free heap, and returns the address of each prefaultStepSize of it. The runtime
// does not touch the pages of an allocation that lies wholly in new memory. It never unmaps them, so the advice stays.
func growHeap(size uint64) (addresses []uintptr) {
	debug.SetGCPercent(-1)
	parts := make([][]byte, size/prefaultStepSize)
	for index := range parts {
		parts[index] = make([]byte, prefaultStepSize)
		storage.AdviseHugePages(parts[index])
		addresses = append(addresses, uintptr(unsafe.Pointer(&parts[index][0])))
	}
	// The runtime releases free memory in proportion to a drop of the heap goal.
	// With 0 percent, the goal of the second collection is about what it is afterwards.
	debug.SetGCPercent(0)
	runtime.GC()
	runtime.KeepAlive(parts)
	runtime.GC()
	return addresses
}

// prefaultHeap makes the result of growHeap resident, so that the first load does not wait for page faults.
func prefaultHeap(addresses []uintptr) {
	for _, address := range addresses {
		populatePages(address, prefaultStepSize)
		time.Sleep(prefaultInterval)
	}
}

// heapPolicy holds the configured memory limit and the constant heap goal, which is 0 while there is none.
type heapPolicy struct {
	maxMemory uint64
	mutex     sync.Mutex
	goal      uint64
}

func readHeapSizes() (liveBytes, rootBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64() + samples[2].Value.Uint64()
}

// computeMemoryLimit returns the runtime's soft limit. The runtime does not see replayBytes, so those beyond an eighth
// of maxMemory lower it, but not so far that the collector would never stop.
//
// With a constant goal, the limit also bounds the memory until the next update. The percentage cannot: after
// a collection it applies to a live heap that may have multiplied, and the update runs only after the sweep.
func computeMemoryLimit(maxMemory, goal, liveBytes, replayBytes uint64) int64 {
	total := maxMemory + maxMemory/8
	limit := min(maxMemory, max(total-min(total, replayBytes), liveBytes*(100+minReplayGCPercent)/100+minReplayHeadroom))
	if goal != 0 {
		limit = min(limit, max(goal, liveBytes*(100+minGCPercent)/100)+memoryHeadroom)
	}
	return int64(limit)
}

// computeShortageLimit returns a limit instead of a percentage, because only that makes the runtime release free pages at once.
func computeShortageLimit(goal, liveBytes uint64) int64 {
	return int64(max(goal, liveBytes*(100+shortageGCPercent)/100) + minReplayHeadroom)
}

// updateSettings sets the memory limit and, for a constant goal, the collector's percentage.
func (p *heapPolicy) updateSettings() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	liveBytes, rootBytes := readHeapSizes()
	limit := computeMemoryLimit(p.maxMemory, p.goal, liveBytes, replay.GetMappedBytes())
	if p.goal != 0 && ledger.IsPageCacheShort() {
		limit = min(limit, computeShortageLimit(p.goal, liveBytes))
	}
	debug.SetMemoryLimit(limit)
	if p.goal != 0 {
		debug.SetGCPercent(computeGCPercent(p.goal, liveBytes, rootBytes))
	}
}

// maintainSettings calls updateSettings now and after every collection.
func (p *heapPolicy) maintainSettings() {
	p.updateSettings()
	// An object with a pointer is never batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), (*heapPolicy).maintainSettings, p)
}

// computeGCPercent solves goal = liveBytes + (liveBytes + rootBytes) * percent / 100.
func computeGCPercent(goal, liveBytes, rootBytes uint64) int {
	return max(minGCPercent, int(100*(goal-min(goal, liveBytes))/max(liveBytes+rootBytes, runtimeHeapMinimum)))
}

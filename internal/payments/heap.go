package payments

import (
	"runtime"
	"runtime/metrics"
)

// limitReplayHeap waits for a garbage collection if the heap exceeds both Config.ReplayHeapLimit and 1.5 times the live heap.
// Stored blocks are read at the speed of the disk, and on saturated cores the runtime lets such a reader outrun the collector.
func (s *Service) limitReplayHeap() {
	if s.config.ReplayHeapLimit == 0 {
		return
	}
	s.replayHeapMutex.Lock()
	defer s.replayHeapMutex.Unlock()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if heapBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(); heapBytes > max(s.config.ReplayHeapLimit, liveBytes+liveBytes/2) {
		runtime.GC()
	}
}

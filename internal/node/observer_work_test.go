package node

import "testing"

func TestObserverWorkQueueIsBoundedAndNeverBlocks(t *testing.T) {
	for size, expectedCount := range map[int]int{0: maxObserverWorkBytes / minObserverWorkBytes, maxObserverWorkBytes / 3: 3} {
		queue := newObserverWorkQueue()
		for range 2 {
			for range 2 * expectedCount {
				queue.queueWork(size, func() {})
			}
			if len(queue.jobs) != expectedCount {
				t.Errorf("%d jobs of %d bytes are queued, expected %d", len(queue.jobs), size, expectedCount)
			}
			(<-queue.jobs)()
		}
	}
}

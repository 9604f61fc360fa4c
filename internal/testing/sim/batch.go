package sim

import (
	"sync"
	"sync/atomic"
)

// RunSeeds runs the scenarios of seedCount seeds from firstSeed on workerCount
// goroutines. It calls report for each result, one call at a time and in no
// particular order, and starts no further run once report has returned false.
func RunSeeds(firstSeed, seedCount uint64, workerCount int, generate func(seed uint64) *Scenario, report func(*Result) bool) {
	var nextOffset atomic.Uint64
	var reportMutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for offset := nextOffset.Add(1) - 1; offset < seedCount; offset = nextOffset.Add(1) - 1 {
				result := Run(generate(firstSeed+offset), Options{})
				reportMutex.Lock()
				if !report(result) {
					nextOffset.Store(seedCount)
				}
				reportMutex.Unlock()
			}
		})
	}
	workers.Wait()
}

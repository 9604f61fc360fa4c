package node

import (
	"sync"
	"sync/atomic"
	"time"
)

// worker implements replica.Worker with one goroutine.
type worker struct {
	jobs chan func()
	// doneSignal wakes the loop after each job.
	doneSignal chan struct{}
	isDone     atomic.Bool
	goroutine  sync.WaitGroup
	// startTime is that of the unfinished job, or zero. It belongs to the loop.
	startTime time.Time
}

func startWorker() *worker {
	w := &worker{jobs: make(chan func(), 1), doneSignal: make(chan struct{}, 1)}
	w.goroutine.Go(func() {
		for work := range w.jobs {
			work()
			w.isDone.Store(true)
			sendSignal(w.doneSignal)
		}
	})
	return w
}

func (w *worker) Start(work func()) (hasReturned bool) {
	w.startTime = time.Now()
	w.jobs <- work
	return false
}

func (w *worker) TryFinish() bool {
	if !w.isDone.Swap(false) {
		return false
	}
	w.startTime = time.Time{}
	return true
}

// hasRunLongerThan reports whether the unfinished job, if any, is older than duration.
func (w *worker) hasRunLongerThan(duration time.Duration) bool {
	return !w.startTime.IsZero() && time.Since(w.startTime) > duration
}

// Close waits for the running job.
func (w *worker) Close() error {
	close(w.jobs)
	w.goroutine.Wait()
	return nil
}

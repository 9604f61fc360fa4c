package node

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// maxQueuedJobs exceeds the jobs that a replica has in one queue.
const maxQueuedJobs = 64

// workerSet holds the goroutines of the replica's stages. Its methods belong to the loop.
type workerSet struct {
	workers []*worker
	// doneSignal wakes the loop after each job.
	doneSignal chan struct{}
	goroutines sync.WaitGroup
}

// worker implements replica.Worker with one goroutine.
type worker struct {
	jobs chan func()
	// results has one element for each job that has returned.
	results chan struct{}
	// startTimes belong to the unfinished jobs, oldest first.
	startTimes []time.Time
}

func newWorkerSet() *workerSet { return &workerSet{doneSignal: make(chan struct{}, 1)} }

// startWorker is a replica.Config.NewWorker.
func (s *workerSet) startWorker() replica.Worker {
	// On one CPU, other goroutines run at each handoff and delay the own unit (journal/decisions/core-effects.md).
	if runtime.GOMAXPROCS(0) == 1 {
		return replica.InlineWorker{}
	}
	started := &worker{jobs: make(chan func(), maxQueuedJobs), results: make(chan struct{}, maxQueuedJobs)}
	s.workers = append(s.workers, started)
	s.goroutines.Go(func() {
		for work := range started.jobs {
			work()
			started.results <- struct{}{}
			sendSignal(s.doneSignal)
		}
	})
	return started
}

func (w *worker) Start(work func()) (hasReturned bool) {
	w.startTimes = append(w.startTimes, time.Now())
	w.jobs <- work
	return false
}

func (w *worker) TryFinish() bool {
	if len(w.results) == 0 {
		return false
	}
	w.Finish()
	return true
}

func (w *worker) Finish() {
	<-w.results
	w.startTimes = slices.Delete(w.startTimes, 0, 1)
}

// hasRunLongerThan reports whether an unfinished job is older than duration.
func (s *workerSet) hasRunLongerThan(duration time.Duration) bool {
	return slices.ContainsFunc(s.workers, func(checked *worker) bool {
		return len(checked.startTimes) != 0 && time.Since(checked.startTimes[0]) > duration
	})
}

// Close waits for the queued jobs.
func (s *workerSet) Close() error {
	for _, closed := range s.workers {
		close(closed.jobs)
	}
	s.goroutines.Wait()
	return nil
}

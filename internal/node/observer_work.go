package node

import (
	"context"
	"sync/atomic"
)

const (
	// maxObserverWorkBytes limits the observers' batches that wait, each of which counts as at least minObserverWorkBytes.
	maxObserverWorkBytes = 4 << 20
	minObserverWorkBytes = 1 << 10
)

// observerWorkQueue admits the transfers of observers off the loop, because it checks their signatures.
// It serves in the order of arrival: the mesh reads the observers in fair shares.
type observerWorkQueue struct {
	jobs        chan func()
	queuedBytes atomic.Int64
}

func newObserverWorkQueue() *observerWorkQueue {
	return &observerWorkQueue{jobs: make(chan func(), maxObserverWorkBytes/minObserverWorkBytes)}
}

// queueWork never blocks. It drops work, which holds size bytes, if the queue is full.
func (q *observerWorkQueue) queueWork(size int, work func()) {
	cost := int64(max(size, minObserverWorkBytes))
	if q.queuedBytes.Add(cost) > maxObserverWorkBytes {
		q.queuedBytes.Add(-cost)
		return
	}
	q.jobs <- func() {
		work()
		q.queuedBytes.Add(-cost)
	}
}

func (q *observerWorkQueue) runJobs(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case job := <-q.jobs:
			job()
		}
	}
}

package load

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

// capacityFunction applies client.Client.WaitForCapacity for the clients of submissions.
type capacityFunction func(ctx context.Context, submissions []workload.Submission) error

// indexHeap implements heap.Interface, with the lowest index first.
type indexHeap []int

func (h indexHeap) Len() int           { return len(h) }
func (h indexHeap) Less(i, j int) bool { return h[i] < h[j] }
func (h indexHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *indexHeap) Push(index any)    { *h = append(*h, index.(int)) }

func (h *indexHeap) Pop() (index any) {
	index, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return index
}

// unsignedQueue holds the submissions that wait for their client's capacity, as calls of client.Wallet.SendPayment
// would, and the payments that need a new signature. Their latency still runs from the scheduled time.
type unsignedQueue struct {
	mutex   sync.Mutex
	indexes indexHeap
	// signerCount counts the goroutines that serve the queue. It changes under mutex, and is 0 only if the queue is empty.
	signerCount atomic.Int64
}

// queueUnsigned has the pending submissions at indexes signed and sent, oldest first. It does not block.
func (g *generator) queueUnsigned(indexes ...int) {
	queue := &g.unsigned
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, index := range indexes {
		heap.Push(&queue.indexes, index)
	}
	if count := int(queue.signerCount.Load()); count < runtime.GOMAXPROCS(0) && count*traffic.MaxRangeSize < queue.indexes.Len() {
		queue.signerCount.Add(1)
		go g.sendUnsigned()
	}
}

// takeOldest returns nil for an empty queue. The calling signer must then end.
func (q *unsignedQueue) takeOldest() (indexes []int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(indexes) < traffic.MaxRangeSize && q.indexes.Len() > 0 {
		indexes = append(indexes, heap.Pop(&q.indexes).(int))
	}
	if indexes == nil {
		q.signerCount.Add(-1)
	}
	return indexes
}

func (g *generator) sendUnsigned() {
	for indexes := g.unsigned.takeOldest(); indexes != nil; indexes = g.unsigned.takeOldest() {
		submissions := make([]workload.Submission, len(indexes))
		for position, index := range indexes {
			submissions[position] = g.Workload.GetSubmission(index)
		}
		if g.waitForCapacity(g.lifetime, submissions) != nil || g.lifetime.Err() != nil {
			g.abandonUnsigned(indexes)
			continue
		}
		batch := g.signSubmissions(indexes, submissions)
		for position, index := range indexes {
			g.sendTransfer(index, &batch[position].Transfer)
		}
	}
}

// abandonUnsigned records submissions that have waited until the end of the run.
func (g *generator) abandonUnsigned(indexes []int) {
	for _, index := range indexes {
		g.results[index].EndMillis, g.results[index].Result = g.getElapsedMillis(index, g.GetOffset()), record.ResultUnfinished
	}
	g.addReason("unsigned", len(indexes))
	g.pending.Add(-len(indexes))
}

package client

import (
	"container/heap"
	"time"
)

const (
	// queueInterval is the time between two examinations of the queues while a submission is open.
	queueInterval = 5 * time.Millisecond

	maxBudgetTokens       = 8192
	budgetTokensPerSecond = 100
)

// queueItem is obsolete once its submission has another version.
type queueItem struct {
	key     int64
	queued  *submission
	version uint32
}

// submissionQueue is a heap with the lowest key first. Each open submission is in exactly
// one queue: the backlog, that of the hedges once it is sent, or that of the retries.
type submissionQueue []queueItem

func (q submissionQueue) Len() int           { return len(q) }
func (q submissionQueue) Less(i, j int) bool { return q[i].key < q[j].key }
func (q submissionQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *submissionQueue) Push(item any)     { *q = append(*q, item.(queueItem)) }

func (q *submissionQueue) Pop() any {
	(*q)[len(*q)-1], *q = queueItem{}, (*q)[:len(*q)-1]
	return nil
}

// moveSubmission also removes moved from its previous queue.
func (q *submissionQueue) moveSubmission(moved *submission, key int64) {
	moved.version++
	heap.Push(q, queueItem{key, moved, moved.version})
}

// findFirst returns the first submission if its key is at most maxKey, or nil.
func (q *submissionQueue) findFirst(maxKey int64) *submission {
	for len(*q) > 0 && (*q)[0].version != (*q)[0].queued.version {
		heap.Pop(q)
	}
	if len(*q) == 0 || (*q)[0].key > maxKey {
		return nil
	}
	return (*q)[0].queued
}

// pacedQueue holds submissions by the time at which a further copy is due. Each copy costs a token, so that
// copies cannot multiply an overload. Time and useful work add tokens.
type pacedQueue struct {
	submissionQueue
	createdAt, refilledAt time.Time
	tokens                float64
}

func newPacedQueue() pacedQueue {
	return pacedQueue{createdAt: time.Now(), refilledAt: time.Now(), tokens: maxBudgetTokens}
}

func (q *pacedQueue) scheduleSubmission(scheduled *submission, dueAt time.Time) {
	q.moveSubmission(scheduled, int64(dueAt.Sub(q.createdAt)))
}

// findDue returns the submission that has been due for longest, if a token is left, or nil.
func (q *pacedQueue) findDue(now time.Time) *submission {
	q.tokens, q.refilledAt = min(q.tokens+budgetTokensPerSecond*now.Sub(q.refilledAt).Seconds(), maxBudgetTokens), now
	if due := q.findFirst(int64(now.Sub(q.createdAt))); q.tokens >= 1 {
		return due
	}
	return nil
}

// serveQueues starts the due hedges and retries. It is the only timer for those, so a stall costs nothing per submission.
func (s *submitter) serveQueues() {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	s.sendHedges(time.Now())
	s.startRetries(time.Now())
	if s.hasQueueTimer = s.stats.InFlightCount > 0; s.hasQueueTimer {
		time.AfterFunc(queueInterval, s.serveQueues)
	}
}

// getTimerDelay returns the time until deadline, but at least 1 ns. In a synctest bubble, Go 1.26 runs a timer
// that is already due on the caller's thread, with a race detector context that all threads share without a lock.
func getTimerDelay(deadline time.Time) time.Duration {
	return max(time.Until(deadline), time.Nanosecond)
}

package client

import (
	"container/heap"
	"math/rand/v2"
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
	if s.hasQueueTimer = false; s.stats.InFlightCount > 0 || s.capacity.waiters.Len() > 0 {
		s.startQueueTimer()
	}
}

func (s *submitter) startQueueTimer() {
	if !s.hasQueueTimer {
		s.hasQueueTimer = true
		time.AfterFunc(queueInterval, s.serveQueues)
	}
}

// getTimerDelay returns the time until deadline, but at least 1 ns. In a synctest bubble, Go 1.26 runs a timer
// that is already due on the caller's thread, with a race detector context that all threads share without a lock.
func getTimerDelay(deadline time.Time) time.Duration {
	return max(time.Until(deadline), time.Nanosecond)
}

const (
	// immediateRetryCount is the number of failures after which a submission starts to back off.
	immediateRetryCount = 2
	maxBackoffShift     = 3
	// maxRetryAfter limits the retry hint of a node.
	maxRetryAfter = 2 * time.Second
	// A result earns retriesPerResult resends, or retriesPerResentResult if it needed a retry itself. So
	// the resends that fail are proportional to the network's throughput, and a backlog drains exponentially.
	retriesPerResult       = 0.125
	retriesPerResentResult = 1.5
)

// scheduleRetry is called when the latest copy of a submission has ended without a result.
func (s *submitter) scheduleRetry(retried *submission, retryAfter time.Duration) {
	now := time.Now()
	s.leaveEntry(retried, now)
	// Each node that has pruned the result earns an immediate retry, because only one node may be an archive.
	backoffCount := retried.retryCount - min(immediateRetryCount, len(s.client.nodes.nodes)-1) - len(retried.prunedNodes)
	if retried.retryCount++; backoffCount < 0 {
		s.moveToBacklog(retried)
		return
	}
	delay := max(s.retryDelay<<min(backoffCount, maxBackoffShift), min(retryAfter, maxRetryAfter))
	retried.entry = nil
	// Transfers that were refused together must not be retried together.
	s.retries.scheduleSubmission(retried, now.Add(delay+rand.N(delay/4+1)))
}

func (s *submitter) startRetries(now time.Time) {
	for due := s.retries.findDue(now); due != nil; due = s.retries.findDue(now) {
		s.retries.tokens--
		s.moveToBacklog(due)
	}
}

// recordSuccess follows a final or expired result. The first after an outage makes every retry due, at the pace of the tokens.
func (s *submitter) recordSuccess(finished *submission, now time.Time) {
	if finished.refusalCount > 0 {
		s.retries.tokens += retriesPerResentResult
	} else {
		s.retries.tokens += retriesPerResult
	}
	if now.Sub(s.progressAt) > s.retryDelay<<(maxBackoffShift-1) {
		for index := range s.retries.submissionQueue {
			s.retries.submissionQueue[index].key = 0
		}
	}
	s.progressAt = now
}

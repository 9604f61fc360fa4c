package client

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// A transfer's lifetime begins at its signature, and an overload can last longer than that. So payments wait unsigned,
// oldest first, and the backlog holds only what refills the nodes' windows. See journal/decisions/backlog-drain.md.
const (
	// The backlog may hold half as many transfers as are in flight at the nodes. It may hold minBacklogLimit, unless its
	// oldest has waited for maxBacklogWait, or for the expiry window divided by maxWaitDivisor.
	// Signing pauses if minBacklogLimit transfers have had no result for that long plus one hedge delay.
	minBacklogLimit                = 256
	maxBacklogWait, maxWaitDivisor = 2 * time.Second, 30
	// A grant counts as a part of the backlog until a submission follows, or for at most grantLifetime.
	grantLifetime = 100 * time.Millisecond
	// One caller per minGrantInterval passes in any case, because the open transfers may be waiting for causes that no node reports.
	minGrantInterval = time.Second
	// clockQueriesPerWait is the number of queries for the block time that precede a pause for transfers with causeThreshold.
	clockQueriesPerWait = 4
)

// ownCause is a reason for which a working network may leave a transfer without a result.
type ownCause uint8

const (
	causeNone ownCause = iota
	// causeThreshold is a threshold above the default.
	causeThreshold
	// causeRefusal is a node's reason that is specific to the transfer, such as a lack of funds.
	causeRefusal
)

// ErrNoCapacity is wrapped by the error for a payment that was not signed because earlier ones still wait for the network.
var ErrNoCapacity = errors.New("the network has no capacity for a further transfer")

// capacityWaiter is a blocked call of WaitForCapacity.
type capacityWaiter struct {
	transferCount int
	// calledAt is the start of the caller's payment.
	calledAt time.Time
	granted  chan struct{}
}

// capacityQueue holds the callers that wait to sign. The submitter's mutex guards the fields that are not atomic.
type capacityQueue struct {
	// A caller needs no mutex while grantedCount is below freeCount. That is 0 if others wait.
	freeCount, grantedCount atomic.Int64
	waiters                 list.List
	// resetAt is the last reset of grantedCount, and openAt the last time at which a caller could pass.
	resetAt, openAt time.Time
	// lowLoadAt is the last time at which fewer than minBacklogLimit transfers indicated a stall, and queriedAt that of the last query for it.
	lowLoadAt, queriedAt time.Time
	// causeCounts counts the open submissions by ownCause. The entry for causeNone has no meaning.
	causeCounts [causeRefusal + 1]int
}

// WaitForCapacity blocks while the network is so overloaded, or has stalled for so long, that a new transfer could expire in
// this client. The caller should then sign and submit up to transferCount transfers. Calls return in their order. If there
// is capacity, it returns nil even if ctx has ended. SendPayment and SendStoredPayment call it by themselves.
func (c *Client) WaitForCapacity(ctx context.Context, transferCount int) error {
	return c.submitter.waitForCapacity(ctx, max(transferCount, 1), time.Now(), math.MaxInt64)
}

// waitForCapacity also fails if the client has had no terminal result during stallTimeout of the wait.
func (s *submitter) waitForCapacity(ctx context.Context, transferCount int, calledAt time.Time, stallTimeout time.Duration) error {
	queue := &s.capacity
	if queue.grantedCount.Load() < queue.freeCount.Load() {
		queue.grantedCount.Add(int64(transferCount))
		return nil
	}
	waiter := &capacityWaiter{transferCount, calledAt, make(chan struct{})}
	s.lockForCaller()
	element := queue.insertWaiter(waiter)
	s.startQueueTimer()
	s.unlockAndDeliverResults()
	for remainingTime := stallTimeout; ; {
		select {
		case <-waiter.granted:
			return nil
		case <-ctx.Done():
		case <-time.After(remainingTime):
		}
		s.lockForCaller()
		remainingTime = stallTimeout - time.Since(s.progressAt)
		hasFailed := waiter.transferCount != 0 && (ctx.Err() != nil || remainingTime <= 0)
		if hasFailed {
			queue.waiters.Remove(element)
		}
		s.unlockAndDeliverResults()
		if hasFailed {
			return errors.Join(ErrNoCapacity, context.Cause(ctx))
		}
	}
}

// insertWaiter puts a payment that is signed again before those that began later.
func (q *capacityQueue) insertWaiter(waiter *capacityWaiter) *list.Element {
	if time.Since(waiter.calledAt) > maxBacklogWait {
		for element := q.waiters.Front(); element != nil; element = element.Next() {
			if element.Value.(*capacityWaiter).calledAt.After(waiter.calledAt) {
				return q.waiters.InsertBefore(waiter, element)
			}
		}
	}
	return q.waiters.PushBack(waiter)
}

// countFreeCapacity returns the number of further transfers that the client would send soon.
func (s *submitter) countFreeCapacity(now time.Time) int {
	maxWait := min(maxBacklogWait, s.client.chainClock.window/maxWaitDivisor)
	s.updateLowLoadTime(now, maxWait/clockQueriesPerWait)
	if min(now.Sub(s.progressAt), now.Sub(s.capacity.lowLoadAt)) > maxWait+s.hedging.delay {
		return 0
	}
	limit := 1 + (s.stats.InFlightCount-s.countBacklogItems())/2
	if oldest := s.backlog.findFirst(math.MaxInt64); oldest == nil || now.Sub(oldest.getStartTime()) <= maxWait {
		limit = max(limit, minBacklogLimit)
	}
	return limit - s.backlog.Len()
}

// grantCapacity ends the oldest waits for which the backlog has space.
func (s *submitter) grantCapacity(now time.Time) {
	queue, freeCount := &s.capacity, int64(s.countFreeCapacity(now))
	if now.Sub(queue.resetAt) >= grantLifetime {
		queue.resetAt = now
		queue.grantedCount.Store(0)
	}
	if freeCount > 0 {
		queue.openAt = now
	}
	for queue.waiters.Len() > 0 && (queue.grantedCount.Load() < freeCount || now.Sub(queue.openAt) >= minGrantInterval || s.isClosed) {
		waiter := queue.waiters.Remove(queue.waiters.Front()).(*capacityWaiter)
		queue.grantedCount.Add(int64(waiter.transferCount))
		queue.openAt, waiter.transferCount = now, 0
		close(waiter.granted)
	}
	if queue.waiters.Len() > 0 {
		freeCount = 0
	}
	queue.freeCount.Store(freeCount)
}

// updateLowLoadTime counts only the transfers that indicate a stall. Those with causeThreshold do so unless the block time
// advances. They bring no proof that would show that, so it starts a query at most once per queryInterval.
func (s *submitter) updateLowLoadTime(now time.Time, queryInterval time.Duration) {
	queue := &s.capacity
	switch openCount := s.stats.InFlightCount - queue.causeCounts[causeRefusal]; {
	case openCount < minBacklogLimit:
		queue.lowLoadAt = now
	case openCount-queue.causeCounts[causeThreshold] < minBacklogLimit:
		reading, _ := s.client.chainClock.getReading()
		if reading.advancedAt.After(queue.lowLoadAt) {
			queue.lowLoadAt = reading.advancedAt
		}
		if min(now.Sub(queue.lowLoadAt), now.Sub(queue.queriedAt)) >= queryInterval && !s.isClosed {
			queue.queriedAt = now
			s.client.startClockQuery()
		}
	}
}

func (q *capacityQueue) setOwnCause(open *submission, cause ownCause) {
	q.causeCounts[open.ownCause]--
	q.causeCounts[cause]++
	open.ownCause = cause
}

// useGrant follows the start of a submission, which need not have had a grant.
func (q *capacityQueue) useGrant() {
	if q.grantedCount.Load() > 0 {
		q.grantedCount.Add(-1)
	}
}

// waitsForCapacity is false if the caller has set the payment's expiry or a limit of refusals.
func (p *Payment) waitsForCapacity(options SubmitOptions) bool {
	return p.ExpiresIn == 0 && p.ScheduledAt.IsZero() && options.MaxRefusals == 0
}

// waitUntilSignable applies WaitForCapacity to a payment that began at calledAt.
func (w *Wallet) waitUntilSignable(ctx context.Context, payment Payment, options SubmitOptions, calledAt time.Time) error {
	if !payment.waitsForCapacity(options) {
		return nil
	}
	if options.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, options.Timeout, fmt.Errorf("timeout of %s: %w", options.Timeout, context.DeadlineExceeded))
		defer cancel()
	}
	return w.client.submitter.waitForCapacity(ctx, 1, calledAt, max(options.Timeout, w.client.chainClock.window+DefaultTimeout))
}

package client

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

const (
	// immediateRetryCount is the number of consecutive failures after which a route starts to back off.
	immediateRetryCount = 2
	maxBackoffShift     = 3
	// A final result earns retriesPerResult resends, or retriesPerResentResult if it needed a retry itself. So
	// the resends that fail are proportional to the network's throughput, and a backlog drains exponentially.
	retriesPerResult       = 0.125
	retriesPerResentResult = 1.5
	// The network is overloaded while overloadedFraction of about the last overloadSampleCount responses say so.
	overloadedFraction  = 0.25
	overloadSampleCount = 1024
	// It also counts as overloaded for blockedDuration after no node had space for the backlog.
	blockedDuration = 500 * time.Millisecond
)

// retryState is a route's pending retry, for which all of its unsent submissions wait. The zero value means that there is none.
type retryState struct {
	dueAt time.Time
	// isFree is set if the retry replaces lost copies. It adds no load, so it needs no budget.
	isFree bool
	// lacksCapacity is set if a limit of the node was reached. A final result on the route ends that wait.
	lacksCapacity bool
}

func (r *retryState) isPending() bool          { return !r.dueAt.IsZero() }
func (r *retryState) isDue(now time.Time) bool { return r.isPending() && !now.Before(r.dueAt) }

func (s *submitter) isOverloaded(now time.Time) bool {
	return s.overloadLevel > overloadedFraction || now.Sub(s.blockedAt) < blockedDuration
}

// recordOverload counts a refusal for lack of capacity, against the network and against the node.
func (s *submitter) recordOverload(target *node, retryAfter time.Duration) {
	s.overloadLevel += (1 - s.overloadLevel) / overloadSampleCount
	target.recordRefusal(time.Now(), max(s.retryDelay, min(retryAfter, maxRetryAfter), s.hedging.median/2))
	target.recordSample(s.knownHeight, entryTimes{s.hedging.delay, s.hedging.delay / 3}, s.hedging.median)
}

// recordSuccess opens the retry budget after a final or expired result.
func (s *submitter) recordSuccess(finished *submission, now time.Time) {
	s.overloadLevel -= s.overloadLevel / overloadSampleCount
	current := finished.route
	current.failureCount, current.failedNodes = 0, nil
	if current.retry.lacksCapacity {
		s.endRetry(current)
	}
	if finished.refusalCount > 0 {
		s.retryBudget.addTokens(now, retriesPerResentResult)
	} else {
		s.retryBudget.addTokens(now, retriesPerResult)
	}
}

// scheduleRetry is called when the latest copy of a submission has ended without a result.
func (s *submitter) scheduleRetry(retried *submission, cause failure) {
	now, current := time.Now(), retried.route
	s.markWaiting(retried)
	if !cause.lacksCapacity() {
		current.addFailedNode(retried.entry)
	}
	if current.retry.isPending() {
		return
	}
	immediateCount := min(immediateRetryCount, len(s.client.nodes.nodes)-1)
	// Each node that has pruned the result earns an immediate retry, because only one node may be an archive.
	isImmediate := current.failureCount < immediateCount+len(retried.prunedNodes)
	current.retry = retryState{dueAt: now, isFree: isImmediate && !cause.lacksCapacity(), lacksCapacity: cause.lacksCapacity()}
	if !isImmediate {
		backoff := s.retryDelay << min(max(current.failureCount-immediateCount, 0), maxBackoffShift)
		delay := max(backoff, min(cause.retryAfter, maxRetryAfter))
		// Senders that were refused together must not retry together.
		current.retry.dueAt = now.Add(delay + rand.N(delay/4+1))
	}
	current.failureCount++
	s.scheduleRoute(current)
}

// endBackoffs makes the retries due that wait for the end of an outage. The retry budget still paces them.
func (s *submitter) endBackoffs(now time.Time) {
	for _, current := range s.routes {
		if current.retry.dueAt.After(now) && !current.retry.lacksCapacity {
			current.retry.dueAt = now
			s.scheduleRoute(current)
		}
	}
}

// retryQueuedRoutes starts the due retries in order, as far as the budget allows.
func (s *submitter) retryQueuedRoutes() {
	now := time.Now()
	for len(s.retryRoutes) > 0 {
		current := s.retryRoutes[0]
		if len(current.submissions) > 0 && current.retry.isDue(now) {
			if s.retryBudget.getTokens(now) < 1 {
				return
			}
			previousCount := s.stats.ResentCount
			s.retryRoute(current)
			s.sendBacklog()
			s.retryBudget.addTokens(now, -float64(s.stats.ResentCount-previousCount))
		}
		current.isRetryQueued, s.retryRoutes[0], s.retryRoutes = false, nil, s.retryRoutes[1:]
		if len(current.submissions) > 0 {
			s.scheduleRoute(current)
		}
	}
}

func (s *submitter) retryRoute(current *route) {
	current.submissions[0].suspect = nil
	s.changeEntry(current, time.Now().Add(-s.hedging.delay/2))
	s.endRetry(current)
}

func (s *submitter) endRetry(current *route) {
	for _, postponed := range current.postponed {
		heap.Push(&s.backlog, postponed)
	}
	current.retry, current.postponed = retryState{}, nil
}

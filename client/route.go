package client

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// maxRecentNodes is the number of earlier entry nodes that a route does not return to.
	maxRecentNodes = 8
	// queueInterval is the time between two examinations of the backlog and of the routes that wait for a hedge or a retry.
	queueInterval = 10 * time.Millisecond
)

type routeKey struct {
	sender Address
	// isolated is set for the route of a single submission. See isolateSubmission.
	isolated *submission
}

// route holds the open submissions of one sender. They share one entry node, which reserves their fees,
// while that has space, and one timer. The oldest decides whether they are late.
type route struct {
	key routeKey
	// entry receives the next copies. The route has used it since enteredAt.
	entry     *node
	enteredAt time.Time
	// fanOutNodes receive each first send if Config.FanOut exceeds 1.
	fanOutNodes []*node
	// recentNodes are the earlier entry nodes, the latest last.
	recentNodes []*node
	// failedNodes are the entry nodes that the route has left since its last final result, from the first whose
	// failure was not a lack of capacity.
	failedNodes []*node
	// submissions are in the order of their start. The first is open and on this route; later ones may have left it.
	submissions []*submission
	// postponed holds the submissions that have left the backlog to wait for retry.
	postponed []*submission
	// finalSequence is the highest sequence of a submission that has become final on this route.
	finalSequence uint64

	retry retryState
	// failureCount counts the retries since the last final result.
	failureCount int
	timer        *time.Timer
	timerAt      time.Time
	// isLate and isRetryQueued are set while the route is in submitter.lateRoutes or submitter.retryRoutes.
	isLate, isRetryQueued bool
}

func (s *submitter) createRoute(key routeKey, entry *node) *route {
	s.routes[key] = &route{key: key, entry: entry, enteredAt: time.Now()}
	return s.routes[key]
}

func (r *route) addSubmission(added *submission) {
	added.route, r.submissions = r, append(r.submissions, added)
}

func (r *route) addFailedNode(failed *node) {
	if !slices.Contains(r.failedNodes, failed) {
		r.failedNodes = append(r.failedNodes, failed)
	}
}

func (s *submitter) markWaiting(waiting *submission) {
	if !waiting.isWaiting {
		waiting.isWaiting = true
		heap.Push(&s.backlog, waiting)
	}
}

func (s *submitter) rankNodes(now time.Time) {
	s.entries.rankNodes(now, s.hedging.median, len(s.routes), s.isOverloaded(now))
}

func (s *submitter) joinRoute(joining *submission) {
	now, key := time.Now(), routeKey{sender: joining.transfer.Sender}
	s.rankNodes(now)
	current := s.routes[key]
	if current == nil {
		current = s.createRoute(key, s.entries.selectFirstEntry(now, s.isStalled(now)))
	} else {
		s.reviewEntry(current, now)
	}
	s.lastSequence++
	joining.sequence = s.lastSequence
	current.addSubmission(joining)
	s.markWaiting(joining)
}

// trimRoute follows the departure of a submission from current.
func (s *submitter) trimRoute(current *route) {
	for len(current.submissions) > 0 && current.submissions[0].route != current {
		current.submissions[0], current.submissions = nil, current.submissions[1:]
	}
	if len(current.submissions) == 0 {
		if current.timer != nil {
			current.timer.Stop()
		}
		delete(s.routes, current.key)
		return
	}
	s.scheduleRoute(current)
}

// isolateSubmission gives a submission a route of its own, so that its refusals and delays do not hold up
// the sender's other transfers. Those leave its node too, which may be the cause.
func (s *submitter) isolateSubmission(isolated *submission) {
	if isolated.route.key.isolated != nil {
		return
	}
	shared := isolated.route
	own := s.createRoute(routeKey{isolated: isolated}, isolated.entry)
	if shared.entry == isolated.entry {
		s.changeEntry(shared, time.Time{})
	}
	own.addSubmission(isolated)
	if index := slices.Index(shared.postponed, isolated); index >= 0 {
		shared.postponed = slices.Delete(shared.postponed, index, index+1)
		heap.Push(&s.backlog, isolated)
	}
	s.trimRoute(shared)
	s.trimRoute(own)
}

// reviewEntry moves a sender that always has transfers in flight to a better node. That needs no copies.
func (s *submitter) reviewEntry(current *route, now time.Time) {
	entry, age := current.entry, now.Sub(current.enteredAt)
	switch {
	case age < s.hedging.delay:
	case entry.score > s.entries.slowScore && len(s.entries.preferred) > 0:
		s.changeEntry(current, time.Time{})
	case s.entries.measuredCount < min(comparedNodeCount, len(s.client.nodes.nodes)):
		isUnmeasured := func(candidate *node) bool { return !candidate.isMeasured && !candidate.hasFailed }
		if probed := s.entries.takeProbe(now, isUnmeasured); probed != nil {
			current.entry, current.enteredAt = probed, now
		}
	}
}

// changeEntry gives the route another entry node, if possible one with a final result at or after aliveAt.
func (s *submitter) changeEntry(current *route, aliveAt time.Time) {
	now, nodeCount := time.Now(), len(s.client.nodes.nodes)
	// Half of the nodes stay eligible, so that a route need not go to an avoided node.
	maxCount := min(maxRecentNodes, nodeCount/2)
	if len(current.failedNodes) > 0 {
		current.addFailedNode(current.entry) // A silent or full node must not get every further try.
	}
	current.recentNodes = append(current.recentNodes, current.entry)
	current.recentNodes = slices.Delete(current.recentNodes, 0, max(0, len(current.recentNodes)-maxCount))
	s.rankNodes(now)
	current.entry, current.enteredAt = s.entries.selectEntry(now, aliveAt, current.recentNodes), now
	// Every node gets a try before a failed one gets its second, because an avoided node may have recovered.
	if len(current.failedNodes) == nodeCount {
		current.failedNodes = nil
	} else if slices.Contains(current.failedNodes, current.entry) {
		current.entry = s.entries.selectEntry(now, aliveAt, current.failedNodes)
	}
	if prunedNodes := current.submissions[0].prunedNodes; len(prunedNodes) > 0 && s.archive != nil &&
		!slices.Contains(current.failedNodes, s.archive) && !slices.Contains(prunedNodes, s.archive) {
		current.entry = s.archive
	}
}

// scheduleRoute makes sure that the route's timer fires no later than its next retry or hedge.
func (s *submitter) scheduleRoute(current *route) {
	var next time.Time
	if !current.isRetryQueued {
		next = current.retry.dueAt
	}
	if !current.isLate && !current.submissions[0].isWaiting {
		if hedgeAt := s.getHedgeTime(current); next.IsZero() || hedgeAt.Before(next) {
			next = hedgeAt
		}
	}
	switch {
	case next.IsZero():
	case current.timer == nil:
		current.timerAt, current.timer = next, time.AfterFunc(getTimerDelay(next), func() { s.handleRouteTimer(current) })
	case current.timerAt.IsZero() || next.Before(current.timerAt):
		current.timerAt = next
		current.timer.Reset(getTimerDelay(next))
	}
}

// getTimerDelay returns the time until deadline, but at least 1 ns. In a synctest bubble, Go 1.26 runs a timer
// that is already due on the caller's thread, with a race detector context that all threads share without a lock.
func getTimerDelay(deadline time.Time) time.Duration {
	return max(time.Until(deadline), time.Nanosecond)
}

func (s *submitter) handleRouteTimer(current *route) {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	current.timerAt = time.Time{}
	now := time.Now()
	for s.isHedgeDue(current, now) && current.submissions[0].sequence < current.finalSequence {
		s.isolateSubmission(current.submissions[0])
	}
	if len(current.submissions) == 0 {
		return
	}
	switch {
	case !current.retry.isDue(now):
	case current.retry.isFree:
		s.retryRoute(current)
	case !current.isRetryQueued:
		current.isRetryQueued, s.retryRoutes = true, append(s.retryRoutes, current)
	}
	if !current.isLate && s.isHedgeDue(current, now) {
		current.isLate, s.lateRoutes = true, append(s.lateRoutes, current)
	}
	s.scheduleRoute(current)
	if !s.hasQueueTimer {
		s.serveQueues()
	}
}

// serveQueues starts the hedges and retries that the budgets allow. One
// timer serves all others, so a stall costs nothing per waiting route.
func (s *submitter) serveQueues() {
	s.hedgeLateRoutes()
	s.retryQueuedRoutes()
	if len(s.lateRoutes)+len(s.retryRoutes) > 0 {
		s.armQueueTimer()
	}
}

func (s *submitter) armQueueTimer() {
	if s.hasQueueTimer {
		return
	}
	s.hasQueueTimer = true
	time.AfterFunc(queueInterval, func() {
		s.mutex.Lock()
		defer s.unlockAndDeliverResults()
		s.hasQueueTimer = false
		s.serveQueues()
	})
}

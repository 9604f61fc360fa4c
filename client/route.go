package client

import (
	"hash/maphash"
	"slices"
	"sort"
	"time"
)

const (
	// immediateRetryCount is the number of consecutive failures after which a route starts to back off.
	immediateRetryCount = 2
	maxBackoffShift     = 3
	// maxRecentNodes is the number of earlier entry nodes that a route does not return to.
	maxRecentNodes = 8
	// lateRouteInterval is the time between two examinations of the routes that wait for a hedge.
	lateRouteInterval = 20 * time.Millisecond
)

type routeKey struct {
	sender Address
	// isolated is set for the route of a single submission. See isolateSubmission.
	isolated *submission
}

// route holds the open submissions of one sender and their entry node. A node
// forwards a transfer only if it has the sender's lower nonces, so the
// submissions of a route move to another node together.
type route struct {
	key routeKey
	// start is where the route's search for a node begins.
	start uint64
	entry *node
	// recentNodes are the earlier entry nodes, the latest last.
	recentNodes []*node
	// submissions ascend by nonce. The first is open and on this route; later ones may have left it.
	submissions []*submission
	// nextNonce follows the highest nonce that has become final on this route.
	nextNonce uint64

	timer   *time.Timer
	timerAt time.Time
	// retryAt is the time of the next resend after a failure, or zero.
	retryAt time.Time
	// progressAt is the time of the last final result since the route moved, or zero.
	progressAt time.Time
	// failureCount counts the retries since the last final result.
	failureCount int
	// isLate is set while the route is in submitter.lateRoutes.
	isLate bool
}

func (s *submitter) joinRoute(joining *submission) *route {
	key := routeKey{sender: joining.transfer.Sender}
	current := s.routes[key]
	if current == nil {
		current = &route{key: key, start: maphash.Comparable(s.routeSeed, key.sender)}
		current.entry = s.client.nodes.selectNode(current.start)
		s.routes[key] = current
	}
	index := sort.Search(len(current.submissions), func(index int) bool { return current.submissions[index].transfer.Nonce > joining.transfer.Nonce })
	if index == 0 && len(current.submissions) > 0 {
		// The former first submission may have waited for this nonce, not for its node.
		current.submissions[0].suspect, current.submissions[0].followsGap = nil, true
		// The route may have reached its entry node while no node could have served it.
		if now := time.Now(); current.entry.isAvoided(now) && !s.client.nodes.selectNode(current.start).isAvoided(now) && s.hedging.hasBudget(0) {
			current.recentNodes = nil
			s.stats.HedgedCount += uint64(s.hedging.spendBudget(s.moveRoute(current)))
		}
	}
	joining.route, current.submissions = current, slices.Insert(current.submissions, index, joining)
	return current
}

// trimRoute follows the departure of a submission from current.
func (s *submitter) trimRoute(current *route) {
	for len(current.submissions) > 0 && current.submissions[0].route != current {
		current.submissions[0], current.submissions = nil, current.submissions[1:]
	}
	if len(current.submissions) == 0 {
		current.timer.Stop()
		delete(s.routes, current.key)
	} else {
		s.scheduleRoute(current)
	}
}

// isolateSubmission gives a submission whose nonce is used or contested a route of
// its own, so that its refusals and delays do not move the sender's other transfers.
func (s *submitter) isolateSubmission(isolated *submission) {
	shared := isolated.route
	if shared.key.isolated != nil {
		return
	}
	own := &route{key: routeKey{isolated: isolated}, start: shared.start, entry: shared.entry, submissions: []*submission{isolated}}
	isolated.route, isolated.suspect, s.routes[own.key] = own, nil, own
	s.trimRoute(shared)
	s.scheduleRoute(own)
	if isolated.needsResend {
		s.scheduleRetry(isolated, 0)
	}
}

// scheduleRoute makes sure that the route's timer fires no later than its next retry or hedge.
func (s *submitter) scheduleRoute(current *route) {
	next := current.retryAt
	if hedgeAt := s.getHedgeTime(current); !current.isLate && (next.IsZero() || hedgeAt.Before(next)) {
		next = hedgeAt
	}
	switch {
	case next.IsZero():
	case current.timer == nil:
		current.timerAt, current.timer = next, time.AfterFunc(time.Until(next), func() { s.handleRouteTimer(current) })
	case current.timerAt.IsZero() || next.Before(current.timerAt):
		current.timerAt = next
		current.timer.Reset(time.Until(next))
	}
}

// getHedgeTime returns when the route's lowest nonce is late. Progress postpones that, but not without limit.
func (s *submitter) getHedgeTime(current *route) time.Time {
	first := current.submissions[0]
	if first.needsResend && !current.retryAt.IsZero() {
		return current.retryAt // A hedge must not shorten a backoff.
	}
	delay := s.hedging.getDelay(first.hedgeCount, first.threshold)
	return first.sentAt.Add(delay + min(max(current.progressAt.Sub(first.sentAt), 0), 3*delay))
}

func (s *submitter) handleRouteTimer(current *route) {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	current.timerAt = time.Time{}
	for len(current.submissions) > 0 && current.key.isolated == nil && current.submissions[0].transfer.Nonce < current.nextNonce {
		s.isolateSubmission(current.submissions[0])
	}
	if len(current.submissions) == 0 {
		return
	}
	if now := time.Now(); !current.retryAt.IsZero() && !now.Before(current.retryAt) {
		s.retryRoute(current)
	} else if !current.isLate && !now.Before(s.getHedgeTime(current)) {
		current.isLate, s.lateRoutes = true, append(s.lateRoutes, current)
		if !s.hasLateTimer {
			s.hedgeLateRoutes()
		}
	}
	if len(current.submissions) > 0 {
		s.scheduleRoute(current)
	}
}

// hedgeLateRoutes hedges the late routes in order, as far as the budget allows. While no
// later transfer has become final, the whole network is slow and they wait longer. One
// timer serves them all, so a stall costs nothing per waiting route.
func (s *submitter) hedgeLateRoutes() {
	now := time.Now()
	for len(s.lateRoutes) > 0 {
		current := s.lateRoutes[0]
		isDue := len(current.submissions) > 0 && !now.Before(s.getHedgeTime(current))
		isNodeSuspected := isDue && (s.hedging.isOvertaken(current.submissions[0].sentAt) || len(s.routes) < minComparableRoutes)
		if isDue && (!s.hedging.hasBudget(0) || (!isNodeSuspected && now.Sub(s.getHedgeTime(current)) < stallFactor*s.hedging.delay)) {
			s.hasLateTimer = true
			time.AfterFunc(lateRouteInterval, func() {
				s.mutex.Lock()
				defer s.unlockAndDeliverResults()
				s.hasLateTimer = false
				s.hedgeLateRoutes()
			})
			return
		}
		current.isLate, s.lateRoutes[0], s.lateRoutes = false, nil, s.lateRoutes[1:]
		if isDue {
			s.hedgeRoute(current, isNodeSuspected)
		}
		if len(current.submissions) > 0 {
			s.scheduleRoute(current)
		}
	}
}

func (s *submitter) hedgeRoute(current *route, isNodeSuspected bool) {
	first := current.submissions[0]
	first.hedgeCount++
	if first.suspect = nil; isNodeSuspected && !first.followsGap && current.key.isolated == nil && first.threshold <= DefaultThreshold && len(s.client.nodes.nodes) > 1 {
		first.suspect = current.entry
	}
	s.stats.HedgedCount += uint64(s.hedging.spendBudget(s.moveRoute(current)))
}

// scheduleRetry is called when the entry node's copy of failed has ended without a final result.
func (s *submitter) scheduleRetry(failed *submission, retryAfter time.Duration) {
	current := failed.route
	failed.needsResend = true
	if !current.retryAt.IsZero() {
		return
	}
	current.retryAt = time.Now()
	immediateCount := min(immediateRetryCount, len(s.client.nodes.nodes)-1)
	if current.failureCount >= immediateCount || failed.lastReason == ReasonNonceConflict || !s.hedging.hasBudget(hedgeReserve) || s.isEntryWorking(current, current.retryAt) {
		backoff := s.retryDelay << min(max(current.failureCount-immediateCount, 0), maxBackoffShift)
		current.retryAt = current.retryAt.Add(addJitter(max(backoff, min(retryAfter, maxRetryAfter))))
	} else {
		s.hedging.spendBudget(len(current.submissions))
	}
	current.failureCount++
	s.scheduleRoute(current)
}

// isEntryWorking reports whether the entry node still finalizes the route's lower nonces.
func (s *submitter) isEntryWorking(current *route, now time.Time) bool {
	return !current.submissions[0].needsResend && now.Before(s.getHedgeTime(current))
}

func (s *submitter) retryRoute(current *route) {
	current.retryAt = time.Time{}
	if current.submissions[0].needsResend {
		current.submissions[0].suspect = nil
		s.stats.ResentCount += uint64(s.moveRoute(current))
		return
	}
	for _, open := range current.submissions {
		if open.route == current && open.needsResend && s.sendToEntry(open) {
			s.stats.ResentCount++
		}
	}
}

// moveRoute sends every open submission to the next entry node and returns the number of copies. Earlier copies stay open.
func (s *submitter) moveRoute(current *route) (sentCount int) {
	nodes := s.client.nodes
	current.recentNodes = append(current.recentNodes, current.entry)
	// Half of the nodes stay eligible, so that a route need not go to an avoided node.
	keptCount := min(len(current.recentNodes), maxRecentNodes, len(nodes.nodes)/2)
	current.recentNodes = slices.Delete(current.recentNodes, 0, len(current.recentNodes)-keptCount)
	current.start++
	current.entry = nodes.selectNode(current.start, current.recentNodes...)
	current.progressAt, current.retryAt = time.Time{}, time.Time{}
	current.submissions = slices.DeleteFunc(current.submissions, func(open *submission) bool { return open.route != current })
	for _, open := range current.submissions {
		if s.sendToEntry(open) {
			sentCount++
		}
	}
	return sentCount
}

// recordProgress updates the route and the hedge policy for the attempt that brought a final result.
func (s *submitter) recordProgress(successful *attempt) {
	now, finished := time.Now(), successful.submission
	current := finished.route
	current.nextNonce = max(current.nextNonce, finished.transfer.Nonce+1)
	if finished.suspect != nil && now.Sub(finished.sentAt) < 2*s.hedging.delay {
		finished.suspect.recordLateness()
	}
	if successful.claim.Height <= successful.knownHeight {
		return // The transfer was final before this attempt began, so the attempt measures nothing.
	}
	s.knownHeight = max(s.knownHeight, successful.claim.Height)
	current.progressAt, current.failureCount = now, 0
	if finished.threshold <= DefaultThreshold {
		s.hedging.recordLatency(successful.startedAt, now)
	}
}

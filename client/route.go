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
)

// route holds the open submissions of one sender and their entry node. A node
// forwards a transfer only if it has the sender's lower nonces, so the
// submissions of a route move to another node together.
type route struct {
	sender Address
	// start is where the route's search for a node begins.
	start uint64
	entry *node
	// recentNodes are the earlier entry nodes, the latest last.
	recentNodes []*node
	// submissions ascend by nonce. The first is never finished; later ones may be.
	submissions []*submission

	timer   *time.Timer
	timerAt time.Time
	// retryAt is the time of the next resend after a failure, or zero.
	retryAt time.Time
	// progressAt is the time of the last final result since the route moved, or zero.
	progressAt time.Time
	// failureCount and hedgeCount count the retries and hedges since the last final result.
	failureCount, hedgeCount int
	// suspect is the node that the last hedge left. It is at fault if the hedge brings a final result promptly.
	suspect *node
}

func (s *submitter) joinRoute(joining *submission) *route {
	sender := joining.transfer.Sender
	current := s.routes[sender]
	if current == nil {
		current = &route{sender: sender, start: maphash.Comparable(s.routeSeed, sender)}
		current.entry = s.client.nodes.selectNode(current.start)
		s.routes[sender] = current
	}
	index := sort.Search(len(current.submissions), func(index int) bool { return current.submissions[index].transfer.Nonce > joining.transfer.Nonce })
	joining.route, current.submissions = current, slices.Insert(current.submissions, index, joining)
	return current
}

func (s *submitter) leaveRoute(finished *submission) {
	current := finished.route
	for len(current.submissions) > 0 && current.submissions[0].isFinished {
		current.submissions[0], current.submissions = nil, current.submissions[1:]
	}
	if len(current.submissions) == 0 {
		current.timer.Stop()
		delete(s.routes, current.sender)
	} else {
		s.scheduleRoute(current)
	}
}

// scheduleRoute makes sure that the route's timer fires no later than its next retry or hedge.
func (s *submitter) scheduleRoute(current *route) {
	next := s.getHedgeTime(current)
	if !current.retryAt.IsZero() && current.retryAt.Before(next) {
		next = current.retryAt
	}
	s.setRouteTimer(current, next)
}

func (s *submitter) setRouteTimer(current *route, next time.Time) {
	switch {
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
	delay := s.hedging.getDelay(current.hedgeCount, first.threshold)
	return first.sentAt.Add(delay + min(max(current.progressAt.Sub(first.sentAt), 0), 3*delay))
}

func (s *submitter) handleRouteTimer(current *route) {
	s.mutex.Lock()
	defer s.unlock()
	if len(current.submissions) == 0 {
		return
	}
	now := time.Now()
	current.timerAt = time.Time{}
	if !current.retryAt.IsZero() && !now.Before(current.retryAt) {
		s.retryRoute(current, now)
	} else if !now.Before(s.getHedgeTime(current)) && !s.hedgeRoute(current, now) {
		next := now.Add(s.hedging.delay / 4)
		if !current.retryAt.IsZero() && current.retryAt.Before(next) {
			next = current.retryAt
		}
		s.setRouteTimer(current, next)
		return
	}
	s.scheduleRoute(current)
}

// hedgeRoute moves a late route to another node and reports whether it did. While
// no later transfer has become final, the whole network is slow and it waits longer.
func (s *submitter) hedgeRoute(current *route, now time.Time) bool {
	first := current.submissions[0]
	isNodeSuspected := s.hedging.isOvertaken(first.sentAt) || len(s.routes) < minComparableRoutes
	if !s.hedging.hasBudget() || (!isNodeSuspected && now.Sub(first.sentAt) < stallFactor*s.hedging.getDelay(current.hedgeCount, first.threshold)) {
		return false
	}
	if current.suspect = nil; isNodeSuspected && first.threshold <= DefaultThreshold && len(s.client.nodes.nodes) > 1 {
		current.suspect = current.entry
	}
	current.hedgeCount++
	sentCount := s.moveRoute(current)
	s.hedging.spend(sentCount)
	s.stats.HedgedCount += uint64(sentCount)
	return true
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
	if current.failureCount >= immediateCount || !s.hedging.hasBudget() || s.isEntryWorking(current, current.retryAt) {
		backoff := s.retryDelay << min(max(current.failureCount-immediateCount, 0), maxBackoffShift)
		current.retryAt = current.retryAt.Add(addJitter(max(backoff, min(retryAfter, maxRetryAfter))))
	}
	current.failureCount++
	s.setRouteTimer(current, current.retryAt)
}

// isEntryWorking reports whether the entry node still finalizes the route's lower nonces.
func (s *submitter) isEntryWorking(current *route, now time.Time) bool {
	first := current.submissions[0]
	return !first.needsResend && now.Before(s.getHedgeTime(current))
}

func (s *submitter) retryRoute(current *route, now time.Time) {
	current.retryAt = time.Time{}
	sentCount := 0
	if s.isEntryWorking(current, now) {
		for _, open := range current.submissions {
			if open.needsResend && !open.isFinished && s.sendToEntry(open) {
				sentCount++
			}
		}
	} else {
		current.suspect = nil
		sentCount = s.moveRoute(current)
		s.hedging.spend(sentCount)
	}
	s.stats.ResentCount += uint64(sentCount)
}

// moveRoute sends every open submission to the next entry node and returns the number of copies. Earlier copies stay open.
func (s *submitter) moveRoute(current *route) (sentCount int) {
	nodes := s.client.nodes
	current.recentNodes = append(current.recentNodes, current.entry)
	keptCount := min(len(current.recentNodes), maxRecentNodes, len(nodes.nodes)-1)
	current.recentNodes = slices.Delete(current.recentNodes, 0, len(current.recentNodes)-keptCount)
	current.entry = nodes.selectNode(current.start, current.recentNodes...)
	current.progressAt, current.retryAt = time.Time{}, time.Time{}
	current.submissions = slices.DeleteFunc(current.submissions, func(open *submission) bool { return open.isFinished })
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
	if current.suspect != nil && now.Sub(finished.sentAt) < 2*s.hedging.delay {
		current.suspect.recordFault(lateAvoidance)
	}
	current.suspect, current.progressAt, current.failureCount, current.hedgeCount = nil, now, 0, 0
	if finished.threshold <= DefaultThreshold {
		s.hedging.recordLatency(successful.startedAt, now)
	}
}

package client

import (
	"slices"
	"time"
)

// route is the entry node that the open submissions of one sender share, because that node reserves their fees.
type route struct {
	entry     *node
	enteredAt time.Time
	openCount int
}

func (s *submitter) rankNodes(now time.Time) {
	s.entries.rankNodes(now, s.hedging.median, len(s.routes), s.isOverloaded(now))
}

// getAliveTime returns the time since which a working entry node has had a final result.
func (s *submitter) getAliveTime(now time.Time) time.Time { return now.Add(-s.hedging.delay / 2) }

// joinRoute also moves a sender that always has transfers in flight to a better node, which needs no copies.
func (s *submitter) joinRoute(joining *submission, now time.Time) {
	s.rankNodes(now)
	current := s.routes[joining.transfer.Sender]
	switch {
	case current == nil:
		current = &route{entry: s.entries.selectFirstEntry(now, s.isStalled(now)), enteredAt: now}
		s.routes[joining.transfer.Sender] = current
	case now.Sub(current.enteredAt) < s.hedging.delay:
	case current.entry.score > s.entries.slowScore && len(s.entries.preferred) > 0:
		current.entry, current.enteredAt = s.entries.selectEntry(now, time.Time{}, current.entry), now
	case s.entries.measuredCount < min(comparedNodeCount, len(s.client.nodes.nodes)):
		if probed := s.entries.takeProbe(now, func(candidate *node) bool { return !candidate.isMeasured && !candidate.hasFailed }); probed != nil {
			current.entry, current.enteredAt = probed, now
		}
	}
	joining.route = current
	current.openCount++
}

// leaveEntry follows a failure or a delay at the submission's entry node. The sender's later transfers leave that node too.
func (s *submitter) leaveEntry(leaving *submission, now time.Time) {
	left := leaving.entry
	// Every node gets a try before one gets its second, because an avoided node may have recovered.
	if leaving.leftNodes = append(leaving.leftNodes, left); len(leaving.leftNodes) >= len(s.client.nodes.nodes) {
		leaving.leftNodes = []*node{left}
	}
	if current := leaving.route; current.entry == left {
		s.rankNodes(now)
		current.entry, current.enteredAt = s.entries.selectEntry(now, s.getAliveTime(now), left), now
	}
}

// selectTarget returns the node for the next copy of a submission.
func (s *submitter) selectTarget(next *submission, now time.Time) *node {
	switch {
	case len(next.prunedNodes) > 0 && s.archive != nil && !slices.Contains(next.leftNodes, s.archive):
		return s.archive
	case slices.Contains(next.leftNodes, next.route.entry):
		return s.entries.selectEntry(now, s.getAliveTime(now), next.leftNodes...)
	default:
		return next.route.entry
	}
}

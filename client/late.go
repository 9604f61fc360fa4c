package client

import "time"

const (
	// Each submission earns hedgeRatio of an extra copy, so hedges cannot multiply an overload.
	hedgeRatio = 0.25
	// maxPostponedDelays is the number of hedge delays after which progress no longer postpones a hedge.
	maxPostponedDelays = 4
	// stallHedgesPerDelay is the number of routes that are hedged per hedge delay while none was overtaken.
	stallHedgesPerDelay = 16
	// maxStallHedgeCount limits the transfers of each such hedge.
	maxStallHedgeCount = 16
)

// getHedgeTime returns when the route's oldest submission is late. A node with recent
// results has a backlog, which copies would only lengthen; that postpones the hedge.
func (s *submitter) getHedgeTime(current *route) time.Time {
	first := current.submissions[0]
	delay := s.hedging.getDelay(first.hedgeCount, first.threshold)
	start := first.sentAt
	progressOffset := max(first.entry.progressAt.Sub(start), 0)
	return start.Add(min(max(delay, progressOffset+delay/2), maxPostponedDelays*delay))
}

func (s *submitter) isHedgeDue(current *route, now time.Time) bool {
	return len(current.submissions) > 0 && !current.submissions[0].isWaiting && !now.Before(s.getHedgeTime(current))
}

// isStalled reports whether transfers are late and no node has results. The cause may be the
// network or the preferred nodes.
func (s *submitter) isStalled(now time.Time) bool {
	return len(s.lateRoutes) > 0 && now.Sub(s.progressAt) > s.hedging.delay/2
}

// hedgeLateRoutes hedges the late routes in order, as far as the budget allows. If no later transfer
// has overtaken a route, the whole network is probably slow, and only a few hedges test that.
func (s *submitter) hedgeLateRoutes() {
	now := time.Now()
	for len(s.lateRoutes) > 0 {
		current := s.lateRoutes[0]
		if s.isHedgeDue(current, now) {
			first := current.submissions[0]
			isNodeSuspected := s.hedging.isOvertaken(first.sentAt, now) || len(s.routes) < minComparableRoutes
			if s.hedgeBudget.getTokens(now) < 1 {
				return
			}
			if !isNodeSuspected {
				if now.Sub(s.stallHedgeAt) < s.hedging.delay/stallHedgesPerDelay {
					return
				}
				s.stallHedgeAt = now
			}
			s.hedgeRoute(current, isNodeSuspected, now)
		}
		current.isLate, s.lateRoutes[0], s.lateRoutes = false, nil, s.lateRoutes[1:]
		if len(current.submissions) > 0 {
			s.scheduleRoute(current)
		}
	}
}

// hedgeRoute sends the route's transfers to another node, except those at other nodes with recent results: all
// if the node of the oldest is suspected, and otherwise only the first few. Earlier copies stay open.
func (s *submitter) hedgeRoute(current *route, isNodeSuspected bool, now time.Time) {
	first := current.submissions[0]
	late, aliveAt := first.entry, now.Add(-s.hedging.delay/2)
	first.hedgeCount++
	first.suspect = nil
	if isNodeSuspected && first.canJudgeNode() && len(s.client.nodes.nodes) > 1 {
		first.suspect = late
		// Other senders leave a silent node at once, without waiting for the hedge's result.
		if first.hedgeCount == 1 && !late.progressAt.After(aliveAt) {
			late.recordSuspicion(2 * s.hedging.delay)
		}
	}
	s.changeEntry(current, aliveAt)
	// Without a node that is known to work, a client with few senders tries two.
	var second *node
	if len(s.routes) < minComparableRoutes && current.entry.progressAt.Before(aliveAt) {
		second = s.entries.selectEntry(now, aliveAt, []*node{late, current.entry})
	}
	copyCount := 0
	for _, open := range current.submissions {
		if !isNodeSuspected && copyCount >= maxStallHedgeCount {
			break
		}
		if open.route != current || open.isWaiting || (open.entry != late && open.entry.progressAt.After(aliveAt)) {
			continue
		}
		previousCount := open.sendCount
		s.sendToEntry(open)
		if second != nil {
			s.sendCopy(open, second)
		}
		copyCount += open.sendCount - previousCount
	}
	s.stats.HedgedCount += uint64(copyCount)
	s.hedgeBudget.addTokens(now, -float64(copyCount))
}

// canJudgeNode reports whether the submission should take no longer than others.
func (s *submission) canJudgeNode() bool {
	return !s.wasRefusedAlone && s.threshold <= DefaultThreshold
}

// recordProgress updates the route, the policies and the node's record for the attempt that brought a final result.
func (s *submitter) recordProgress(successful *attempt) {
	now, finished, target := time.Now(), successful.submission, successful.target
	current, height := finished.route, successful.claim.Height
	current.finalSequence = max(current.finalSequence, finished.sequence)
	s.recordSuccess(finished, now)
	isLatestCopy := !successful.startedAt.Before(finished.sentAt)
	if suspect := finished.suspect; suspect != nil && now.Sub(finished.sentAt) < 2*s.hedging.delay {
		// A result that precedes any effect of the hedge shows a slow node, not a faulty one.
		if now.Sub(finished.sentAt) < s.hedging.lowerQuartile/2 && !isLatestCopy {
			s.sampleNode(successful, now)
		} else {
			suspect.recordLateness()
			suspect.recordFailure()
		}
	}
	if height <= successful.knownHeight {
		return // The transfer was final before this attempt began, so the attempt measures nothing.
	}
	s.knownHeight = max(s.knownHeight, height)
	if now.Sub(s.progressAt) > s.retryDelay<<(maxBackoffShift-1) {
		s.endBackoffs(now)
	}
	s.progressAt = now
	// The oldest copy may have caused the result, whichever node reported it.
	if finished.threshold <= DefaultThreshold && !finished.mayBeAccepted {
		s.hedging.recordLatency(finished.attempts[0].startedAt, now, s.stats.InFlightCount-len(s.backlog), finished.hedgeCount > 0)
	}
	if !isLatestCopy {
		return // A node that drops a transfer also reports it final once another node has forwarded it.
	}
	target.progressAt = now
	if finished.hedgeCount == 0 && !finished.isDependent && finished.canJudgeNode() {
		s.sampleNode(successful, now)
	}
}

func (s *submitter) sampleNode(successful *attempt, now time.Time) {
	latency, excess := now.Sub(successful.startedAt), s.hedging.computeExcess(successful.startedAt, now)
	successful.target.recordSample(successful.claim.Height, entryTimes{latency, excess}, s.hedging.median)
}

package client

import (
	"slices"
	"sort"
	"time"
)

const (
	// Each submission earns hedgeRatio of a copy, and each hedge that brings the result hedgeReward, so a silent node's transfers drain exponentially.
	hedgeRatio, hedgeReward = 0.25, 2
	// maxPostponedDelays is the number of hedge delays after which progress no longer postpones a hedge.
	maxPostponedDelays = 4
	// stallHedgesPerDelay is the number of hedges per hedge delay while no transfer was overtaken.
	stallHedgesPerDelay = 16
)

// getHedgeTime returns when a sent submission is late. A node with recent
// results has a backlog, which copies would only lengthen; that postpones the hedge.
func (s *submitter) getHedgeTime(sent *submission) time.Time {
	delay := s.hedging.getDelay(sent.hedgeCount, sent.threshold)
	if sent.hasClaim() {
		delay *= 2 // Unless its node lies or its block loses, no copy can be quicker.
	} else if sent.sentAt.Sub(s.earlyResultAt) < delay && sent.hedgeCount == 0 {
		delay = delay * 2 / 3 // A provisional result takes half as long as a final one.
	}
	return sent.sentAt.Add(min(max(delay, max(sent.entry.progressAt.Sub(sent.sentAt), 0)+delay/2), maxPostponedDelays*delay))
}

// isStalled reports whether transfers are late and no node has results. The cause may be the network or the preferred nodes.
func (s *submitter) isStalled(now time.Time) bool {
	return s.progressAt.Before(s.getAliveTime(now)) && s.hedges.findDue(now) != nil
}

// sendHedges copies the late submissions in order. If no later transfer has
// overtaken one, the whole network is probably slow, and only a few hedges test that.
func (s *submitter) sendHedges(now time.Time) {
	for late := s.hedges.findDue(now); late != nil; late = s.hedges.findDue(now) {
		switch hedgeAt := s.getHedgeTime(late); {
		case hedgeAt.After(now):
			s.hedges.scheduleSubmission(late, hedgeAt)
		case s.hedging.getOvertakenTime(late.sentAt, now) > s.hedging.delay/4 || len(s.routes) < minComparableRoutes:
			s.leaveLateNode(late, now)
		case now.Sub(s.stallHedgeAt) >= s.hedging.delay/stallHedgesPerDelay:
			s.stallHedgeAt = now
			s.sendHedge(late, now)
		default:
			return
		}
	}
}

// leaveLateNode hedges a submission whose node is suspected. If that is silent, its other transfers and senders leave it at once.
func (s *submitter) leaveLateNode(late *submission, now time.Time) {
	entry, sentAt := late.entry, late.sentAt
	if s.sendHedge(late, now); late.threshold > DefaultThreshold || len(s.client.nodes.nodes) == 1 {
		return
	}
	late.suspect = entry
	// A node that has served later transfers is not silent. In a stall, every node is.
	isSilent := !entry.progressAt.After(s.getAliveTime(now)) && entry.progressAt.Sub(sentAt) < s.hedging.delay
	if stream := s.streams[entry]; stream != nil && late.hedgeCount == 1 && isSilent && (s.progressAt.After(s.getAliveTime(now)) || len(s.routes) < minComparableRoutes) {
		if !entry.isAvoided(now) {
			entry.pauseRequests(2 * s.hedging.delay)
			entry.isOnlyLate.Store(true)
		}
		// The open attempts of a silent node are its latest ones. Each is examined once, oldest first.
		stream.leftTag = max(stream.leftTag, stream.nextTag-uint64(len(stream.written)))
		for ; stream.leftTag < stream.nextTag && s.hedges.tokens >= 1; stream.leftTag++ {
			s.scannedCount++
			if open := stream.written[stream.leftTag]; open != nil && open.submission.entry == entry && open.group == nil {
				s.sendHedge(open.submission, now)
			}
		}
	}
}

// sendHedge sends a submission to another node. Its earlier copies stay open.
func (s *submitter) sendHedge(late *submission, now time.Time) {
	entry, aliveAt, previousCount := late.entry, s.getAliveTime(now), late.sendCount
	late.hedgeCount, late.suspect = late.hedgeCount+1, nil
	s.leaveEntry(late, now)
	s.sendToEntry(late, s.selectTarget(late, now), now)
	// Without a node that is known to work, a client with few senders tries two.
	if len(s.routes) < minComparableRoutes && late.entry.progressAt.Before(aliveAt) {
		s.sendCopy(late, s.entries.selectEntry(now, aliveAt, entry, late.entry), now)
	}
	s.stats.HedgedCount += uint64(late.sendCount - previousCount)
	s.hedges.tokens -= float64(late.sendCount - previousCount)
}

// recordLatency updates the hedge policy and the nodes' records for the attempt that brought a final result.
func (s *submitter) recordLatency(successful *attempt, now time.Time) {
	finished, isLatestCopy := successful.submission, !successful.startedAt.Before(successful.submission.sentAt)
	sampleNode := func() {
		sample := entryTimes{now.Sub(successful.startedAt), s.hedging.computeExcess(successful.startedAt, now)}
		successful.target.recordSample(successful.claim.Height, sample, s.hedging.median)
	}
	switch start, sinceHedge := finished.attempts[0].startedAt, now.Sub(finished.sentAt); {
	case finished.suspect == nil || sinceHedge >= 2*s.hedging.delay:
	case sinceHedge < s.hedging.lowerQuartile/2 && !isLatestCopy:
		sampleNode() // A result that precedes any effect of the hedge shows a slow node, not a faulty one.
	case s.backlog.isBlocked(start) && finished.suspect.progressAt.After(start):
		// In an overload, a node with results only has a long queue. Growing periods of avoidance would leave too few nodes.
		finished.suspect.recordSample(s.knownHeight, entryTimes{now.Sub(start), s.hedging.computeExcess(start, now)}, s.hedging.median)
	default:
		finished.suspect.recordFault(lateAvoidance)
		finished.suspect.recordFailure()
	}
	if successful.claim.Height <= successful.knownHeight {
		return // The transfer was final before this attempt began, so the attempt measures nothing.
	}
	s.knownHeight = max(s.knownHeight, successful.claim.Height)
	// The oldest copy may have caused the result, whichever node reported it.
	if finished.threshold <= DefaultThreshold && !finished.mayBeAccepted {
		s.hedging.recordLatency(finished.attempts[0].startedAt, now, s.stats.InFlightCount-s.countBacklogItems(), finished.hedgeCount > 0)
	}
	// A node that drops a transfer also reports it final once another node has forwarded it.
	if isLatestCopy {
		if successful.target.progressAt = now; finished.hedgeCount == 0 && finished.threshold <= DefaultThreshold {
			sampleNode()
		}
		s.hedges.tokens += hedgeReward * float64(min(finished.hedgeCount, 1))
	}
}

const (
	initialHedgeDelay = time.Second
	minHedgeDelay     = 150 * time.Millisecond
	maxHedgeDelay     = 10 * time.Second
	// The hedge delay is 1.5 times the upper quartile of the last latencySampleCount samples. The
	// transfers in flight supply samplesPerLatency of them, so at any rate they span a few latencies.
	latencySampleCount = 128
	samplesPerLatency  = 16
	minSampleCount     = 8
	maxFrontierLength  = 256

	// minComparableRoutes is the number of active senders from which a slow node can be told from a slow network.
	minComparableRoutes = 8
)

// frontierPoint is a final result whose attempt started later than those of all results before it.
type frontierPoint struct {
	startedAt, finishedAt time.Time
}

// hedgePolicy tells from recent latencies when a transfer is late, and whether its node or the network is the cause.
type hedgePolicy struct {
	delay, median, lowerQuartile time.Duration
	samples                      [latencySampleCount]time.Duration
	sampleCount, skippedCount    int
	// recent holds the last samples without a hedge. They raise every estimate, or a sudden load would make each node look late.
	recent [minSampleCount]time.Duration
	// frontier ascends in both fields.
	frontier []frontierPoint
}

func (h *hedgePolicy) recordLatency(start, end time.Time, inFlightCount int, isHedged bool) {
	// A much quicker result than usual is that of a transfer that was submitted before.
	if end.Sub(start) >= h.lowerQuartile/2 {
		h.extendFrontier(start, end)
	}
	h.skippedCount++
	if h.skippedCount <= inFlightCount/samplesPerLatency && h.sampleCount > 0 {
		return
	}
	h.skippedCount, h.samples[h.sampleCount%latencySampleCount] = 0, end.Sub(start)
	h.sampleCount++
	if !isHedged {
		copy(h.recent[1:], h.recent[:])
		h.recent[0] = end.Sub(start)
	}
	samples, recent := h.samples, h.recent
	sorted := samples[:min(h.sampleCount, latencySampleCount)]
	slices.Sort(sorted)
	h.lowerQuartile, h.median = sorted[len(sorted)/4], sorted[len(sorted)/2]
	if h.sampleCount < minSampleCount {
		return
	}
	slices.Sort(recent[:])
	h.lowerQuartile, h.median = max(h.lowerQuartile, recent[0]), max(h.median, recent[minSampleCount/2-1])
	h.delay = min(max(max(sorted[len(sorted)*3/4], h.median)*3/2, minHedgeDelay), maxHedgeDelay)
}

func (h *hedgePolicy) extendFrontier(start, end time.Time) {
	if len(h.frontier) > 0 {
		last := &h.frontier[len(h.frontier)-1]
		if !start.After(last.startedAt) {
			return
		}
		if end.Sub(last.finishedAt) < h.median/64 {
			last.startedAt = start
			return
		}
	}
	h.frontier = append(h.frontier[max(0, len(h.frontier)+1-maxFrontierLength):], frontierPoint{start, end})
}

// getOvertakenTime returns for how long a transfer that was sent at or after sentAt has been final, or 0.
func (h *hedgePolicy) getOvertakenTime(sentAt, now time.Time) time.Duration {
	index := sort.Search(len(h.frontier), func(index int) bool { return !h.frontier[index].startedAt.Before(sentAt) })
	if index == len(h.frontier) {
		return 0
	}
	return now.Sub(h.frontier[index].finishedAt)
}

// computeExcess returns the time that a better entry node would have saved. Unlike
// the latency, it depends neither on the phase of the round nor on a stall of the network.
func (h *hedgePolicy) computeExcess(start, end time.Time) time.Duration {
	return max(0, min(h.getOvertakenTime(start, end), end.Sub(start)-h.lowerQuartile))
}

// getDelay returns the delay before a further hedge. A threshold above the default takes more rounds.
func (h *hedgePolicy) getDelay(hedgeCount int, threshold Percent) time.Duration {
	shift := min(max(hedgeCount-1, 0), 6)
	if threshold > DefaultThreshold {
		shift++
	}
	return min(h.delay<<shift, maxHedgeDelay)
}

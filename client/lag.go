package client

import (
	"slices"
	"time"
)

// A node's score follows its final results, so it shows a pause only after its end. Provisional results show it sooner: the oldest
// transfer that a node has not reported is then older than at most other nodes. A slow round delays all alike, and a minority cannot move their median.
const (
	// A node that is behind by the median latency divided by lagDivisor, which is about one block, gets no new transfers.
	lagDivisor = 5
	// Its transfers that are behind by the median latency divided by hedgeLagDivisor, which is about two blocks, get a hedge.
	hedgeLagDivisor = 2
	// The nodes are compared comparisonsPerLatency times per median latency, if at least minComparedCount preferred ones hold transfers.
	comparisonsPerLatency = 16
	minComparedCount      = 5
)

// recordClaim follows a provisional or final result for reported.
func (s *submitStream) recordClaim(reported *attempt) {
	s.unreportedTag = max(s.unreportedTag, reported.tag+1)
}

// isComparable reports whether a node that keeps pace reports the attempt as soon as a block has it.
func (a *attempt) isComparable() bool {
	return a.submission.threshold <= DefaultThreshold && !a.submission.wasExpiring && a.provisionalCount == 0
}

// findUnreported returns the first open attempt after the last that the node has reported, or nil.
func (s *submitStream) findUnreported() *attempt {
	for ; s.unreportedTag < s.nextTag; s.unreportedTag++ {
		if open := s.written[s.unreportedTag]; open != nil && open.isComparable() {
			return open
		}
	}
	return nil
}

// compareNodes updates isLagging, and hedges the transfers that are far behind. In an overload, a delay shows only the length of a node's queue.
func (s *submitter) compareNodes(now time.Time) {
	median := s.hedging.median
	if now.Sub(s.comparedAt) < median/comparisonsPerLatency {
		return
	}
	s.comparedAt = now
	var startTimes []time.Time
	for _, member := range s.entries.preferred {
		if stream := s.streams[member]; stream != nil && stream.findUnreported() != nil {
			startTimes = append(startTimes, stream.findUnreported().startedAt)
		}
	}
	var typicalStart time.Time
	if slices.SortFunc(startTimes, time.Time.Compare); len(startTimes) >= minComparedCount && median > 0 && !s.isOverloaded(now) {
		typicalStart = startTimes[(len(startTimes)-1)/2]
	}
	var lagging []*submitStream
	for member, stream := range s.streams {
		oldest := stream.findUnreported()
		if member.isLagging = oldest != nil && typicalStart.Sub(oldest.startedAt) > median/lagDivisor; member.isLagging {
			lagging = append(lagging, stream)
		}
	}
	for _, stream := range lagging {
		s.hedgeLaggingAttempts(stream, typicalStart, now)
	}
}

func (s *submitter) hedgeLaggingAttempts(stream *submitStream, typicalStart, now time.Time) {
	median := s.hedging.median
	for stream.comparedTag = max(stream.comparedTag, stream.unreportedTag); stream.comparedTag < stream.nextTag && s.hedges.tokens >= 1; stream.comparedTag++ {
		open := stream.written[stream.comparedTag]
		if open == nil || !open.isComparable() || open.submission.hedgeCount > 0 || open.submission.entry != stream.target {
			continue
		}
		lag := typicalStart.Sub(open.startedAt)
		if lag <= median/hedgeLagDivisor {
			return
		}
		// The result of a hedged transfer gives no sample.
		stream.target.recordSample(s.knownHeight, entryTimes{median + lag, lag}, median)
		s.sendHedge(open.submission, now)
	}
}

package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	rankingInterval = 50 * time.Millisecond
	// A client prefers at least one node per routesPerNode active senders, up to one in preferredDivisor of all nodes.
	routesPerNode    = 4
	preferredDivisor = 8
	// A message costs a node as much as hundreds of transfers in it, so a client
	// sends few large batches to at most maxPreferredCount nodes, or to more if those refuse.
	maxPreferredCount           = 16
	maxOverloadedPreferredCount = 64
	// One new route in probePeriod tries a random node that is not known to be
	// slow, and one in slowProbePeriod any node. A node gets one probe per probeInterval.
	probePeriod     = 32
	slowProbePeriod = 256
	probeInterval   = 2 * time.Second
	// A probe costs its node as much as a batch. Unless it is urgent, there are at most probesPerLatency per median latency.
	probesPerLatency = 16
	// urgentProbePeriod replaces both periods while no transfer becomes final or the preferred nodes are too few.
	urgentProbePeriod = 8
	// comparedNodeCount is the number of nodes that a client with few senders tries before it stays with one.
	comparedNodeCount = 8
)

// entryTimes describes how quickly a node finalizes. See hedgePolicy.computeExcess.
type entryTimes struct {
	latency, excess time.Duration
}

// entryRecord is a node's performance as an entry node. The submitter's mutex guards it.
type entryRecord struct {
	// average is a moving average, if isMeasured is set.
	average    entryTimes
	isMeasured bool
	// sampledMedian is the median latency at the last sample.
	sampledMedian time.Duration
	// hasFailed is set from a failure until the next sample.
	hasFailed bool
	// previous is the average before sampledHeight, and sum that of the sampleCount samples at that height.
	previous, sum entryTimes
	sampledHeight Height
	sampleCount   int
	// score is the expected excess at the last ranking.
	score time.Duration
	// progressAt is the time of the node's last final result, and probedAt that of its last probe.
	progressAt, probedAt time.Time
}

// recordSample moves the averages a quarter of the way to the mean of
// the samples at height. One height raises them by at most a quarter of median, the median latency.
func (r *entryRecord) recordSample(height Height, sample entryTimes, median time.Duration) {
	r.average.excess, r.sampledMedian = r.getExcess(median), median
	if !r.isMeasured {
		r.average = sample
	}
	if !r.isMeasured || height != r.sampledHeight {
		r.previous, r.sum, r.sampleCount = r.average, entryTimes{}, 0
	}
	r.isMeasured, r.hasFailed, r.sampledHeight = true, false, height
	r.sum = entryTimes{r.sum.latency + sample.latency, r.sum.excess + sample.excess}
	r.sampleCount++
	updateAverage := func(previous, sum time.Duration) time.Duration {
		return previous + min(sum/time.Duration(r.sampleCount)-previous, median)/4
	}
	r.average = entryTimes{updateAverage(r.previous.latency, r.sum.latency),
		updateAverage(r.previous.excess, r.sum.excess)}
}

// getExcess scales the average excess to median. After a rise of the load, every unused node would otherwise seem better than those in use.
func (r *entryRecord) getExcess(median time.Duration) time.Duration {
	if r.sampledMedian == 0 {
		return r.average.excess
	}
	return time.Duration(float64(r.average.excess) * float64(median) / float64(r.sampledMedian))
}

func (r *entryRecord) recordFailure() { r.isMeasured, r.hasFailed = false, true }

// entrySelector chooses entry nodes. It spreads the senders over the preferred nodes: a random
// subset of those within a sixteenth of the median latency of the quickest few. Every
// limit is a fraction of the measured latency, so none depends on the length of a round.
type entrySelector struct {
	nodes     *nodeSet
	preferred []*node
	// lostNodeAt is the last ranking at which a preferred node was avoided.
	rankedAt, lostNodeAt time.Time
	// A node whose score exceeds slowScore gets few probes, and its senders leave it.
	slowScore time.Duration
	// senderCount and measuredCount count the active senders and the tried nodes at rankedAt.
	senderCount, measuredCount int
	// needsNodes is set if failed nodes should return quickly, as after an outage.
	needsNodes             bool
	routeCount, probeCount uint64
	// nextProbeAt is the earliest time of a probe that is not urgent.
	nextProbeAt time.Time
}

// rankNodes updates the scores and the preferred nodes, unless that was done recently for about as many senders.
func (e *entrySelector) rankNodes(now time.Time, median time.Duration, senderCount int, isOverloaded bool) {
	if now.Sub(e.rankedAt) < rankingInterval && senderCount <= 2*e.senderCount+routesPerNode {
		return
	}
	e.rankedAt, e.senderCount, e.measuredCount = now, senderCount, 0
	ranked := make([]*node, 0, len(e.nodes.nodes))
	for _, member := range e.nodes.nodes {
		record := &member.entryRecord
		switch {
		case record.hasFailed:
			record.score = maxHedgeDelay
		case isOverloaded && (member.attemptCount > 0 || now.Sub(member.refusedAt) > probeInterval):
			// Latencies show the backlog, and a node loses its share of the blocks if its clients leave. So only a large excess counts.
			record.score = max(0, record.getExcess(median)-median/2)
		case !record.isMeasured:
			record.score = median / 6
		case senderCount < minComparableRoutes:
			record.score = record.average.latency - median
		default:
			record.score = record.getExcess(median)
		}
		if record.isMeasured || record.hasFailed {
			e.measuredCount++
		}
		if !member.isAvoided(now) {
			ranked = append(ranked, member)
		}
	}
	// After an outage or a slow start of the network, nearly all nodes would be avoided for minutes.
	if len(ranked) < min(len(e.nodes.nodes)/2, maxOverloadedPreferredCount) {
		for _, member := range e.nodes.nodes {
			member.shortenAvoidance()
		}
	}
	slices.SortFunc(ranked, func(a, b *node) int { return cmp.Compare(a.score, b.score) })
	if len(ranked) > 0 {
		last := min(senderCount/routesPerNode, max(1, len(e.nodes.nodes)/preferredDivisor), maxPreferredCount-1,
			len(ranked)-1)
		e.needsNodes = ranked[last].hasFailed
		for last > 0 && ranked[last].hasFailed {
			last--
		}
		maxScore := ranked[last].score + median/16
		e.slowScore = maxScore + median/8
		ranked = slices.DeleteFunc(ranked, func(member *node) bool { return member.score > maxScore })
	}
	if slices.ContainsFunc(e.preferred, func(member *node) bool { return member.isAvoided(now) }) {
		e.lostNodeAt = now
	}
	maxCount, aliveAt := maxPreferredCount, time.Time{}
	if isOverloaded {
		maxCount = maxOverloadedPreferredCount
	} else if now.Sub(e.lostNodeAt) < 4*median {
		// Other nodes may have failed at the same time, so a replacement must first pass a probe.
		aliveAt = now.Add(-median)
		e.needsNodes = e.needsNodes || len(e.preferred) < min(len(ranked), maxPreferredCount)/2
	}
	preferred := e.selectPreferred(ranked, maxCount, aliveAt)
	e.preferred = preferred
	e.nodes.preferred.Store(&preferred)
}

// selectPreferred returns up to maxCount of candidates: those that are preferred already, and then random ones,
// if possible with a final result at or after aliveAt. Taking the quickest would favor attackers with idle machines.
func (e *entrySelector) selectPreferred(candidates []*node, maxCount int, aliveAt time.Time) []*node {
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var selected []*node
	for _, candidate := range candidates {
		if slices.Contains(e.preferred, candidate) {
			selected = slices.Insert(selected, 0, candidate)
		} else if !candidate.progressAt.Before(aliveAt) {
			selected = append(selected, candidate)
		}
	}
	if len(selected) == 0 {
		selected = candidates
	}
	return selected[:min(len(selected), maxCount)]
}

// selectFirstEntry returns the entry node of a new route.
func (e *entrySelector) selectFirstEntry(now time.Time, median time.Duration, isStalled bool) *node {
	e.routeCount++
	isAnyProbeDue := (isStalled || e.needsNodes) && e.routeCount%urgentProbePeriod == 0
	isProbeDue := !isAnyProbeDue && e.routeCount%probePeriod == 0 && !now.Before(e.nextProbeAt)
	if isProbeDue {
		e.probeCount++
		e.nextProbeAt, isAnyProbeDue = now.Add(median/probesPerLatency), e.probeCount%(slowProbePeriod/probePeriod) == 0
	}
	if isAnyProbeDue || isProbeDue {
		probed := e.takeProbe(now, func(candidate *node) bool {
			return (isAnyProbeDue || candidate.score <= e.slowScore) && !slices.Contains(e.preferred, candidate)
		})
		if probed != nil {
			return probed
		}
	}
	return e.selectEntry(now, time.Time{})
}

// findUsableNode returns the first of candidates, from a random one on, that is not avoided and that isEligible accepts, or nil.
func findUsableNode(candidates []*node, now time.Time, isEligible func(*node) bool) *node {
	start := rand.N(max(1, len(candidates)))
	for offset := range candidates {
		if candidate := candidates[(start+offset)%len(candidates)]; isEligible(candidate) && !candidate.isAvoided(now) {
			return candidate
		}
	}
	return nil
}

// takeProbe returns a random node that isEligible accepts and whose probe is due, or nil.
func (e *entrySelector) takeProbe(now time.Time, isEligible func(*node) bool) *node {
	probed := findUsableNode(e.nodes.nodes, now, func(candidate *node) bool {
		return now.Sub(candidate.probedAt) >= probeInterval && isEligible(candidate)
	})
	if probed != nil {
		probed.probedAt = now
	}
	return probed
}

// selectEntry returns the less busy of two preferred nodes with a final result at or after aliveAt.
// Without one it returns a random node, because the preferred ones may have failed together.
// It returns one of excluded only if there is no other node.
func (e *entrySelector) selectEntry(now, aliveAt time.Time, excluded ...*node) *node {
	isAlive := func(candidate *node) bool {
		return !slices.Contains(excluded, candidate) && !candidate.progressAt.Before(aliveAt)
	}
	if first, second := findUsableNode(e.preferred, now, isAlive), findUsableNode(e.preferred, now, isAlive); first != nil && second != nil {
		return slices.MinFunc([]*node{first, second}, func(a, b *node) int { return a.attemptCount - b.attemptCount })
	}
	return cmp.Or(e.nodes.selectNode(rand.Uint64(), excluded...), e.nodes.selectNode(rand.Uint64()))
}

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
		current = &route{entry: s.entries.selectFirstEntry(now, s.hedging.median, s.isStalled(now)), enteredAt: now}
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

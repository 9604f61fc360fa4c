package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// synchronizationTimeout ends the wait for a complete answer if none makes progress.
	synchronizationTimeout = 3 * time.Second
	// minRequestTimeout and maxRequestTimeout bound the time for which a peer with an unanswered request is not asked again.
	minRequestTimeout = 500 * time.Millisecond
	maxRequestTimeout = 2 * time.Second
	// minFetchInterval and maxFetchInterval bound the pause between requests without progress.
	minFetchInterval = 20 * time.Millisecond
	maxFetchInterval = 500 * time.Millisecond
	// minForkFetchInterval is the shortest pause between unanswered requests for forks in a large recovery.
	minForkFetchInterval = 100 * time.Millisecond
	// requestSpacing, times the validator count, is the pause between an answer without progress and the
	// next request. The size of a request and the number of requesters both grow with that count.
	requestSpacing = 4 * time.Millisecond
	// requestsPerDoubling is the number of unproductive requests that double that pause.
	requestsPerDoubling = 8
	// maxRefusedPerResponse is the number of unadmitted forks in one answer beyond which its sender is avoided.
	maxRefusedPerResponse = 64
)

// A request states what the node holds, and the answer is the oldest page of
// what it lacks. Requests go out one at a time, to rotating peers, so a peer
// that never answers costs one interval and 300 peers with the same blocked
// unit cost one request.
type fetchState struct {
	// fetchAt is the time at which the need for a request is evaluated next.
	fetchAt time.Duration
	peers   []peerState
	// mustPull is set while the node is known to be behind its peers.
	mustPull bool
	// proposedRound is the round of the last proposal that arrived, accepted or not.
	proposedRound chain.Round
	// unproductiveCount is the number of requests since the last one that made progress.
	unproductiveCount int
	// payloadRequests has the peer that was last asked for the payload of each block.
	payloadRequests map[*dag.Block]chain.ValidatorIndex
	// isSynchronized is set once the node holds the era's units and may sign.
	isSynchronized bool
	synchronizeBy  time.Duration
}

// peerState is the record of the requests to one peer.
type peerState struct {
	// requestDeadline is nonzero while the peer owes an answer, which it has since requestedAt.
	requestDeadline, requestedAt time.Duration
	// unproductiveCount is the number of requests in the current fetch since its last answer that made progress.
	unproductiveCount int
	// isDelaying is set if its last answer withheld a fork, as it does before it collects the endorsements.
	isDelaying bool
	// payloadFailureCount is the number of payload requests to it that had to be repeated.
	payloadFailureCount int
	// avoidUntil keeps requests from a peer whose answer was full of forks without a proof, for an avoidDuration
	// that doubles each time. An honest peer causes this only if evidence arrives between the request and the answer.
	avoidUntil, avoidDuration time.Duration
}

// The cost of a request to a peer, by what the peer is known to hold. A peer of half the cost is asked twice as often.
const (
	// costCollector is for a peer that collects the endorsements for a missing fork: the leader
	// whose bundle needs it, or a peer that has begun its delay. One collection serves all requesters.
	costCollector = 1
	// costHolder is for the sender or the creator of a blocked unit.
	costHolder = 4
	costOther  = 12
	// unansweredPenalty is the number of unproductive requests that an unanswered one counts for.
	unansweredPenalty = 3
	// maxPreferredRequests is the number of requests by which a lower cost lets a peer lead the others.
	maxPreferredRequests = 4
	// unrankedPeriod is the number of unproductive requests of which one ignores all costs. After lost
	// messages every honest peer has a bad record, and a hostile one that has just connected has none.
	unrankedPeriod = 4
)

func (c *Core) getRequestSpacing() time.Duration {
	return requestSpacing * time.Duration(c.validators.Len())
}

func (c *Core) getRequestTimeout() time.Duration {
	return min(max(2*c.config.Estimator.GetEstimate(), 2*c.getRequestSpacing(), minRequestTimeout), maxRequestTimeout)
}

// getFetchInterval returns half a round. Congestion lengthens it only as far as the requests can be its cause.
func (c *Core) getFetchInterval() time.Duration {
	round := min(c.config.Estimator.GetEstimate(), max(c.config.Estimator.GetMedian(), c.getRequestSpacing()))
	return min(max(round/2, minFetchInterval), maxFetchInterval)
}

// getForkFetchInterval returns two quick round trips, doubled for unproductive requests. A recovery may
// wait for hundreds of forks that most peers hold, so a peer with a slow uplink must cost little.
func (c *Core) getForkFetchInterval() time.Duration {
	interval := max(2*slices.Min(c.recentAnswerTimes[:]), minForkFetchInterval)
	return interval << min(c.unproductiveCount/requestsPerDoubling, maxBackoffShift)
}

// isPulling reports whether the node is behind its peers and has begun or made progress within synchronizationTimeout.
// mustPull alone is not enough, because a peer that is behind too ends it with a complete answer.
func (c *Core) isPulling() bool {
	return c.now < c.synchronizeBy && (c.mustPull || c.proposedRound > c.highestRound+maxLiveLead)
}

func (c *Core) noteProposedRound(proposal *wire.Proposal) {
	// Screening removes the units that the DAG holds.
	if count := len(proposal.Batch); count != 0 && proposal.Batch[count-1].Unit != nil {
		c.proposedRound = proposal.Batch[count-1].Unit.Header.Body.Round
	}
}

// scheduleFetch gives dependencies that are in transit one interval to arrive.
func (c *Core) scheduleFetch() { c.fetchAt = min(c.fetchAt, c.now+c.getFetchInterval()) }

func (c *Core) advanceFetch() {
	if c.fetchAt == NoDeadline || !c.hasReached(c.fetchAt) {
		return
	}
	c.fetchAt = NoDeadline
	blocked := c.listBlockedUnits()
	isStuck := c.isStalled || c.escalation > 0
	if len(blocked) == 0 && !c.mustPull && !isStuck {
		c.unproductiveCount = 0
		for index := range c.peers {
			c.peers[index].unproductiveCount, c.peers[index].isDelaying = 0, false
		}
		return
	}
	// Answers that are overdue may still be queued, and asking others as well would multiply the traffic.
	overdueCount := 0
	for index := range c.peers {
		if c.peers[index].requestDeadline > c.now {
			overdueCount++
		}
	}
	interval := min(2*c.getFetchInterval()<<(overdueCount/2), 2*maxFetchInterval)
	awaitsFork := slices.ContainsFunc(blocked, c.isBlockedOnFork)
	if awaitsFork && c.IsLargeRecovery() && (c.isStalled || c.IsDegraded()) {
		interval = min(interval, c.getForkFetchInterval())
	}
	if peer, found := c.choosePeer(blocked); found {
		isPrecise := awaitsFork || (len(blocked) != 0 && c.unproductiveCount >= 2)
		request := c.buildUnitRequest(isPrecise)
		request.Evidence = c.omitHeldEvidence(request.Evidence, peer)
		c.sendMessage(peer, c.encodeMessage(request))
		state := &c.peers[peer]
		if state.requestDeadline == 0 {
			state.requestedAt = c.now
		}
		state.requestDeadline = c.now + c.getRequestTimeout()
		c.config.Counters.UnitRequestsSent++
		state.unproductiveCount++
		if c.unproductiveCount++; c.isStalled {
			c.sendOwnUnits(peer)
		}
	}
	if len(blocked) == 0 && c.unproductiveCount > 4 {
		interval = max(interval, maxFetchInterval)
	}
	c.fetchAt = c.now + interval
	c.hasReached(c.fetchAt)
}

// listBlockedUnits returns the pending units whose dependencies are worth a
// request. In a healthy pipelined round a leader does not fetch for a single
// sender, so no validator can add more than its own chain to a bundle.
func (c *Core) listBlockedUnits() []*admission.Pending {
	var aheadWeight chain.Weight
	for index, weight := range c.validators.Weights {
		if slices.ContainsFunc(c.pending.GetUnits(chain.ValidatorIndex(index)), func(pending *admission.Pending) bool {
			return !pending.IsDeferred || pending.Candidate.Header.Body.Round >= c.round
		}) {
			aheadWeight += weight
		}
	}
	isBehind := c.validators.ExceedsOneThird(aheadWeight)
	fetchesAll := isBehind || c.mustPull || c.escalation > 0 || c.isFullMode()
	return c.pending.Filter(func(pending *admission.Pending) bool {
		return pending.IsBundled || (fetchesAll && (isBehind || !pending.IsDeferred))
	})
}

func (c *Core) isBlockedOnFork(pending *admission.Pending) bool {
	missing := pending.Missing
	if missing.Entry == dag.None {
		return !pending.IsDeferred
	}
	return missing.Entry.IsCorrect() && (c.graph.IsFaulty(missing.Validator) || int(missing.Entry) <= len(c.graph.GetChain(missing.Validator)))
}

// choosePeer returns the peer for the next unit request. A peer's cost grows with each
// unproductive request, so hostile peers cannot take all of them, whatever they claim to hold.
func (c *Core) choosePeer(blocked []*admission.Pending) (chain.ValidatorIndex, bool) {
	costs := slices.Repeat([]int{costOther}, c.validators.Len())
	for _, pending := range blocked {
		for _, holder := range []chain.ValidatorIndex{pending.Peer, pending.Candidate.Header.Creator} {
			costs[holder] = min(costs[holder], costHolder)
		}
		if pending.IsBundled && c.isBlockedOnFork(pending) {
			costs[pending.Peer] = costCollector
		}
	}
	return c.findCheapestPeer(func(peer chain.ValidatorIndex) (int, bool) {
		state := &c.peers[peer]
		cost, requestCount := costs[peer], 1+state.unproductiveCount
		if state.isDelaying {
			cost = costCollector
		}
		if state.requestDeadline != 0 {
			requestCount += unansweredPenalty
		}
		if cost = max(cost*requestCount, costOther*(requestCount-maxPreferredRequests)); c.unproductiveCount%unrankedPeriod == unrankedPeriod-1 {
			cost = 0
		}
		return cost, max(state.requestDeadline, state.avoidUntil) <= c.now
	})
}

// findCheapestPeer returns the connected, unexposed peer with the lowest cost. It draws among
// equals by weight, because hostile validators may be most of the peers but not most of the weight.
func (c *Core) findCheapestPeer(getCost func(chain.ValidatorIndex) (cost int, isUsable bool)) (cheapest chain.ValidatorIndex, found bool) {
	lowestCost := math.MaxInt
	var tiedWeight chain.Weight
	for index, weight := range c.validators.Weights {
		peer := chain.ValidatorIndex(index)
		if peer == c.config.Self || c.isExposed(peer) || !c.config.Host.IsConnected(peer) {
			continue
		}
		cost, isUsable := getCost(peer)
		if !isUsable || cost > lowestCost {
			continue
		}
		if cost < lowestCost {
			lowestCost, tiedWeight = cost, 0
		}
		if tiedWeight += weight; c.config.Random.Uint64N(uint64(tiedWeight)) < uint64(weight) {
			cheapest = peer
		}
	}
	return cheapest, tiedWeight > 0
}

// FindVoter returns the peer to ask for the payload of block: one whose latest vote supports block, and so holds the
// payload if it is honest. requestCount is the number of earlier requests, the last of which has therefore failed.
func (c *Core) FindVoter(block *dag.Block, requestCount int) (chain.ValidatorIndex, bool) {
	if previous, wasAsked := c.payloadRequests[block]; wasAsked && requestCount > 0 {
		c.peers[previous].payloadFailureCount++
		delete(c.payloadRequests, block)
	}
	voter, found := c.findCheapestPeer(func(peer chain.ValidatorIndex) (int, bool) {
		// A vote for a block that is orphaned now may be a few units back.
		unit := c.graph.GetLatest(peer)
		for unit != nil && unit.Body.Round >= block.Header.Round && !unit.Vote.Supports(block) {
			unit = unit.PreviousUnit
		}
		cost := c.peers[peer].payloadFailureCount
		if c.peers[peer].requestDeadline != 0 {
			cost++
		}
		return cost, unit != nil && unit.Vote.Supports(block)
	})
	if found {
		c.payloadRequests[block] = voter
	}
	return voter, found
}

func (c *Core) buildUnitRequest(isPrecise bool) *wire.UnitRequest {
	if isPrecise {
		c.recordSuspects(0)
	}
	request := &wire.UnitRequest{Have: make([]dag.Entry, c.validators.Len()), IsPrecise: isPrecise}
	for index := range request.Have {
		validator := chain.ValidatorIndex(index)
		units, equivocator := c.graph.GetChain(validator), c.forks.GetEquivocator(validator)
		if equivocator == nil {
			if request.Have[index] = dag.Entry(len(units)); isPrecise && len(units) != 0 {
				request.HeadIDs = append(request.HeadIDs, units[len(units)-1].ID)
			}
			continue
		}
		request.Have[index] = dag.Faulty
		if !isPrecise || c.config.Start.Standings[index].Banned {
			continue
		}
		request.Evidence = append(request.Evidence, equivocator.Evidence)
		// Only the last window of the first chain can be private, so the distances below it may grow.
		for distance := 1; distance <= len(units); distance += max(1, distance-c.getMaxOwnUnits()) {
			request.KnownIDs = append(request.KnownIDs, units[len(units)-distance].ID)
		}
		forks := c.graph.GetForks(validator)
		share := wire.MaxKnownIDs / 2 / len(c.forks.ListEquivocators())
		request.KnownIDs = appendForkIDs(request.KnownIDs, forks, share)
	}
	request.KnownIDs = request.KnownIDs[:min(len(request.KnownIDs), wire.MaxKnownIDs)]
	return request
}

// appendForkIDs appends up to limit ids: those of the leaves, and then of the other forks, newest first.
func appendForkIDs(ids []chain.Hash, forks []*dag.Unit, limit int) []chain.Hash {
	hasChild := make(map[*dag.Unit]bool, len(forks))
	for _, fork := range forks {
		hasChild[fork.PreviousUnit] = true
	}
	limit += len(ids)
	for _, isInner := range []bool{false, true} {
		for _, fork := range slices.Backward(forks) {
			if hasChild[fork] == isInner && len(ids) < limit {
				ids = append(ids, fork.ID)
			}
		}
	}
	return ids
}

func (c *Core) receiveResponse(peer chain.ValidatorIndex, response *wire.UnitResponse) error {
	state := &c.peers[peer]
	if state.requestDeadline == 0 {
		return nil
	}
	copy(c.recentAnswerTimes[1:], c.recentAnswerTimes[:])
	c.recentAnswerTimes[0] = c.now - state.requestedAt
	c.limitCongestion()
	state.requestDeadline = 0
	unitCount, evidenceCount := len(c.graph.GetUnits()), len(c.forks.ListEquivocators())
	refusedCount := c.config.Counters.ForksRefused
	err := c.receiveBatch(peer, response.Batch, sourceResponse)
	if c.config.Counters.ForksRefused-refusedCount > maxRefusedPerResponse {
		state.avoidDuration = max(2*state.avoidDuration, maxRequestTimeout)
		state.avoidUntil = c.now + state.avoidDuration
	}
	fetchedCount := len(c.graph.GetUnits()) - unitCount
	c.config.Counters.UnitsFetched += uint64(fetchedCount)
	c.mustDetect = c.mustDetect || fetchedCount > 0
	hasProgress := fetchedCount > 0 || len(c.forks.ListEquivocators()) > evidenceCount
	isBlocked := len(c.pending.GetUnits(peer)) != 0
	state.isDelaying = !hasProgress && !response.IsComplete
	if hasProgress {
		c.unproductiveCount, state.unproductiveCount = 0, 0
		// Each peer holds other forks, and no missing fork is in transit.
		if c.graph.GetFaultyWeight() > 0 && len(c.pending.Filter(c.isBlockedOnFork)) != 0 {
			c.fetchAt = c.now
		}
		if !response.IsComplete {
			c.mustPull, c.fetchAt, c.synchronizeBy = true, c.now, c.now+synchronizationTimeout
		}
	}
	// An answer shows that the last request is in no queue, so the next one need not wait for the interval.
	if doublingCount := c.unproductiveCount / requestsPerDoubling; doublingCount < maxBackoffShift {
		c.fetchAt = min(c.fetchAt, c.now+c.getRequestSpacing()<<doublingCount)
	}
	if response.IsComplete && err == nil && (!isBlocked || c.isSynchronized) {
		c.mustPull, c.isSynchronized = c.lacksEvidenceForBan() && c.unproductiveCount < 8, true
	}
	return err
}

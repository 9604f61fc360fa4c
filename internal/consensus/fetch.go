package consensus

import (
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
	// requestTimeout is the time for which a peer with an unanswered request is not asked again.
	requestTimeout = 2 * time.Second
	// minFetchInterval and maxFetchInterval bound the pause between requests without progress.
	minFetchInterval = 20 * time.Millisecond
	maxFetchInterval = 500 * time.Millisecond
	// maxDelayedRequests is the number of unproductive requests up to which a peer that delays its collection is preferred.
	maxDelayedRequests = 4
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
	// requestDeadlines is nonzero for each peer that owes an answer.
	requestDeadlines []time.Duration
	// mustPull is set while the node is known to be behind its peers.
	mustPull bool
	// unproductiveCount is the number of requests since the last one that made progress.
	unproductiveCount int
	// unproductiveCounts has, for each peer, the requests since its last answer that made progress.
	unproductiveCounts []int
	// delayingPeer, if hasDelayingPeer, holds a fork and waits before it collects the endorsements for it.
	delayingPeer    chain.ValidatorIndex
	hasDelayingPeer bool
	// avoidances has the peers whose answers were full of forks without a proof.
	avoidances map[chain.ValidatorIndex]avoidance
	// isSynchronized is set once the node holds the era's units and may sign.
	isSynchronized bool
	synchronizeBy  time.Duration
}

// avoidance keeps requests from one peer for a time that doubles with each occurrence.
// An honest peer causes one only if evidence arrives between the request and the answer.
type avoidance struct{ until, duration time.Duration }

func (c *Core) getFetchInterval() time.Duration {
	return min(max(c.getRoundEstimate()/2, minFetchInterval), maxFetchInterval)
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
		return
	}
	// Answers that are overdue may still be queued, and asking others as well would multiply the traffic.
	overdueCount := 0
	for _, deadline := range c.requestDeadlines {
		if deadline > c.now {
			overdueCount++
		}
	}
	interval := min(2*c.getFetchInterval()<<(overdueCount/2), 2*maxFetchInterval)
	if peer, found := c.choosePeer(blocked); found {
		isPrecise := len(blocked) != 0 && (c.unproductiveCount >= 2 || slices.ContainsFunc(blocked, c.isBlockedOnFork))
		c.sendMessage(peer, c.encodeMessage(c.buildUnitRequest(isPrecise)))
		c.requestDeadlines[peer] = c.now + requestTimeout
		c.config.Counters.UnitRequestsSent++
		c.unproductiveCounts[peer]++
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

// choosePeer prefers a peer that is known to hold the dependencies of a blocked
// unit: its sender, or its creator, which spreads the requests for one bundle.
// Every fourth unproductive request goes to any peer, and the candidates take
// turns, so that hostile senders cannot take all of them.
func (c *Core) choosePeer(blocked []*admission.Pending) (chain.ValidatorIndex, bool) {
	isUsable := func(peer chain.ValidatorIndex) bool {
		return peer != c.config.Self && max(c.requestDeadlines[peer], c.avoidances[peer].until) <= c.now && !c.isExposed(peer) && c.config.Host.IsConnected(peer)
	}
	// A leader collects the endorsements for a fork in its bundle at once, and for all requesters.
	for _, pending := range blocked {
		if c.unproductiveCount%2 == 0 && pending.IsBundled && c.isBlockedOnFork(pending) && isUsable(pending.Peer) {
			return pending.Peer, true
		}
	}
	if c.hasDelayingPeer = c.hasDelayingPeer && c.unproductiveCounts[c.delayingPeer] < maxDelayedRequests; c.hasDelayingPeer && c.unproductiveCount%2 == 1 && isUsable(c.delayingPeer) {
		return c.delayingPeer, true
	}
	var holders []chain.ValidatorIndex
	if c.unproductiveCount%4 != 3 {
		isHolder := make([]bool, c.validators.Len())
		for _, pending := range blocked {
			for _, holder := range []chain.ValidatorIndex{pending.Peer, pending.Candidate.Header.Creator} {
				if !isHolder[holder] && isUsable(holder) {
					isHolder[holder], holders = true, append(holders, holder)
				}
			}
		}
	}
	if len(holders) == 0 {
		for index := range c.validators.Len() {
			if peer := chain.ValidatorIndex(index); isUsable(peer) {
				holders = append(holders, peer)
			}
		}
	}
	if len(holders) == 0 {
		return 0, false
	}
	lowestCount := c.unproductiveCounts[holders[0]]
	for _, holder := range holders {
		lowestCount = min(lowestCount, c.unproductiveCounts[holder])
	}
	holders = slices.DeleteFunc(holders, func(holder chain.ValidatorIndex) bool { return c.unproductiveCounts[holder] > lowestCount })
	return holders[c.config.Random.IntN(len(holders))], true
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
	if c.requestDeadlines[peer] == 0 {
		return nil
	}
	c.requestDeadlines[peer] = 0
	unitCount, evidenceCount := len(c.graph.GetUnits()), len(c.forks.ListEquivocators())
	refusedCount := c.config.Counters.ForksRefused
	err := c.receiveBatch(peer, response.Batch, sourceResponse)
	if c.config.Counters.ForksRefused-refusedCount > maxRefusedPerResponse {
		duration := max(2*c.avoidances[peer].duration, requestTimeout)
		c.avoidances[peer] = avoidance{c.now + duration, duration}
	}
	fetchedCount := len(c.graph.GetUnits()) - unitCount
	c.config.Counters.UnitsFetched += uint64(fetchedCount)
	c.mustDetect = c.mustDetect || fetchedCount > 0
	hasProgress := fetchedCount > 0 || len(c.forks.ListEquivocators()) > evidenceCount
	isBlocked := len(c.pending.GetUnits(peer)) != 0
	if !hasProgress && !response.IsComplete && !c.hasDelayingPeer {
		c.delayingPeer, c.hasDelayingPeer = peer, true
	}
	if hasProgress {
		c.unproductiveCount, c.unproductiveCounts[peer], c.hasDelayingPeer = 0, 0, false
		// Each peer holds other forks, and no missing fork is in transit.
		if c.graph.GetFaultyWeight() > 0 && len(c.pending.Filter(c.isBlockedOnFork)) != 0 {
			c.fetchAt = c.now
		}
		if !response.IsComplete {
			c.mustPull, c.fetchAt, c.synchronizeBy = true, c.now, c.now+synchronizationTimeout
		}
	}
	if response.IsComplete && err == nil && (!isBlocked || c.isSynchronized) {
		c.mustPull, c.isSynchronized = c.lacksEvidenceForBan() && c.unproductiveCount < 8, true
	}
	return err
}

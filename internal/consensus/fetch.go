package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// synchronizationTimeout ends the wait for a complete response if none makes progress.
	synchronizationTimeout = 3 * time.Second
	// maxLiveLead is the number of rounds by which a proposal may be ahead of the DAG of a node that keeps up.
	maxLiveLead = 4
	// headAttemptCount is the number of attempts without progress after which a hidden fork is assumed.
	headAttemptCount = 2
)

// A node fetches units while a pending unit that matters is blocked, while it is behind, and
// while its round has timed out twice. A request states what the node holds, and the response is the
// oldest page of what it lacks, so one request at a time serves any number of blocked units.
// Only forks can differ from peer to peer. For those, the node also requests from many creators
// at once their own units and what these depend on.
type fetchState struct {
	peers []peerState
	// messageCount is the number of handled messages.
	messageCount uint64
	// fetchAt is the time at which the need for a request is evaluated next.
	fetchAt time.Duration
	// pollAt is the earliest time of a request whose only cause is a timeout. pollInterval doubles with each.
	pollAt, pollInterval time.Duration
	// urgentRoundCount is one above the last round in which fetchNow was called, or 0.
	urgentRoundCount chain.Round
	// isBehind is set while a peer is known to hold more units.
	isBehind bool
	// needsProofs is set from a response that ended at a fork until one that makes progress without any.
	needsProofs bool
	// proposedRound is the round of the last proposal that arrived, accepted or not.
	proposedRound chain.Round
	// isSynchronized is set once the node holds the era's units and may sign.
	isSynchronized bool
	synchronizeBy  time.Duration
}

func (c *Core) beginFetch() {
	c.synchronizeBy = c.now + synchronizationTimeout
	if !c.isSynchronized {
		c.isBehind, c.fetchAt = true, c.now
	}
	c.requestBanEvidence()
}

// isPulling reports whether the node is behind and has begun or made progress within synchronizationTimeout.
// isBehind alone is not enough, because a peer that is behind too ends it with a complete response.
func (c *Core) isPulling() bool {
	return c.now < c.synchronizeBy && (c.isBehind || c.proposedRound > c.highestRound+maxLiveLead)
}

func (c *Core) noteProposedRound(proposal *wire.Proposal) {
	// Screening removes the units that the DAG holds.
	if count := len(proposal.Batch); count != 0 && proposal.Batch[count-1].Unit != nil {
		c.proposedRound = proposal.Batch[count-1].Unit.Header.Body.Round
	}
}

// scheduleFetch gives dependencies that are in transit about one round trip to arrive.
func (c *Core) scheduleFetch() {
	c.fetchAt = min(c.fetchAt, c.now+min(c.config.Peers.units.GetTimeout(), maxRequestBackoff)/3)
}

// HandleCertifiedBlock makes the core fetch units at once if it lacks the block of
// commit. Proposals that are many rounds ahead are dropped, and so start no fetch.
func (c *Core) HandleCertifiedBlock(commit chain.Commit) {
	if !c.isBehind && commit.Height > c.graph.Genesis.Height && c.graph.FindBlock(commit.BlockID) == nil {
		c.isBehind, c.fetchAt = true, c.now
	}
}

// fetchNow requests the dependencies of all pending units at once, and for the rest of the round.
func (c *Core) fetchNow() { c.fetchAt, c.urgentRoundCount = c.now, c.round+1 }

func (c *Core) advanceFetch() {
	peers := c.config.Peers
	if c.now >= c.fetchAt || peers.hasRefusal {
		peers.hasRefusal = false
		blocked := c.listBlockedUnits()
		c.fetchAt = min(c.requestUnits(blocked), c.requestOwnUnits(blocked))
	}
	c.output.Deadline = min(c.output.Deadline, c.fetchAt)
}

// requestUnits sends the request for any peer's units if it is due, and returns the time of the next call.
func (c *Core) requestUnits(blocked []*admission.Pending) time.Duration {
	units := c.config.Peers.units
	// After one timeout the proposal is usually still in transit, or the next leader's will show what is missing.
	mustPoll := c.hasBackupFailed() || (c.hasTimedOut() && c.isCollecting()) || c.hasSparseLinks()
	voteHolder, awaitsVotes := c.findVoteHolder()
	pollsVoteHolder := awaitsVotes && !mustPoll && len(blocked) == 0 && !c.isBehind
	if mustPoll = mustPoll || awaitsVotes; !mustPoll {
		c.pollAt, c.pollInterval = 0, 0
	}
	// The offers bring the same units. A request for them would make the volunteers collect endorsements too.
	if c.pacemaker.IsRepairing() && c.isCollecting() && !c.hasBackupFailed() && !c.isBehind && !slices.ContainsFunc(blocked, c.isOfAwaitedBundle) {
		units.RemoveRequest(singleKey{})
		return NoDeadline
	}
	if len(blocked) == 0 && !c.isBehind && (!mustPoll || c.now < c.pollAt) {
		units.RemoveRequest(singleKey{})
		if mustPoll {
			return c.pollAt
		}
		return NoDeadline
	}
	units.AddRequest(singleKey{}, c.now)
	isHolder := c.markHolders(blocked)
	due, deadline := units.TakeDueRequests(c.now, func(_ singleKey, peer transport.PeerID) requester.Rank {
		validator := chain.ValidatorIndex(peer)
		if (c.now < c.peers[peer].unitResponseDeadline && c.config.Peers.awaitsUnits(validator, true)) || (pollsVoteHolder && validator != voteHolder) {
			return requester.RankExcluded
		}
		return c.rankPeer(validator, isHolder[peer])
	})
	for _, request := range due {
		message := c.buildUnitRequest()
		isRepeated := request.Attempt >= headAttemptCount
		message.NeedsHeads = (isRepeated && len(blocked) != 0) || slices.ContainsFunc(blocked, c.isAmbiguous)
		// The sender of a bundle chooses the slot, so its own responses must not renew the limit.
		if request.TotalAttemptCount < headAttemptCount && !c.isBehind && !message.NeedsHeads {
			message.SlotLimit = c.findBlockedSlot(blocked)
		}
		c.sendUnitRequest(chain.ValidatorIndex(request.Peer), message)
		if c.isStalled() || c.hasSparseLinks() {
			c.sendOwnUnits(chain.ValidatorIndex(request.Peer))
		}
	}
	return deadline
}

func (c *Core) rankPeer(peer chain.ValidatorIndex, isHolder bool) requester.Rank {
	switch {
	case peer == c.config.Self || c.isKnownEquivocator(peer) || !c.config.Peers.Work.AllowsAwaited(c.now, peer),
		c.peers[peer].hasServedUnprovenForks:
		return requester.RankExcluded
	case isHolder:
		return requester.RankHolder
	}
	return requester.RankOther
}

func (c *Core) isOfAwaitedBundle(pending *admission.Pending) bool {
	return pending.IsBundled && c.round < c.peers[pending.Peer].awaitedRoundCount
}

// findBlockedSlot returns the lowest slot of the units in blocked that came in an awaited bundle, or 0.
// The node has probably missed the broadcast before that slot, and with it a payload.
func (c *Core) findBlockedSlot(blocked []*admission.Pending) (lowest chain.Slot) {
	for _, pending := range blocked {
		slot := pending.Candidate.Header.Body.GetSlot()
		if c.isOfAwaitedBundle(pending) && (lowest == 0 || slot < lowest) {
			lowest = slot
		}
	}
	return lowest
}

// markHolders marks the peers that are preferred for the dependencies of the recent units in blocked. A leader is
// preferred only for a fork, which it proves at once. It is busy,
// and nearly every peer holds what else its bundle needs.
func (c *Core) markHolders(blocked []*admission.Pending) []bool {
	isHolder := make([]bool, c.validators.Len())
	hasBundle := slices.ContainsFunc(blocked, c.isOfAwaitedBundle)
	// After a timeout, the leader has failed to prove the fork or has moved on.
	if c.needsProofs && (!hasBundle || c.hasTimedOut()) {
		for _, volunteer := range c.listVolunteers() {
			isHolder[volunteer] = true
		}
		if c.proposedRound > c.round+maxLiveLead {
			return isHolder
		}
	}
	for _, pending := range blocked {
		isRecent := pending.Candidate.Header.Body.Round+1 >= c.round
		if (isRecent && !hasBundle) || (c.isOfAwaitedBundle(pending) && c.isBlockedOnFork(pending)) {
			isHolder[pending.Peer] = true
		}
	}
	return isHolder
}

// requestOwnUnits sends the due requests for the own units of peers, and returns the time of the next call.
func (c *Core) requestOwnUnits(blocked []*admission.Pending) time.Duration {
	unitCounts := make([]uint32, c.validators.Len())
	needsHeads := make([]bool, c.validators.Len())
	// Units with one panorama need the same forks.
	isRequested := map[chain.Hash]bool{}
	records := map[chain.ValidatorIndex]*chain.Evidence{}
	for _, pending := range blocked {
		header := &pending.Candidate.Header
		isDirect := header.Creator == pending.Peer && !pending.IsBundled
		if isDirect && c.isBlockedOnFork(pending) && !isRequested[header.Body.PanoramaHash] {
			isRequested[header.Body.PanoramaHash] = true
			if !c.isAmbiguous(pending) {
				records[pending.Peer] = c.findEvidence(pending.Missing.Validator)
			}
			unitCounts[pending.Peer], needsHeads[pending.Peer] = header.Sequence+1, c.isAmbiguous(pending)
		}
	}
	ownUnits, deferredAt := c.config.Peers.ownUnits, NoDeadline
	for index := range unitCounts {
		peer := chain.ValidatorIndex(index)
		if window := c.peers[index].deferredWindow; window != nil && c.isStalled() {
			unitCounts[index] = max(unitCounts[index], window.Sequence+1)
		}
		unitCounts[index] = max(unitCounts[index], c.countRepairUnits(peer))
		if unitCounts[index] != 0 && (c.peers[index].offer != nil || c.rankPeer(peer, true) == requester.RankExcluded) {
			unitCounts[index] = 0
		}
		if unitCounts[index] == 0 {
			continue
		}
		if responseDeadline := c.peers[index].unitResponseDeadline; c.now < responseDeadline && !ownUnits.HasRequest(peer) {
			deferredAt = min(deferredAt, responseDeadline)
		} else {
			ownUnits.AddRequestTo(peer, transport.PeerID(peer), c.now)
		}
	}
	ownUnits.RemoveRequests(func(peer chain.ValidatorIndex) bool { return unitCounts[peer] == 0 })
	due, deadline := ownUnits.TakeDueRequests(c.now, nil)
	for _, request := range due {
		message, peer := c.buildUnitRequest(), request.Key
		message.OwnUnitCount, message.AcceptsOffer = unitCounts[peer], c.acceptsOffer(peer)
		message.NeedsHeads = needsHeads[peer] || request.Attempt >= headAttemptCount
		// The peer needs this record for its tip. In the request's packet, it saves an exchange with each peer.
		if evidence := records[peer]; evidence != nil {
			c.sendMessage(peer, c.encodeMessage(&wire.Units{Batch: wire.Batch{{Evidence: evidence}}}))
		}
		c.sendUnitRequest(peer, message)
	}
	return min(deadline, deferredAt)
}

// listBlockedUnits returns the pending units whose dependencies are worth a request. In a timely round
// a leader does not fetch for a single sender, so no validator can add more than its own chain to a bundle.
func (c *Core) listBlockedUnits() []*admission.Pending {
	var aheadWeight chain.Weight
	for index, weight := range c.validators.Weights {
		if slices.ContainsFunc(c.pending.GetUnits(chain.ValidatorIndex(index)), func(pending *admission.Pending) bool {
			return !pending.IsDeferred || pending.Candidate.Header.Body.Round >= c.round
		}) {
			aheadWeight += weight
		}
	}
	isHonestPeerAhead := c.validators.ExceedsOneThird(aheadWeight)
	isUrgent := c.isBehind || c.hasTimedOut() || c.round < c.urgentRoundCount
	return c.pending.Filter(func(pending *admission.Pending) bool {
		return c.isOfAwaitedBundle(pending) || isHonestPeerAhead || (isUrgent && !pending.IsDeferred)
	})
}

// isAmbiguous reports whether pending may cite a fork of a validator against which no evidence is recorded.
func (c *Core) isAmbiguous(pending *admission.Pending) bool {
	missing := pending.Missing
	if missing.Entry == dag.None {
		return !pending.IsDeferred
	}
	isOccupied := missing.Entry.IsCorrect() && int(missing.Entry) <= len(c.graph.GetChain(missing.Validator))
	return isOccupied && !c.graph.IsFaulty(missing.Validator)
}

func (c *Core) isBlockedOnFork(pending *admission.Pending) bool {
	return c.isAmbiguous(pending) || (pending.Missing.Entry.IsCorrect() && c.graph.IsFaulty(pending.Missing.Validator))
}

func (c *Core) sendUnitRequest(peer chain.ValidatorIndex, request *wire.UnitRequest) {
	c.sendMessage(peer, c.encodeMessage(request))
	c.peers[peer].statedEquivocatorCount = len(c.forks.ListEquivocators())
	c.peers[peer].unitResponseDeadline = c.now + min(c.config.Peers.units.GetTimeout(), maxRequestBackoff)
	c.config.Counters.UnitRequestsSent++
}

func (c *Core) buildUnitRequest() *wire.UnitRequest {
	request := &wire.UnitRequest{Have: make([]dag.Entry, c.validators.Len()), Salt: c.config.Random.Uint64()}
	var known []*dag.Unit
	for index := range request.Have {
		validator := chain.ValidatorIndex(index)
		units := c.graph.GetChain(validator)
		if c.forks.GetEquivocator(validator) == nil {
			request.Have[index] = dag.Entry(len(units))
			if len(units) != 0 {
				request.HeadIDs = append(request.HeadIDs, wire.ComputeShortID(request.Salt, &units[len(units)-1].ID))
			}
			continue
		}
		request.Have[index] = dag.Faulty
		// Only the last window of the first chain can be private, so the distances below it may grow.
		for distance := 1; distance <= len(units); distance += max(1, distance-c.getMaxOwnUnits()) {
			known = append(known, units[len(units)-distance])
		}
		known = appendForks(known, c.graph.GetForks(validator), wire.MaxKnownIDs/2/len(c.forks.ListEquivocators()))
	}
	for _, unit := range known[:min(len(known), wire.MaxKnownIDs)] {
		request.KnownIDs = append(request.KnownIDs, wire.ComputeShortID(request.Salt, &unit.ID))
	}
	return request
}

// appendForks appends up to limit of forks: the leaves, and then the others, newest first.
func appendForks(units, forks []*dag.Unit, limit int) []*dag.Unit {
	hasChild := make(map[*dag.Unit]bool, len(forks))
	for _, fork := range forks {
		hasChild[fork.PreviousUnit] = true
	}
	limit += len(units)
	for _, isInner := range []bool{false, true} {
		for _, fork := range slices.Backward(forks) {
			if hasChild[fork] == isInner && len(units) < limit {
				units = append(units, fork)
			}
		}
	}
	return units
}

func (c *Core) receiveResponse(peer chain.ValidatorIndex, response *wire.UnitResponse) error {
	c.peers[peer].unitResponseDeadline = 0
	if response.Offer != nil && response.IsOwnUnits {
		c.receiveOffer(peer, response)
		return nil
	}
	unitCount, evidenceCount := len(c.graph.GetUnits()), len(c.forks.ListEquivocators())
	hasProof := slices.ContainsFunc(response.Batch, func(item wire.Item) bool { return item.Proof != nil })
	err := c.receiveBatch(peer, response.Batch, sourceResponse)
	fetchedCount := len(c.graph.GetUnits()) - unitCount
	c.config.Counters.UnitsFetched += uint64(fetchedCount)
	c.mustDetect = c.mustDetect || fetchedCount > 0
	c.fetchAt = c.now
	outcome := requester.OutcomeEmpty
	if fetchedCount > 0 || len(c.forks.ListEquivocators()) > evidenceCount {
		outcome = requester.OutcomePartial
		c.pollInterval = 0
	}
	peers := c.config.Peers
	if response.IsOwnUnits {
		peers.ownUnits.RecordResponse(c.now, peer, transport.PeerID(peer), outcome)
		return err
	}
	isAttracted := peers.units.IsAttracted(singleKey{}, transport.PeerID(peer))
	peers.units.RecordResponse(c.now, singleKey{}, transport.PeerID(peer), outcome)
	// A peer that attracts requests could otherwise postpone the poll of the others for ever.
	if !isAttracted {
		c.pollInterval = c.computePollInterval()
		c.pollAt = c.now + c.pollInterval
	}
	c.needsProofs = !response.IsComplete && (hasProof || outcome == requester.OutcomeEmpty)
	if !response.IsComplete && outcome == requester.OutcomePartial {
		c.isBehind, c.synchronizeBy = true, c.now+synchronizationTimeout
	}
	if response.IsComplete && err == nil && (c.isSynchronized || len(c.pending.GetUnits(peer)) == 0) {
		c.isBehind, c.isSynchronized = false, true
	}
	return err
}

// RankVoter ranks peer for a request for the payload of block.
// An honest validator holds the payloads that it has voted for.
func (c *Core) RankVoter(block *dag.Block, peer chain.ValidatorIndex) requester.Rank {
	// A vote for a block that is orphaned now may be a few units back.
	unit := c.graph.GetLatest(peer)
	for unit != nil && unit.Body.Round >= block.Header.Round && !unit.Vote.Supports(block) {
		unit = unit.PreviousUnit
	}
	// The proposer has already failed to deliver the payload once.
	return c.rankPeer(peer, unit != nil && unit.Vote.Supports(block) && peer != block.Header.Proposer)
}

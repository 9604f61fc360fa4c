package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// Under a high load, leaders stream their payloads (journal/decisions/payload-parts.md). With a lead of L rounds, in round r:
//
//  1. a validator forwards its entries to the first leader of round r+L, and holds them back until that round has passed;
//  2. that leader builds a part from the forwards and broadcasts it;
//  3. the leader of round r proposes its part, followed by whatever it has received since.
//
// Each validator chooses L from the recent blocks. They need not agree: a leader uses every forward, whenever it arrives.

// leadRates holds the payload bytes per second from which the lead is 1 and 2 rounds.
var leadRates = [...]int{700 << 10, 3 << 20}

const (
	// Below minStreamedBytes per block, a round is too short for a lead to pay.
	minStreamedBytes = 112 << 10
	// A lead ends below leadEndPercent of its rate or of that size.
	leadEndPercent = 55
	// With a lead, the timeout fits short rounds. So a part has at most partPercent of the recent payload size, and
	// a proposal carries at most inlinePercent. A backlog then goes into several parts, and not into one late proposal.
	partPercent, inlinePercent = 200, 50
	// loadSmoothing is the inverse of the weight of one round in the load.
	loadSmoothing = 4
	// A leader builds its part once over partBuildPercent of the validators have forwarded, or else in the next round.
	partBuildPercent = 75
	// A rising lead needs two forwards in one round. The second follows after extraForwardPercent of the round estimate.
	extraForwardPercent = 33
	// A part under minSentPartBytes is not worth its messages, and travels in the proposal.
	minSentPartBytes = 8 << 10
	// partFailureRate is the share of the receivers that a part may miss, because they can fetch it in time.
	partFailureRate = 0.15
)

type streamingState struct {
	leadRounds chain.Round
	// blockBytes is a moving average of the median payload size.
	blockBytes int
	era        chain.Era
	round      chain.Round
	// recipients holds the leader that has got this node's entries for each round from round on.
	recipients map[chain.Round]chain.ValidatorIndex
	// forwardAt is the time of the next early forward.
	forwardAt time.Duration
	// plannedParts lists the own parts that are still to be built.
	plannedParts []plannedPart
	// ownParts holds the parts that this node has built for the rounds from round on.
	ownParts partStore
	// citedParts holds the round of the proposal that has cited each recent part.
	citedParts map[chain.Hash]chain.Round
	// partHashes and remainder replace the payload of the last build in its proposal.
	partHashes []chain.Hash
	remainder  []byte
}

// plannedPart is a part for round, whose forwards are sent in forwardRound.
type plannedPart struct{ round, forwardRound chain.Round }

func (r *Replica) getTurn(round chain.Round) application.Turn {
	return application.Turn(r.era+1)<<32 + application.Turn(round)
}

// chooseLead returns the lead that follows leadRounds with blocks of blockBytes in rounds of duration.
func chooseLead(leadRounds chain.Round, blockBytes int, duration time.Duration) (chosen chain.Round) {
	for index, rate := range leadRates {
		minBytes := max(minStreamedBytes, int(time.Duration(rate)*duration/time.Second))
		if index < int(leadRounds) {
			minBytes = minBytes * leadEndPercent / 100
		}
		if blockBytes >= minBytes {
			chosen++
		}
	}
	return chosen
}

// enterStreamingRound schedules the early forward and the own part, once for each round of the core.
func (r *Replica) enterStreamingRound() {
	state, round, estimate := &r.streaming, r.core.GetRound(), r.estimator.GetEstimate()
	if state.recipients == nil || state.era != r.era {
		*state = streamingState{leadRounds: state.leadRounds, blockBytes: state.blockBytes, era: r.era, citedParts: map[chain.Hash]chain.Round{}, recipients: map[chain.Round]chain.ValidatorIndex{}}
	} else if state.round == round {
		return
	}
	state.round, state.forwardAt = round, consensus.NoDeadline
	r.config.Application.ReleaseTurns(r.getTurn(round) - 1)
	if !r.stages.verify.hasJob(StageValidatePayload) {
		r.payloads.parts.releaseParts(max(round, 1) - 1)
	}
	r.payloads.parts.pruneParts(round)
	maps.DeleteFunc(state.recipients, func(other chain.Round, _ chain.ValidatorIndex) bool { return other < round })
	maps.DeleteFunc(state.citedParts, func(_ chain.Hash, other chain.Round) bool { return other+retainedPartRounds < round })
	state.ownParts = slices.DeleteFunc(state.ownParts, func(own *part) bool { return own.round < round })
	// A validator that is a quorum alone limits its payloads to its uplink instead.
	if size, isKnown := r.core.GetRecentPayloadSize(); isKnown && !r.validators.IsQuorum(slices.Max(r.validators.Weights)) {
		state.blockBytes += (r.scalePayloadSize(size) - state.blockBytes) / loadSmoothing
		state.leadRounds = chooseLead(state.leadRounds, state.blockBytes, estimate)
	}
	if state.leadRounds == 0 || r.core.GetPayloadLimit() == 0 {
		return
	}
	state.forwardAt = r.now
	if _, hasForwarded := state.recipients[round]; !hasForwarded {
		state.forwardAt += estimate * extraForwardPercent / 100
	}
	for ahead := round + 1; ahead <= round+state.leadRounds; ahead++ {
		isPlanned := slices.ContainsFunc(state.plannedParts, func(planned plannedPart) bool { return planned.round == ahead })
		if slices.Contains(r.core.ListDisseminators(ahead, disseminatorCount), r.self) && !isPlanned && r.findOwnPart(ahead) == nil {
			state.plannedParts = append(state.plannedParts, plannedPart{ahead, round})
		}
	}
}

// hasForwardedEarly reports whether an early forward replaces forward. If it went to
// another leader, or that leader has failed, its entries are released for forward.
func (r *Replica) hasForwardedEarly(forward consensus.Forward) bool {
	recipient, found := r.streaming.recipients[forward.Round]
	if found && (recipient == forward.Leaders[0] || disseminatorCount > 1) {
		return r.streaming.leadRounds != 0
	}
	r.config.Application.ReleaseTurns(r.getTurn(forward.Round))
	return false
}

// collectForward returns the entries for the leader of round, which extends head or a descendant.
func (r *Replica) collectForward(head *dag.Block, round chain.Round) []byte {
	entries := r.config.Application.CollectForward(r.listPendingPayloads(head, 0))
	if r.streaming.leadRounds != 0 {
		r.config.Application.HoldForwarded(r.getTurn(round))
	}
	return entries
}

// advanceStreaming sends the early forward and the own part when they are due.
func (r *Replica) advanceStreaming() {
	state := &r.streaming
	if !r.isRunning || state.leadRounds == 0 || state.era != r.era || state.round != r.core.GetRound() {
		return
	}
	if r.hasReached(state.forwardAt) {
		r.forwardEarly()
	}
	if len(state.plannedParts) == 0 {
		return
	}
	// This node's own entries count too.
	planned := state.plannedParts[0]
	if state.round > planned.forwardRound || 100*(r.config.Application.CountForwarders()+1)*disseminatorCount > partBuildPercent*r.validators.Len() {
		if state.plannedParts = state.plannedParts[1:]; planned.round >= state.round {
			r.broadcastPart(planned.round)
		}
	}
}

// forwardEarly serves the first of the next leaders that has not got a forward.
func (r *Replica) forwardEarly() {
	defer r.endStage(StageForward, r.beginStage())
	state := &r.streaming
	target, lastRound := state.round+max(1, r.core.CountLateRounds()), state.round+state.leadRounds
	for ; target < lastRound; target++ {
		if _, hasForwarded := state.recipients[target]; !hasForwarded {
			break
		}
	}
	if state.forwardAt = consensus.NoDeadline; target < lastRound {
		state.forwardAt = r.now + r.estimator.GetEstimate()*extraForwardPercent/100
		r.hasReached(state.forwardAt)
	}
	disseminators := r.core.ListDisseminators(target, disseminatorCount)
	if len(disseminators) == 0 {
		return
	}
	leader := disseminators[int(r.self)%len(disseminators)]
	if slices.Contains(disseminators, r.self) {
		leader = r.self
	}
	if leader != r.self && !r.isConnected(leader) {
		return
	}
	if state.recipients[target] = leader; leader == r.self {
		return
	}
	if disseminatorCount > 1 {
		// The next leader may still cite a late part.
		target++
	}
	if entries := r.collectForward(r.core.GetHead(), target); entries != nil {
		r.sendRoundMessage(wire.Encode(r.era, &wire.Forward{Entries: entries}), leader)
	}
}

func (r *Replica) findOwnPart(round chain.Round) *part {
	return r.streaming.ownParts.findSentPart(r.self, round)
}

// listPendingPayloads returns the effective payloads up to head, the checked parts of other
// leaders for the rounds from the current one until before endRound, and the own parts.
func (r *Replica) listPendingPayloads(head *dag.Block, endRound chain.Round) []application.Payload {
	payloads := r.listEffectivePayloads(head)
	for _, stored := range r.payloads.parts {
		if stored.payload != nil && stored.sender != r.self && stored.round >= r.core.GetRound() && stored.round < endRound {
			payloads = append(payloads, stored.payload)
		}
	}
	for _, own := range r.streaming.ownParts {
		payloads = append(payloads, own.payload)
	}
	return payloads
}

func (r *Replica) scalePayloadSize(size int) int { return size * max(1, r.config.PayloadScale) }

func (r *Replica) isWorthBroadcast(own *part) bool {
	return r.scalePayloadSize(len(own.encoded)) >= minSentPartBytes || (disseminatorCount > 1 && len(own.encoded) != 0)
}

// broadcastPart builds the own part for round from the forwards so far.
func (r *Replica) broadcastPart(round chain.Round) {
	maxBytes := min(r.core.GetPayloadLimit(), max(minStreamedBytes, r.streaming.blockBytes)*partPercent/100, r.config.Application.GetPayloadWindow())/disseminatorCount - 2*application.MaxJoinOverhead
	if maxBytes <= 0 || !r.signing.MaySign() {
		return
	}
	begin := r.beginStage()
	payload := r.buildFromPool(r.listPendingPayloads(r.core.GetHead(), round), maxBytes)
	r.endStage(StageBuildPayload, begin)
	encoded := payload.GetBytes()
	own := newPart(r.self, round, encoded)
	own.isChecked, own.payload = true, payload
	r.streaming.ownParts = append(r.streaming.ownParts, own)
	if !r.isWorthBroadcast(own) {
		return
	}
	defer r.endStage(StageBroadcast, r.beginStage())
	r.payloads.parts.addPart(own)
	r.counters.PartsSent++
	failureRate := partFailureRate
	if !r.hasQuorumMargin() {
		failureRate = usualFailureRate
	}
	// The collectors until round have no time to relay.
	var collectors []chain.ValidatorIndex
	for earlier := r.core.GetRound(); earlier < round; earlier++ {
		leader, _ := r.core.FindFirstLeader(earlier)
		collectors = append(collectors, leader)
	}
	nextLeader, hasNextLeader := r.core.FindFirstLeader(round + 1)
	if first, found := r.core.FindFirstLeader(round); found && first != r.self {
		nextLeader, hasNextLeader = first, true
	}
	r.broadcastMessage(broadcast.Key{Era: r.era, Round: round, Leader: r.self, IsPart: true},
		wire.Encode(r.era, &wire.Part{Round: round, Payload: encoded}), failureRate, nextLeader, hasNextLeader,
		func(peer chain.ValidatorIndex) bool {
			return r.core.IsPunctual(peer) && !slices.Contains(collectors, peer)
		})
}

// buildWithParts returns the payload for request: the own part of that round, if there is one and it fits, and a remainder from the pool.
func (r *Replica) buildWithParts(request *consensus.BuildRequest, maxBytes int) application.Payload {
	if disseminatorCount > 1 {
		return r.buildWithCitedParts(request, maxBytes)
	}
	state, own := &r.streaming, r.findOwnPart(request.Round)
	state.partHashes, state.remainder = nil, nil
	inlineBytes := maxBytes
	if state.leadRounds != 0 {
		inlineBytes = max(minStreamedBytes, state.blockBytes) * inlinePercent / 100
	}
	if own == nil || len(own.encoded)+2*application.MaxJoinOverhead > maxBytes {
		state.ownParts = slices.DeleteFunc(state.ownParts, func(other *part) bool { return other == own })
		return r.buildFromPool(r.listPendingPayloads(request.Parent, 0), min(maxBytes, inlineBytes))
	}
	remainderBytes := min(maxBytes-2*application.MaxJoinOverhead, r.config.Application.GetPayloadWindow()) - len(own.encoded)
	// A build empties the inbox, which may hold the forwards for the next own part.
	remainder := r.getEmptyPayload()
	if len(state.plannedParts) == 0 {
		remainder = r.buildFromPool(r.listPendingPayloads(request.Parent, 0), max(0, min(remainderBytes, inlineBytes)))
	}
	joined, err := r.config.Application.JoinPayloads(own.payload, remainder)
	if err != nil {
		// The entries of the part are forwarded again.
		r.config.Logger.Warn("could not join the own part", "round", request.Round, "error", err)
		return remainder
	}
	if r.isWorthBroadcast(own) {
		state.partHashes, state.remainder = []chain.Hash{own.hash}, remainder.GetBytes()
	}
	return joined
}

// getEmptyPayload relies on the contract that an empty byte string is a valid payload.
func (r *Replica) getEmptyPayload() application.Payload {
	payload, err := r.config.Application.DecodePayload(nil)
	r.recordFailure(err)
	return payload
}

// citeOwnParts returns proposal with the hashes of its parts in place of their entries.
func (r *Replica) citeOwnParts(proposal *wire.Proposal) *wire.Proposal {
	state := &r.streaming
	if len(state.partHashes) == 0 || len(proposal.Payload) == 0 || proposal.GetLeaderRound() != r.payloads.builtRound {
		return proposal
	}
	return &wire.Proposal{Batch: proposal.Batch, PartHashes: state.partHashes, Payload: state.remainder}
}

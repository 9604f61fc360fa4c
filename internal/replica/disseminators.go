package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// The first disseminatorCount leaders of a round each build a part for it.
	disseminatorCount = 4
	// While validators stream, the timeout fits short rounds. So the parts of a round have at most
	// partPercent of the recent payload size, and a backlog goes into several rounds.
	partPercent = 200
	// partFailureRate is the share of the receivers that a part may miss, because they can fetch it in time.
	partFailureRate = 0.15
)

type disseminatorState struct {
	plannedParts []plannedPart
	// ownParts holds the parts of this node that a proposal may still cite.
	ownParts partStore
}

// plannedPart is a part that is still to be built for round, whose forwards are sent in forwardRound.
type plannedPart struct{ round, forwardRound chain.Round }

// expectsPart allows for one disseminator more, since a node that lags may have an outdated order.
func (r *Replica) expectsPart(round chain.Round, sender chain.ValidatorIndex) bool {
	return round+retainedPartRounds >= r.core.GetRound() && slices.Contains(r.core.ListDisseminators(round, disseminatorCount+1), sender)
}

// chooseDisseminator divides the validators among the connected disseminators of round.
func (r *Replica) chooseDisseminator(round chain.Round) (_ chain.ValidatorIndex, found bool) {
	disseminators := r.core.ListDisseminators(round, disseminatorCount)
	if slices.Contains(disseminators, r.self) {
		return r.self, true
	}
	disseminators = slices.DeleteFunc(disseminators, func(peer chain.ValidatorIndex) bool { return !r.isConnected(peer) })
	if len(disseminators) == 0 {
		return 0, false
	}
	return disseminators[int(r.self)%len(disseminators)], true
}

func (r *Replica) planOwnParts() {
	state, round := &r.streaming, r.core.GetRound()
	for ahead := round + 1; ahead <= round+leadRounds; ahead++ {
		isPlanned := slices.ContainsFunc(state.plannedParts, func(planned plannedPart) bool { return planned.round == ahead })
		if !isPlanned && state.ownParts.findSentPart(r.self, ahead) == nil && slices.Contains(r.core.ListDisseminators(ahead, disseminatorCount), r.self) {
			state.plannedParts = append(state.plannedParts, plannedPart{ahead, round})
		}
	}
}

// broadcastDuePart builds the next part once two-thirds of its forwarders have sent entries, or else a round later.
func (r *Replica) broadcastDuePart() {
	state := &r.streaming
	if len(state.plannedParts) == 0 {
		return
	}
	planned, expectedCount := state.plannedParts[0], (r.validators.Len()-1)/disseminatorCount
	if state.round > planned.forwardRound || 3*r.config.Application.CountForwarders() >= 2*expectedCount {
		if state.plannedParts = state.plannedParts[1:]; planned.round >= state.round && r.signing.MaySign() {
			r.broadcastPart(planned.round)
		}
	}
}

// getPartLimit returns the limit on the bytes of an own part.
func (r *Replica) getPartLimit() int {
	return min(r.core.GetPayloadLimit(), r.streaming.scaleRecentSize(partPercent), r.config.Application.GetPayloadWindow()) /
		min(disseminatorCount, r.validators.Len())
}

// broadcastPart builds the own part for round from the forwards so far.
func (r *Replica) broadcastPart(round chain.Round) {
	begin := r.beginStage()
	payload := r.buildFromPool(r.listPendingPayloads(r.core.GetHead()), r.getPartLimit())
	r.endStage(StageBuildPayload, begin)
	own := newPart(r.self, round, payload.GetBytes())
	own.isChecked, own.payload = true, payload
	if r.streaming.ownParts = append(r.streaming.ownParts, own); len(own.encoded) == 0 {
		return
	}
	defer r.endStage(StageBroadcast, r.beginStage())
	r.payloads.parts.addPart(own, r.core.GetRound())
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
	// The whole part goes to the leader that is to cite it, or to its successor.
	leader, hasLeader := r.core.FindFirstLeader(round)
	if leader == r.self {
		leader, hasLeader = r.core.FindFirstLeader(round + 1)
	}
	r.broadcastMessage(broadcast.Key{Era: r.era, Round: round, Leader: r.self, IsPart: true},
		wire.Encode(r.era, &wire.Part{Round: round, Payload: own.encoded}), failureRate, leader, hasLeader,
		func(peer chain.ValidatorIndex) bool {
			return r.core.IsPunctual(peer) && !slices.Contains(collectors, peer)
		})
}

package replica

import (
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// The first disseminatorCount leaders of a round each build a part for it.
	disseminatorCount = 4
	// partFailureRate is the share of the receivers that a part may miss, because they can fetch it in time.
	partFailureRate = 0.15
)

type disseminatorState struct {
	// plannedRound is that of the own part whose forwards are arriving, or 0.
	plannedRound chain.Round
}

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
	return disseminators[(int(r.self)+int(round))%len(disseminators)], true
}

// planOwnPart ranks the leaders in the same round as the forwarders do.
func (r *Replica) planOwnPart() {
	if round := r.core.GetRound() + leadRounds; slices.Contains(r.core.ListDisseminators(round, disseminatorCount), r.self) {
		r.streaming.plannedRound = round
	}
}

// broadcastPlannedPart follows the proposal of the round of the forwards, by which all punctual validators have sent theirs.
func (r *Replica) broadcastPlannedPart() {
	state := &r.streaming
	round := state.plannedRound
	if state.plannedRound = 0; round >= state.round && round != 0 && r.signing.MaySign() {
		r.broadcastPart(round)
	}
}

// getPartLimit returns the limit on the bytes of an own part. A limit that followed the recent blocks
// more closely would fall with each small one.
func (r *Replica) getPartLimit() int {
	return r.payloads.parts.divideLimit(min(r.core.GetPayloadLimit(), r.config.Application.GetPayloadWindow()), min(disseminatorCount, r.validators.Len()))
}

// divideLimit returns the share of blockLimit that the largest part has had in every stored round of some size, or one in partCount
// before the second. With few entry nodes, one disseminator gets all entries. A hostile one is in only some rounds.
func (s *partStore) divideLimit(blockLimit, partCount int) int {
	largestBytes, totalBytes := map[chain.Round]int64{}, map[chain.Round]int64{}
	for _, stored := range *s {
		largestBytes[stored.round] = max(largestBytes[stored.round], int64(len(stored.encoded)))
		totalBytes[stored.round] += int64(len(stored.encoded))
	}
	maps.DeleteFunc(totalBytes, func(_ chain.Round, total int64) bool { return 16*total <= int64(blockLimit) })
	if len(totalBytes) < 2 {
		return blockLimit / partCount
	}
	limit := blockLimit
	for round, total := range totalBytes {
		limit = min(limit, int(int64(blockLimit)*largestBytes[round]/total))
	}
	return max(limit, blockLimit/partCount)
}

// broadcastPart builds the own part for round from the forwards so far.
func (r *Replica) broadcastPart(round chain.Round) {
	begin := r.beginStage()
	payload := r.buildFromPool(r.listPendingPayloads(r.core.GetHead()), r.getPartLimit())
	r.endStage(StageBuildPayload, begin)
	own := newPart(r.self, round, payload.GetBytes())
	own.isChecked, own.payload = true, payload
	if len(own.encoded) == 0 {
		return
	}
	defer r.endStage(StageBroadcast, r.beginStage())
	r.payloads.parts.addPart(own, r.getOldestCitableRound())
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

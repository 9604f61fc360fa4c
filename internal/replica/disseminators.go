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
	blockLimit, round := min(r.core.GetPayloadLimit(), r.config.Application.GetPayloadWindow()), r.core.GetRound()
	// A block must hold a full part of each disseminator, or one of them expires in each round of an overload.
	limit := max(0, blockLimit/min(disseminatorCount, r.validators.Len())-citedPartOverhead)
	if !r.streaming.isActive {
		return limit
	}
	// With few entry nodes, one disseminator gets all entries. A hostile one is in only some rounds.
	share := min(r.payloads.parts.computeLargestShare(round, blockLimit), r.payloads.parts.computeLargestShare(round-1, blockLimit))
	return max(limit, share-citedPartOverhead)
}

// computeLargestShare returns the bytes of blockLimit that correspond to the largest part of round, or 0 if its parts are small.
func (s *partStore) computeLargestShare(round chain.Round, blockLimit int) int {
	const minTotalDivisor = 16
	var largestBytes, totalBytes int64
	for _, stored := range *s {
		if size := int64(len(stored.encoded)); stored.round == round {
			largestBytes, totalBytes = max(largestBytes, size), totalBytes+size
		}
	}
	if minTotalDivisor*totalBytes <= int64(blockLimit) {
		return 0
	}
	return int(int64(blockLimit) * largestBytes / totalBytes)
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
	redundancy := broadcast.Redundancy{MaxFailureRate: partFailureRate}
	if !r.hasQuorumMargin() {
		redundancy = usualRedundancy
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
		wire.Encode(r.era, &wire.Part{Round: round, Payload: own.encoded}), redundancy, leader, hasLeader,
		func(peer chain.ValidatorIndex) bool {
			return r.core.IsPunctual(peer) && !slices.Contains(collectors, peer)
		})
}

package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// kindShardRequest is followed by an era (8), a round (4) and a leader (2). The response is the shard
	// of that leader's proposal that the recipient has relayed.
	kindShardRequest = transport.FirstOptionalKind + 6
	// repairDelayPercent is the wait before each attempt, in percent of the round estimate.
	repairDelayPercent = 25
	// The wait is also at least repairLagFactor times the usual lag of a shard. Otherwise a receiver
	// behind a slow link would request shards that are in transit, and fill that link.
	repairLagFactor   = 3
	maxRepairAttempts = 2
	// maxRepairedShards bounds the requests that a leader can cause by withholding shards from their relays.
	maxRepairedShards = 4
)

// shardRepairState lets a broadcast have little redundancy. Each shard has a relay in every group, so a receiver
// whose own relay is late or withholds can request the shard from another (journal/decisions/shard-repair.md).
type shardRepairState struct {
	// incomplete has the proposals of the current round and the next of which some shards have arrived.
	incomplete []incompleteBroadcast
	// relayed has the last shard that this node has relayed for each leader of the recent rounds.
	relayed []relayedShard
}

type incompleteBroadcast struct {
	key          broadcast.Key
	attemptCount int
	requestAt    time.Duration
}

type relayedShard struct {
	key     broadcast.Key
	encoded []byte
}

// isRepairable excludes parts, which have their own requests, bundles without a proposal, and networks with too few relays for several groups.
func (r *Replica) isRepairable(key broadcast.Key) bool {
	return !key.IsPart && !key.IsWitness && r.validators.Len() >= minDatagramValidators
}

func (r *Replica) getRepairDelay() time.Duration {
	return max(r.estimator.GetEstimate()*repairDelayPercent/100, repairLagFactor*r.relayScores.GetUsualLag()) + r.distances.medianRoundTrip
}

// scheduleRepair follows each verified shard of key.
func (r *Replica) scheduleRepair(key broadcast.Key) {
	isScheduled := slices.ContainsFunc(r.shardRepair.incomplete, func(other incompleteBroadcast) bool { return other.key == key })
	if round := r.core.GetRound(); !isScheduled && r.isRepairable(key) && (key.Round == round || key.Round == round+1) {
		r.shardRepair.incomplete = append(r.shardRepair.incomplete, incompleteBroadcast{key: key, requestAt: r.now + r.getRepairDelay()})
	}
}

// requestShards sends the requests that are due, and drops the state of earlier rounds.
func (r *Replica) requestShards() {
	state := &r.shardRepair
	isOlderThan := func(key broadcast.Key, roundCount chain.Round) bool {
		return !r.isRunning || key.Era != r.era || key.Round+roundCount < r.core.GetRound()
	}
	state.relayed = slices.DeleteFunc(state.relayed, func(shard relayedShard) bool { return isOlderThan(shard.key, prunedShardRounds) })
	state.incomplete = slices.DeleteFunc(state.incomplete, func(other incompleteBroadcast) bool { return isOlderThan(other.key, 0) })
	for index := range state.incomplete {
		target := &state.incomplete[index]
		if target.attemptCount == maxRepairAttempts || target.key == r.lastProposalKey || !r.hasReached(target.requestAt) {
			continue
		}
		target.requestAt = r.now + r.getRepairDelay()
		r.deadline = min(r.deadline, target.requestAt)
		relays := r.assembler.SelectRepairRelays(target.key, r.self, target.attemptCount, r.distances.topology[r.self])
		if len(relays) > maxRepairedShards {
			continue
		}
		target.attemptCount++
		for _, relay := range relays {
			r.counters.ShardsRequested++
			r.sendEncoded(relay, encodeShardRequest(target.key))
		}
	}
}

func encodeShardRequest(key broadcast.Key) []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{kindShardRequest}, uint64(key.Era))
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(encoded, uint32(key.Round)), uint16(key.Leader))
}

func decodeShardRequest(encoded []byte) (broadcast.Key, error) {
	reader := codec.NewReader(encoded[1:])
	key := broadcast.Key{Era: chain.Era(reader.ReadUint64()), Round: chain.Round(reader.ReadUint32()), Leader: chain.ValidatorIndex(reader.ReadUint16())}
	return key, reader.Finish()
}

// retainShard keeps a shard for which the leader's relay budget has paid.
func (r *Replica) retainShard(key broadcast.Key, encoded []byte) {
	if r.isRepairable(key) {
		others := slices.DeleteFunc(r.shardRepair.relayed, func(shard relayedShard) bool { return shard.key.Leader == key.Leader })
		r.shardRepair.relayed = append(others, relayedShard{key, encoded})
	}
}

// handleShardRequest charges the response like a fetched payload, so a peer gets no more bytes than it could before.
func (r *Replica) handleShardRequest(peer chain.ValidatorIndex, encoded []byte) {
	key, err := decodeShardRequest(encoded)
	if err != nil {
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("request for a shard: %w", err))
		return
	}
	r.enqueueResponse(peer, scheduler.ClassFetch, func(int) ([]byte, int) {
		if index := slices.IndexFunc(r.shardRepair.relayed, func(shard relayedShard) bool { return shard.key == key }); index >= 0 {
			return r.shardRepair.relayed[index].encoded, 0
		}
		return nil, 0
	})
}

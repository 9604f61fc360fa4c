package replica

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

var (
	// A broadcast has usualRedundancy, or bareQuorumRedundancy if the quorum needs nearly all receivers.
	usualRedundancy      = broadcast.Redundancy{MaxFailureRate: 0.02}
	bareQuorumRedundancy = broadcast.Redundancy{MaxFailureRate: 0.003}
	// repairedRedundancy applies where receivers can request their missing shards in time. Its rate assumes as many
	// withholding relays as the others do, but a leader soon avoids those, and then few receivers request any.
	repairedRedundancy = broadcast.Redundancy{MaxFailureRate: 0.35, MinSpareShards: 1}
)

const (
	// Below minRepairedBytes, two whole copies are faster than shards.
	minRepairedBytes = 56 << 10
	// Between distant validators a request costs a round trip, each second of which adds repairedBytesPerSecond to that limit.
	repairedBytesPerSecond = 1 << 20
	// The failure rate of repairedRedundancy is at most failureRatePerMargin times the quorum's margin.
	failureRatePerMargin = 2
	// prunedShardRounds is the age in rounds at which an incomplete broadcast is dropped.
	prunedShardRounds = 4
	// maxRoundLead is the number of rounds by which a relayed shard or an awaited payload may be ahead. A leader has turns in any number of later rounds.
	maxRoundLead = 4
	// relayedBytesPerSecond is divided among the leaders by weight. Receivers charge a shard to its relay, and read
	// twice this rate from all peers together, so hostile leaders can use at most half of an honest relay's share.
	relayedBytesPerSecond = 24 << 20
	// relayedMessageCost is charged for each copy of a shard, beside its bytes.
	relayedMessageCost = 8 << 10
	// A larger payload than maxBurstPayloadBytes gets a code with more data shards, so it needs no larger burst.
	maxBurstPayloadBytes = 640 << 10
	// maxBundleBytes exceeds the size of an honest proposal without its payload.
	maxBundleBytes = 1 << 20
)

// newRelayBudgets returns the bytes that this node forwards for each leader. The burst covers one proposal of the largest size,
// of which an honest leader's relay sends a 14th to a third of the validators, or to at most 95.
func newRelayBudgets(network *chain.Network) []tokenbucket.Bucket {
	validators := network.Validators
	burstBytes := (min(int64(network.Parameters.MaxPayloadBytes), maxBurstPayloadBytes) + maxBundleBytes) * int64(max(8, validators.Len()/32))
	budgets := make([]tokenbucket.Bucket, validators.Len())
	for index, weight := range validators.Weights {
		share := float64(weight) / float64(validators.TotalWeight)
		budgets[index] = tokenbucket.New(int64(relayedBytesPerSecond*share), burstBytes)
	}
	return budgets
}

// computeRelayCost charges a small group as a third of the validators, so a leader cannot spend its budget on a few connections.
func computeRelayCost(shardSize, receiverCount, validatorCount int) int64 {
	return int64(max(receiverCount, validatorCount/3)) * int64(shardSize+relayedMessageCost)
}

func (r *Replica) broadcastProposal(proposal *wire.Proposal) {
	defer r.endStage(StageBroadcast, r.beginStage())
	encoded := wire.Encode(r.era, r.citeParts(proposal))
	r.markMilestone(MilestoneProposed, proposal.GetLeaderRound(), len(encoded))
	r.payloads.drain.recordBroadcast(r.now, len(encoded))
	key, redundancy := r.buildBroadcastKey(r.self, proposal), usualRedundancy
	if r.isRepairable(key) && r.selectRoundLane() == transport.LaneDatagram {
		redundancy = r.selectRedundancy(len(encoded))
	} else if !r.hasQuorumMargin() {
		redundancy = bareQuorumRedundancy
	}
	nextLeader, hasNextLeader := r.core.FindLeader()
	r.broadcastMessage(key, encoded, redundancy, nextLeader, hasNextLeader, r.core.IsRelayCandidate)
}

// selectRedundancy applies to a proposal of size bytes in an ordinary round.
func (r *Replica) selectRedundancy(size int) broadcast.Redundancy {
	minBytes := minRepairedBytes + int(r.distances.path.RoundTrip.Seconds()*repairedBytesPerSecond)
	if size < minBytes || !r.isRepairable(broadcast.Key{}) {
		return usualRedundancy
	}
	redundancy := repairedRedundancy
	redundancy.MaxFailureRate = min(redundancy.MaxFailureRate, failureRatePerMargin*max(r.computeQuorumMargin(), minDatagramMargin))
	if r.distances.path.RoundTrip != 0 {
		redundancy.ObservedLossRate = r.relayScores.GetLossRate()
	}
	return redundancy
}

// isReceiver omits a lagging validator from the broadcast of a part. Its link may be narrower than the chain,
// and would queue parts for minutes. It fetches those that it needs.
func (r *Replica) isReceiver(peer chain.ValidatorIndex, key broadcast.Key) bool {
	return r.isSubscribed(peer) && (!key.IsPart || r.core.IsFollowing(peer))
}

// allowsPackedGroups excludes the era that activates chain.RulesVersion3. A node that lacks that version
// stops at its start, but still decodes its shards, and would penalize their relays.
func allowsPackedGroups(start *chain.EraStart) bool {
	return start.Rules >= chain.RulesVersion3 && (start.Block == nil || start.Block.Rules >= chain.RulesVersion3)
}

// broadcastMessage sends encoded to every validator: directly if that is cheap, else through relays.
func (r *Replica) broadcastMessage(key broadcast.Key, encoded []byte, redundancy broadcast.Redundancy,
	nextLeader chain.ValidatorIndex, hasNextLeader bool, isRelayCandidate func(chain.ValidatorIndex) bool) {
	var peers, relays []chain.ValidatorIndex
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); peer != r.self && r.isReceiver(peer, key) {
			peers = append(peers, peer)
			if isRelayCandidate(peer) && (peer != nextLeader || !hasNextLeader) {
				relays = append(relays, peer)
			}
		}
	}
	relays = r.relayScores.RemoveWorst(relays)
	path := r.distances.path
	path.HasPackedGroups = allowsPackedGroups(r.core.GetDAG().Start)
	shape, isCoded := broadcast.ChooseShape(len(encoded), len(peers), len(relays), r.config.UplinkBytesPerSecond, redundancy, path)
	if !isCoded {
		for _, peer := range peers {
			r.sendEncoded(peer, encoded)
		}
		return
	}
	// The next leader should be done with this proposal before the confirmations take its processor.
	if hasNextLeader && nextLeader != r.self {
		r.sendEncoded(nextLeader, encoded)
	}
	r.random.Shuffle(len(relays), func(a, b int) { relays[a], relays[b] = relays[b], relays[a] })
	relays = relays[:shape.CountRelays()]
	groups := r.distances.topology.AssignReceivers(r.self, relays, shape, r.random)
	if path.HasPackedGroups {
		groups = broadcast.PackGroups(groups, shape.GroupCount)
	}
	shards, err := broadcast.Encode(r.config.Network, r.signing.GetIdentitySigner(), key, encoded,
		shape.DataShards, shape.TotalShards, relays, wire.KindShard, groups...)
	if err != nil {
		r.recordFailure(fmt.Errorf("encode a broadcast of round %d: %w", key.Round, err))
		return
	}
	for _, index := range r.distances.topology.OrderByPath(r.self, nextLeader, relays) {
		r.sendRoundMessage(shards[index%len(shards)], relays[index])
	}
}

func (r *Replica) handleShard(peer chain.ValidatorIndex, encoded []byte) {
	shard, err := broadcast.DecodeShard(r.config.Network, encoded)
	if err != nil {
		// A shard of a later era may be of another validator set.
		if era := broadcast.ReadEra(encoded); era == r.era {
			r.penalizePeer(transport.PeerID(peer), err)
		} else {
			r.admitEra(peer, era, wire.KindShard, encoded)
		}
		return
	}
	key := shard.Key
	if !r.admitEra(peer, key.Era, wire.KindShard, encoded) {
		return
	}
	if (key.IsPart && !r.expectsPart(key.Round, key.Leader)) || (!key.IsPart && !r.core.ExpectsBroadcast(key.Round, key.Leader)) {
		return
	}
	defer r.relayScores.RecordShard(r.now, key, peer)
	mustRelay := peer == key.Leader && shard.IsRelay(r.self) && key.Round <= r.core.GetRound()+maxRoundLead &&
		!r.core.IsBroadcastOversized(key.Round, key.Leader, shard.DataLength)
	if key == r.lastProposalKey && !mustRelay {
		return
	}
	// The leader pays for a new root, once the signature has shown that it made it.
	rootCost := r.assembler.ComputeRootCost(shard)
	if rootCost > r.peers.Work.CountTokens(r.now, key.Leader, rootCost) {
		r.counters.MessagesOverBudget++
		r.throttlePeer(peer)
		return
	}
	begin := r.beginStage()
	result, err := r.assembler.Add(shard, peer)
	if result.Verified {
		r.peers.Work.TryCharge(r.now, key.Leader, rootCost, rootCost)
		r.scheduleRepair(key)
		if !key.IsPart && !key.IsWitness {
			r.core.HandleShard(r.now, key.Round, key.Leader, shard.DataLength)
		}
		if mustRelay {
			r.relayShard(shard, encoded)
		} else {
			r.relayScores.AwaitShards(r.now, shard)
		}
	}
	r.endStage(StageShards, begin)
	switch {
	case errors.Is(err, broadcast.ErrInvalidShard):
		r.penalizePeer(transport.PeerID(peer), err)
	case errors.Is(err, broadcast.ErrInconsistent):
		r.penalizePeer(transport.PeerID(key.Leader), err)
	case err != nil:
		r.recordFailure(err)
	case result.Data != nil:
		r.floodGuard.RecordBroadcast(r.now, shard.TotalShards)
		era, message := r.decodeMessage(transport.PeerID(key.Leader), result.Data)
		if proposal, isProposal := message.(*wire.Proposal); isProposal && era == key.Era {
			r.handleProposal(key.Leader, proposal, result.Data)
		} else if part, isPart := message.(*wire.Part); isPart && era == key.Era {
			r.handlePart(key.Leader, part)
		}
	}
}

// relayShard forwards this node's shard to its receivers, starting after its own index, if the leader's budget allows.
func (r *Replica) relayShard(shard *broadcast.Shard, encoded []byte) {
	count, leader := r.validators.Len(), shard.Key.Leader
	receivers := make([]chain.ValidatorIndex, 0, count/shard.GroupCount+1)
	for offset := 1; offset < count; offset++ {
		peer := chain.ValidatorIndex((int(r.self) + offset) % count)
		if shard.GetRelay(shard.Index, peer) == r.self && peer != leader && !shard.IsServedByLeader(peer) &&
			!r.isSpareCopy(shard, peer) && r.isReceiver(peer, shard.Key) {
			receivers = append(receivers, peer)
		}
	}
	if !r.relayBudgets[leader].TryTakeTokens(r.now, computeRelayCost(len(encoded), len(receivers), count)) {
		return
	}
	r.counters.ShardsRelayed++
	r.retainShard(shard.Key, encoded)
	r.traffic[leader].RelayedBytes += uint64(len(receivers) * len(encoded))
	r.sendRoundMessage(encoded, receivers...)
}

func (r *Replica) buildBroadcastKey(leader chain.ValidatorIndex, proposal *wire.Proposal) broadcast.Key {
	isWitness := proposal.GetUnit().Header.Body.Phase == chain.PhaseWitness
	return broadcast.Key{Era: r.era, Round: proposal.GetLeaderRound(), Leader: leader, IsWitness: isWitness}
}

// checkStartupBundle checks the cost of a bundle that a starting node discards, if the work budget of peer covers
// the decoding. A flood of such bundles would otherwise delay the start-up without a penalty.
func (r *Replica) checkStartupBundle(peer chain.ValidatorIndex, encoded []byte) {
	if r.core == nil || !r.core.ScreenEnvelope(r.now, peer, wire.KindProposal, len(encoded)) {
		return
	}
	_, message, err := wire.Decode(r.config.Network, encoded)
	switch bundle, _ := message.(*wire.Proposal); {
	case err != nil && readEra(encoded) > r.era:
		// A bundle of a later era may be of another validator set.
		r.peers.Work.ChargeDropped(r.now, peer, len(encoded)/chain.MinHeaderFieldsSize)
		r.queryEpoch(transport.PeerID(peer))
	case err != nil:
		r.penalizePeer(transport.PeerID(peer), err)
	case r.admitBundleCost(peer, bundle):
		r.core.ReduceBundle(peer, bundle)
	}
}

// admitBundleCost returns false, and penalizes leader, if bundle exceeds the limit on signature checks.
func (r *Replica) admitBundleCost(leader chain.ValidatorIndex, bundle *wire.Proposal) bool {
	err := r.core.CheckBundleCost(bundle)
	if err != nil {
		r.penalizePeer(transport.PeerID(leader), err)
	}
	return err == nil
}

func (r *Replica) handleProposal(leader chain.ValidatorIndex, proposal *wire.Proposal, encoded []byte) {
	if !r.admitBundleCost(leader, proposal) {
		return
	}
	r.markMilestone(MilestoneReceived, proposal.GetLeaderRound(), int(leader))
	r.lastProposalKey = r.buildBroadcastKey(leader, proposal)
	if r.isEarlyRound(proposal.GetLeaderRound()) {
		r.holdProposal(leader, proposal, encoded)
		return
	}
	r.offerProposedPayload(leader, proposal, len(encoded))
	r.inbox = append(r.inbox, inboundMessage{leader, proposal})
}

func (r *Replica) offerProposedPayload(leader chain.ValidatorIndex, proposal *wire.Proposal, messageSize int) {
	if block := proposal.GetUnit().Block; block != nil {
		r.offerPayload(payloadOffer{leader, proposal.GetLeaderRound(), block.ID, proposal.PartHashes, proposal.Payload}, messageSize)
	}
}

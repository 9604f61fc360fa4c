package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// proposalVariantCount is the number of forks of one proposal.
	proposalVariantCount = 8
	// maxDirectVariants limits the full payloads that are sent without relays.
	maxDirectVariants = 32
	// variantRelayCount and variantDataShards are the code of each variant's broadcast.
	variantRelayCount = 12
	variantDataShards = 8
)

// forkedProposals replaces its proposal by forks with different blocks, every
// second one with a full payload, and sends them directly and through relays.
type forkedProposals struct {
	passive
	*Attacker
	lastForked *dag.Unit
	fallback   haltFallback
	// isPrivate gives each target a fork of its own, with an empty payload.
	isPrivate bool
}

func newForkedProposals(attacker *Attacker) attack { return &forkedProposals{Attacker: attacker} }

// newPrivateProposals returns the attack after which every validator needs endorsements for a tip of its own.
func newPrivateProposals(attacker *Attacker) attack {
	return &forkedProposals{Attacker: attacker, isPrivate: true}
}

func (f *forkedProposals) interceptSend(_ transport.PeerID, message []byte) bool {
	own := f.getDAG().GetLatest(f.config.Index)
	if !f.isOwnProposal(message) || own == nil || !own.Body.HasBlock {
		return false
	}
	if own != f.lastForked {
		f.lastForked = own
		f.sendVariants(own)
	}
	return true
}

func (f *forkedProposals) advanceAttack() {
	if f.lastForked != nil {
		f.fallback.sendForks(f.Attacker)
	}
}

func (f *forkedProposals) sendVariants(proposal *dag.Unit) {
	graph, stuffed, targets := f.getDAG(), f.stuffPayload(), f.listTargets()
	var bundle []*dag.Candidate
	for _, unit := range graph.GetUnits()[max(0, int(proposal.Position)-graph.Validators.Len()):proposal.Position] {
		if unit.GetEntry() <= proposal.Panorama.GetEntries()[unit.Creator] && !graph.IsFaulty(unit.Creator) {
			bundle = append(bundle, f.getCandidate(unit))
		}
	}
	if f.isPrivate {
		f.config.Stats.ForksScheduled.Add(uint64(len(targets)))
		for _, target := range targets {
			f.config.Stats.ForksSent.Add(1)
			f.sendAttackMessage(target, f.encodeVariant(proposal, bundle, nil))
		}
		return
	}
	f.config.Stats.ForksScheduled.Add(proposalVariantCount)
	f.random.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	for variant := range proposalVariantCount {
		encoded := f.encodeVariant(proposal, bundle, []application.Payload{stuffed, nil}[variant%2])
		f.config.Stats.ForksSent.Add(1)
		for index := variant; index < min(len(targets), maxDirectVariants); index += proposalVariantCount {
			f.sendAttackMessage(targets[index], encoded)
		}
		if first := maxDirectVariants + variant*variantRelayCount; first+variantRelayCount <= len(targets) {
			f.broadcastVariant(proposal, encoded, targets[first:first+variantRelayCount])
		}
	}
}

func (f *forkedProposals) encodeVariant(proposal *dag.Unit, bundle []*dag.Candidate, payload application.Payload) []byte {
	message, original := new(wire.Proposal), f.getCandidate(proposal)
	if payload != nil {
		message.Payload = payload.GetBytes()
	}
	original.Block, original.Header.Body = new(*original.Block), new(*original.Header.Body)
	original.Block.PayloadHash, original.Block.PayloadSize = chain.HashPayload(message.Payload), uint32(len(message.Payload))
	original.Header.Body.Vote = original.Block.Seal().ID
	message.Batch = append(toBatch(bundle...), wire.Item{Unit: f.forkUnit(original)})
	return f.encodeMessage(message)
}

func (f *forkedProposals) broadcastVariant(proposal *dag.Unit, encoded []byte, peers []transport.PeerID) {
	relays := make([]chain.ValidatorIndex, len(peers))
	for index, peer := range peers {
		relays[index] = chain.ValidatorIndex(peer)
	}
	key := broadcast.Key{Era: proposal.Body.Era, Round: proposal.Body.Round, Leader: f.config.Index}
	shards, err := broadcast.Encode(f.config.Network, f.config.Signer, key, encoded, variantDataShards, len(relays), relays, wire.KindShard)
	if err != nil {
		panic(err)
	}
	for index, shard := range shards {
		f.sendAttackMessage(peers[index], shard)
	}
}

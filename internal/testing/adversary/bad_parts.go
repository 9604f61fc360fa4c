package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// partTactic is what a leader with bad parts does in one turn.
type partTactic int

const (
	// tacticWithheldPart names a part that nobody gets.
	tacticWithheldPart partTactic = iota
	// tacticRarePart gives the part to a third of the validators, from which the others must fetch it.
	tacticRarePart
	// tacticForkedPart first gives the others another part for the same round.
	tacticForkedPart
	// tacticWrongJoin names a part that does not yield the payload.
	tacticWrongJoin
	// tacticBlockID names the id of the parent block, whose payload honest peers would serve.
	tacticBlockID
	partTacticCount
)

// badParts withholds the parts that its replica streams. It moves each own payload into a part,
// at any load, and draws a tactic for that. It serves no payload and no part.
type badParts struct {
	passive
	*Attacker
	// streamedPart is the last part that the replica has tried to send.
	streamedPart *wire.Part
	lastBlockID  chain.Hash
}

func newBadParts(attacker *Attacker) attack { return &badParts{Attacker: attacker} }

// isOwnPart reports whether the replica sends message to broadcast its own part.
func (a *Attacker) isOwnPart(message []byte) bool {
	if message[0] != wire.KindShard {
		return message[0] == wire.KindPart
	}
	shard, err := broadcast.DecodeShard(a.config.Network, message)
	return err == nil && shard.Key.Leader == a.config.Index && shard.Key.IsPart
}

// interceptSend relies on the whole copy that the next leader gets before any shard is sent.
func (b *badParts) interceptSend(_ transport.PeerID, message []byte) bool {
	if !b.isOwnPart(message) && !b.isOwnProposal(message) {
		return message[0] == wire.KindPayloadResponse
	}
	switch _, decoded, _ := wire.Decode(b.config.Network, message); decoded := decoded.(type) {
	case *wire.Part:
		b.streamedPart = decoded
	case *wire.Proposal:
		block := decoded.GetUnit().Block
		if block == nil {
			return false
		}
		if block.ID != b.lastBlockID {
			b.lastBlockID = block.ID
			b.sendProposal(decoded, block)
		}
	}
	return true
}

func (b *badParts) sendProposal(proposal *wire.Proposal, block *chain.Block) {
	cited, remainder := &wire.Part{Round: block.Round, Payload: proposal.Payload}, []byte(nil)
	if len(proposal.PartHashes) != 0 && b.streamedPart != nil {
		cited, remainder = b.streamedPart, proposal.Payload
	}
	other, hash := &wire.Part{Round: block.Round}, chain.HashPayload(cited.Payload)
	if stuffed := b.stuffPayload(); stuffed != nil {
		other.Payload = stuffed.GetBytes()
	}
	tactic := partTactic(b.random.IntN(int(partTacticCount)))
	switch tactic {
	case tacticWrongJoin:
		cited, hash = other, chain.HashPayload(other.Payload)
	case tacticBlockID:
		hash = block.Parent
	}
	encodedPart, encodedOther := b.encodeMessage(cited), b.encodeMessage(other)
	encoded := b.encodeMessage(&wire.Proposal{Batch: proposal.Batch, PartHashes: []chain.Hash{hash}, Payload: remainder})
	for index, peer := range b.listTargets() {
		switch {
		case tactic == tacticWithheldPart:
		case tactic == tacticWrongJoin, index%3 == 0 && (tactic == tacticRarePart || tactic == tacticForkedPart):
			b.sendAttackMessage(peer, encodedPart)
		case tactic == tacticForkedPart:
			b.sendAttackMessage(peer, encodedOther)
		}
		b.sendAttackMessage(peer, encoded)
	}
}

// partFloodRounds is the number of coming rounds in which partFlood searches for its turns.
const partFloodRounds = 512

// partFlood sends one validator, in each round, a valid part of the greatest size for the
// current round and for each of its coming turns. It tries to fill the part store, and to evict honest parts.
type partFlood struct {
	passive
	*Attacker
	graph *dag.DAG
	round chain.Round
	// turns lists the rounds of the era of graph that it leads first.
	turns []chain.Round
}

func newPartFlood(attacker *Attacker) attack { return &partFlood{Attacker: attacker} }

func (f *partFlood) advanceAttack() {
	core := f.getCore()
	if f.graph == core.GetDAG() && f.round == core.GetRound() {
		return
	}
	if f.round = core.GetRound(); f.graph != core.GetDAG() {
		f.graph, f.turns = core.GetDAG(), nil
		for round := f.round + 1; round < f.round+partFloodRounds && len(f.turns) < maxFloodedTurns; round++ {
			if leader, _ := core.FindFirstLeader(round); leader == f.config.Index {
				f.turns = append(f.turns, round)
			}
		}
	}
	stuffed, target := f.stuffPayload(), f.pickTarget()
	if stuffed == nil {
		return
	}
	for _, round := range append([]chain.Round{f.round}, f.turns...) {
		f.sendAttackMessage(target, f.encodeMessage(&wire.Part{Round: round, Payload: stuffed.GetBytes()}))
	}
}

// maxFloodedTurns keeps partFlood from filling its own uplink.
const maxFloodedTurns = 8

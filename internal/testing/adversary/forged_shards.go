package adversary

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// shardTactic is the defect of one forged broadcast.
type shardTactic int

const (
	// tacticInconsistent signs random bodies, which are a code word only if all are data shards.
	tacticInconsistent shardTactic = iota
	// tacticUndecodable signs a code word of zeros, which is no message.
	tacticUndecodable
	// tacticIncomplete sends one shard too few.
	tacticIncomplete
	// tacticManyRoots signs another root for each relay.
	tacticManyRoots
	// tacticCorrupted changes one byte of each message after it was signed.
	tacticCorrupted
	shardTacticCount
)

// maxForgedBroadcastBytes keeps the attack from filling the attacker's own uplink.
const maxForgedBroadcastBytes = 4 << 10

// forgedShards signs a broadcast of a random shape for the current or a later round, once per
// round, and hands it to honest relays. As a relay it corrupts the shards of other leaders. It
// tries to stop a node with a decoder error, and to get an honest relay or leader penalized.
type forgedShards struct {
	passive
	*Attacker
	graph     *dag.DAG
	lastRound chain.Round
}

func newForgedShards(attacker *Attacker) attack { return &forgedShards{Attacker: attacker} }

func (f *forgedShards) interceptSend(peer transport.PeerID, message []byte) bool {
	if message[0] != wire.KindShard || f.isOwnProposal(message) || f.isOwnPart(message) {
		return false
	}
	f.transmitMessage(peer, f.corruptMessage(message))
	return true
}

// corruptMessage returns a copy of message with one changed bit after the kind.
func (f *forgedShards) corruptMessage(message []byte) []byte {
	corrupted := slices.Clone(message)
	corrupted[1+f.random.IntN(len(message)-1)] ^= 1 << f.random.IntN(8)
	return corrupted
}

func (f *forgedShards) advanceAttack() {
	graph, round := f.getDAG(), f.getCore().GetRound()
	if graph == f.graph && round == f.lastRound {
		return
	}
	f.graph, f.lastRound = graph, round
	targets := f.listTargets()
	relays := make([]chain.ValidatorIndex, 1+f.random.IntN(min(len(targets), broadcast.MaxShards)))
	for index, target := range f.random.Perm(len(targets))[:len(relays)] {
		relays[index] = chain.ValidatorIndex(targets[target])
	}
	key := broadcast.Key{Era: graph.Start.Era, Round: round + chain.Round(f.random.IntN(3)), Leader: f.config.Index}
	tactic, dataShards := shardTactic(f.random.IntN(int(shardTacticCount))), 1+f.random.IntN(len(relays))
	shards := f.forgeShards(key, tactic, dataShards, relays)
	for index, relay := range relays {
		switch {
		case tactic == tacticIncomplete && index == dataShards-1:
			return
		case tactic == tacticManyRoots:
			shards = f.forgeShards(key, tactic, dataShards, relays)
		case tactic == tacticCorrupted:
			shards[index] = f.corruptMessage(shards[index])
		}
		f.sendAttackMessage(transport.PeerID(relay), shards[index])
	}
}

func (f *forgedShards) forgeShards(key broadcast.Key, tactic shardTactic, dataShards int,
	relays []chain.ValidatorIndex) [][]byte {
	fillBodies := func(bodies [][]byte) error {
		switch tactic {
		case tacticUndecodable, tacticIncomplete, tacticCorrupted:
		case tacticInconsistent, tacticManyRoots:
			for _, body := range bodies {
				content := f.generateHash()
				copy(body, content[:])
			}
		}
		return nil
	}
	shards, err := broadcast.BuildShards(f.config.Network, f.config.Signer, key, f.random.IntN(maxForgedBroadcastBytes),
		dataShards, len(relays), relays, wire.KindShard, fillBodies)
	if err != nil {
		panic(err)
	}
	return shards
}

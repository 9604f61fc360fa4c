package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// shardsPerBurst makes 100 messages a second, the lowest rate that the transport allows a validator.
	shardsPerBurst = 5
	// maxTurnDistance ends the search for a turn of a validator that has none.
	maxTurnDistance = 1000
)

// shardFlood signs a small broadcast for each of its later turns, and sends one of its
// two data shards to every target. Each has a new root, which costs an unbatched signature check.
type shardFlood struct {
	passive
	*Attacker
	graph  *dag.DAG
	round  chain.Round
	nextAt time.Duration
}

func newShardFlood(attacker *Attacker) attack { return &shardFlood{Attacker: attacker} }

func (f *shardFlood) advanceAttack() {
	if !f.isDue(&f.nextAt, floodInterval) {
		return
	}
	if graph := f.getDAG(); graph != f.graph {
		// The validator's real proposals are in earlier rounds.
		f.graph, f.round = graph, 2*f.config.Network.Parameters.EraRounds
	}
	self, sentCount := f.config.Index, 0
	for last := f.round + maxTurnDistance; sentCount < shardsPerBurst && f.round < last; f.round++ {
		if !f.getCore().ExpectsBroadcast(f.round, self) {
			continue
		}
		key, content := broadcast.Key{Era: f.graph.Start.Era, Round: f.round, Leader: self}, f.generateHash()
		relays := []chain.ValidatorIndex{self, self}
		shards, err := broadcast.Encode(f.config.Network, f.config.Signer, key, content[:], 2, 2, relays, wire.KindShard)
		if err != nil {
			panic(err)
		}
		f.sendToTargets(shards[0])
		sentCount++
	}
}

package adversary

import (
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// resetRounds exceeds the 16 uncertified rounds after which the round duration first doubles.
const resetRounds = 18

// backoffReset publishes one unit per era, that of round 0. The accomplices do so in turns after the
// era's last block. Each tries to pass as a return from absence, which resets the doubling of the round duration.
type backoffReset struct {
	passive
	*Attacker
	publishedGraph *dag.DAG
}

func newBackoffReset(attacker *Attacker) attack { return &backoffReset{Attacker: attacker} }

func (b *backoffReset) interceptSend(_ transport.PeerID, message []byte) bool {
	return b.revealsOwnUnits(message)
}

func (b *backoffReset) advanceAttack() {
	graph := b.getDAG()
	units := graph.GetChain(b.config.Index)
	if len(units) == 0 || graph == b.publishedGraph {
		return
	}
	b.getCore().EndSigning()
	turn := 1 + slices.Index(slices.Sorted(maps.Keys(b.config.Accomplices)), b.config.Index)
	if b.getCore().GetRound() >= b.config.Network.Parameters.EraRounds+chain.Round(turn*resetRounds) {
		b.publishedGraph = graph
		b.sendToTargets(encodeUnits(b.getCandidate(units[0])))
	}
}

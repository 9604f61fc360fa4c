package consensus

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
)

func TestProposalWithoutABlockKeepsToThePayloadLimit(t *testing.T) {
	for _, payloadSize := range []uint32{basePayloadLimit, basePayloadLimit + 1} {
		builder := dagtest.NewBuilder(t, 1, 1, 1, 1)
		graph := builder.Graph
		graph.Network.Parameters.EraRounds = 1
		cited := builder.AddRound(0, 0, 1, 2, 3)
		cited[2] = builder.Add(dagtest.Draft{Creator: 2, Round: 1, Phase: chain.PhaseProposal, Cited: cited, Modify: func(unit *dag.Candidate) {
			unit.Block.PayloadSize = payloadSize
			_, _ = graph.SetEraEnd(&dag.Panorama{Majority: graph.Genesis}, unit.Block, true)
		}})
		proposal := builder.Add(dagtest.Draft{
			Creator: 1, Round: 1, Phase: chain.PhaseProposal, Cited: cited, Vote: cited[2].Vote,
			Modify: func(unit *dag.Candidate) { unit.Block = nil },
		})
		core := &Core{graph: graph, config: Config{Network: graph.Network, Start: graph.Start}}
		if exceedsLimit := core.exceedsPayloadLimit(proposal); exceedsLimit != (payloadSize > basePayloadLimit) {
			t.Errorf("exceedsPayloadLimit is %t for a last block of %d bytes", exceedsLimit, payloadSize)
		}
	}
}

package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// requestFlood repeatedly sends every node the most expensive requests.
type requestFlood struct {
	passive
	*Attacker
	nextAt time.Duration
}

func newRequestFlood(attacker *Attacker) attack { return &requestFlood{Attacker: attacker} }

// interceptReceive keeps the flood's responses from slowing the attacker's own replica.
func (f *requestFlood) interceptReceive(_ transport.PeerID, message []byte) bool {
	return message[0] == wire.KindUnitResponse && f.random.IntN(8) != 0
}

func (f *requestFlood) advanceAttack() {
	if !f.isDue(&f.nextAt, floodInterval) {
		return
	}
	graph := f.getDAG()
	// This claims evidence against one validator, and needs a proof for each of its units.
	accusation := &wire.UnitRequest{Have: make([]dag.Entry, graph.Validators.Len())}
	accusation.Have[f.random.IntN(len(accusation.Have))] = dag.Faulty
	requests := [][]byte{
		f.encodeMessage(&wire.UnitRequest{Have: make([]dag.Entry, graph.Validators.Len()), OwnUnitCount: f.random.Uint32N(2) << 20}),
		f.encodeMessage(&wire.EvidenceRequest{IsHeld: make([]bool, graph.Validators.Len())}),
		f.encodeMessage(accusation),
		wire.Encode(0, &wire.CheckpointRequest{}),
		f.encodeMessage(&wire.StartupQuery{}),
		wire.Encode(graph.Start.Era+1+chain.Era(f.random.IntN(2)), &wire.CheckpointRequest{}),
	}
	if own := graph.GetLatest(f.config.Index); own != nil {
		// Peers endorse only the last unit of each window.
		backed := graph.GetAncestor(own, own.Sequence-min(own.Sequence, (own.Sequence+1)%graph.Network.Parameters.Window))
		requests = append(requests,
			f.encodeMessage(&wire.PayloadRequest{Height: own.Vote.Height, BlockID: own.Vote.ID}),
			f.encodeMessage(&wire.WindowRequest{Sequence: backed.Sequence, UnitID: backed.ID}))
	}
	f.sendToTargets(requests[f.random.IntN(len(requests))])
}

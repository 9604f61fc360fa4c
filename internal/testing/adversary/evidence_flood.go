package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// evidenceFlood sends each target one bundle per RoundInterval that repeats a header that stays pending. Its block
// has chain.MaxBlockEvidence records, which cost eight more checks for each copy. Every signature is valid.
type evidenceFlood struct {
	passive
	*Attacker
	// copyCounts has the size of each of messages, which are sent in random order.
	copyCounts []int
	graph      *dag.DAG
	messages   [][]byte
	nextAt     time.Duration
}

// newEvidenceFlood returns a flood of the largest bundles that decode.
func newEvidenceFlood(attacker *Attacker) attack {
	return &evidenceFlood{Attacker: attacker, copyCounts: []int{wire.MaxBatchItems}}
}

// newSignatureFlood returns a flood that earns no penalty, with sizes that fit any remainder of the work budget.
func newSignatureFlood(attacker *Attacker) attack {
	return &evidenceFlood{Attacker: attacker, copyCounts: []int{1100, 1100, 300, 60, 12}}
}

func (f *evidenceFlood) advanceAttack() {
	graph := f.getDAG()
	standing := graph.Start.Standings[f.config.Index]
	if standing.Banned || standing.Suspension > 0 || !f.isDue(&f.nextAt, f.config.RoundInterval) {
		return
	}
	if graph != f.graph {
		unit := f.buildAmbiguousProposal()
		evidence := chain.NewEvidence(f.forkUnit(unit).Header, f.forkUnit(unit).Header)
		unit.Block = (&chain.Block{Evidence: slices.Repeat([]*chain.Evidence{evidence}, chain.MaxBlockEvidence)}).Seal()
		unit.Header.Body.HasBlock, unit.Header.Body.Vote = true, unit.Block.ID
		f.signUnit(unit)
		f.graph, f.messages = graph, nil
		for _, copyCount := range f.copyCounts {
			f.messages = append(f.messages, f.encodeMessage(&wire.Proposal{Batch: slices.Repeat(toBatch(unit), copyCount)}))
		}
	}
	f.sendToTargets(f.messages[f.random.IntN(len(f.messages))])
}

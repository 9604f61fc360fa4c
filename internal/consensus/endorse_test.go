package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/sigverify"
)

// Every node keeps the certificates that a creator's units name, so a creator must not get one for each unit.
func TestOneUnitPerWindowIsEndorsed(t *testing.T) {
	generator, core := newRoundGenerator(t, 0)
	leader := generator.getLeader(1)
	for range 16 {
		proposer, encoded := generator.buildProposal(core.graph.GetLatest(core.config.Self))
		handleRound(t, core, sigverify.New(), proposer, encoded)
	}
	core.isStalled = true
	var endorsedSequences []uint32
	for _, unit := range core.graph.GetChain(leader) {
		sendCount := len(core.output.Sends)
		core.Handle(core.now+time.Second, Verified{leader, &wire.WindowRequest{Sequence: unit.Sequence, UnitID: unit.ID}})
		if len(core.output.Sends) > sendCount {
			endorsedSequences = append(endorsedSequences, unit.Sequence)
		}
	}
	if expected := []uint32{5, 11}; !slices.Equal(endorsedSequences, expected) {
		t.Errorf("endorsed sequences %v, expected %v", endorsedSequences, expected)
	}
}

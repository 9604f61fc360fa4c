package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
)

// Round 1 has a block of the leader of rank 1, round 2 has none, and the block of round 3 has the complaints.
func TestProposalThatComplainsOfLeadersWithoutATurnIsNotConfirmed(t *testing.T) {
	for _, test := range []struct {
		age        chain.Round
		ranks      []int
		isEligible bool
	}{
		{2, []int{0, 1}, true},
		{2, []int{2}, false},
		{1, []int{1, 3}, true},
		{1, []int{0, 1, 2}, false},
		{chain.MaxComplaintAge, []int{0}, true},
	} {
		builder := dagtest.NewBuilder(t, 1, 100, 100, 100)
		graph := builder.Graph
		leaders := schedule.New(graph.Network, graph.Start)
		cited, backup := builder.AddRound(0, 0, 1, 2, 3), int(leaders.GetLeaders(1)[1])
		cited[backup] = builder.Add(dagtest.Draft{Creator: backup, Round: 1, Phase: chain.PhaseProposal, Cited: cited})
		for creator := range cited {
			builder.Add(dagtest.Draft{Creator: creator, Round: 1, Phase: chain.PhaseWitness, Cited: cited, Vote: cited[backup].Vote})
		}
		cited = builder.AddRound(2, 0, 1, 2, 3)
		proposal := builder.Add(dagtest.Draft{
			Creator: int(leaders.GetLeaders(3)[0]), Round: 3, Phase: chain.PhaseProposal, Cited: cited,
			Modify: func(unit *dag.Candidate) {
				for _, rank := range test.ranks {
					unit.Block.Complaints = append(unit.Block.Complaints, chain.NewComplaint(test.age, rank))
				}
			},
		})
		if proposal.Vote.Height != 2 {
			t.Fatalf("the block of round 3 has height %d, expected 2", proposal.Vote.Height)
		}
		core := &Core{graph: graph, validators: graph.Validators, schedule: leaders, config: Config{Network: graph.Network, Start: graph.Start}}
		core.proposals = map[chain.Round][]*dag.Unit{3: {proposal}}
		if eligible := core.listEligibleProposals(3, leaders.GetLeaders(3)[:1]); slices.Contains(eligible, proposal) != test.isEligible {
			t.Errorf("%d proposals are eligible for %+v", len(eligible), test)
		}
	}
}

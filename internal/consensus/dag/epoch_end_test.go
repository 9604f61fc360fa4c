package dag_test

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// fixedStandings is a schedule that ends each era with the same standings.
type fixedStandings struct {
	dagtest.Schedule
	standings []chain.Standing
}

func (s fixedStandings) ComputeNextStandings([]*chain.Block) []chain.Standing {
	return slices.Clone(s.standings)
}

// removalCase is the removal of validator 0 in round 16. The last validator is an equivocator if isLastFaulty is set.
type removalCase struct {
	rules        chain.RulesVersion
	weights      []chain.Weight
	standings    []chain.Standing
	isLastFaulty bool
}

// endEpoch reports whether a leader proposes the removal, and returns the standings of a block with it, or nil if that is invalid.
func (c removalCase) endEpoch(t *testing.T) (isProposed bool, standings []chain.Standing) {
	parameters := chain.GetDefaultParameters()
	parameters.Rules = c.rules
	network, _ := testkit.NewNetwork(c.weights, parameters)
	removal := membershiptest.BuildChange(membershiptest.AddGovernance(network), membership.Action{Kind: membership.RemoveValidator, Name: "v0"})
	graph := dag.New(network, network.GetEraStart(nil), fixedStandings{standings: c.standings})
	builder, draft := dagtest.NewBuilder(t, c.weights...), dagtest.Draft{Phase: chain.PhaseWitness}
	builder.Graph = graph
	for index := range c.weights {
		if c.isLastFaulty && index == len(c.weights)-1 {
			graph.MarkFaulty(chain.ValidatorIndex(index))
			draft.Faulty = []int{index}
		} else {
			draft.Cited = append(draft.Cited, builder.AddRound(0, index)...)
		}
	}
	panorama, err := graph.Resolve(builder.Build(draft).Citations)
	testutil.RequireNoError(t, err)
	block := &chain.Block{Rules: c.rules, Height: 1, Round: 16, Time: testkit.StartTime}
	graph.AddChanges(panorama, block, []*membership.Change{removal}, func(chain.ValidatorIndex) bool { return true })
	isProposed, block.Changes = len(block.Changes) != 0, removal.Append(nil)
	if _, err := graph.SetEraEnd(panorama, block, false); err != nil {
		return isProposed, nil
	}
	return isProposed, block.NextStandings
}

func TestChangeLeavesLeaders(t *testing.T) {
	vacant, suspended := chain.Standing{Banned: true}, chain.Standing{Strikes: 6, Suspension: 8}
	removal := removalCase{rules: chain.RulesVersion3, weights: []chain.Weight{20, 2, 4}, standings: []chain.Standing{{}, suspended, suspended}}
	expected := []chain.Standing{vacant, suspended, {Strikes: 6}}
	if isProposed, standings := removal.endEpoch(t); !isProposed || !slices.Equal(standings, expected) {
		t.Errorf("version 3: the proposal is %t with standings %v, expected true with %v", isProposed, standings, expected)
	}
	removal.rules, expected[2] = chain.RulesVersion2, suspended
	if isProposed, standings := removal.endEpoch(t); isProposed || !slices.Equal(standings, expected) {
		t.Errorf("version 2: the proposal is %t with standings %v, expected false with %v", isProposed, standings, expected)
	}
	removal.standings[2] = chain.Standing{}
	if isProposed, _ := removal.endEpoch(t); !isProposed {
		t.Error("version 2: the removal is not proposed although two-thirds of the new set lead")
	}
}

func TestChangeKeepsEquivocatorsBelowTheNetworkThreshold(t *testing.T) {
	for _, rules := range []chain.RulesVersion{chain.RulesVersion2, chain.RulesVersion3} {
		for _, isBanned := range []bool{false, true} {
			for faultyWeight, isSafe := range map[chain.Weight]bool{32: true, 33: false} {
				isProposed, standings := removalCase{rules, []chain.Weight{1, 67, faultyWeight}, []chain.Standing{{}, {}, {Banned: isBanned}}, true}.endEpoch(t)
				if isValid := standings != nil; isProposed != isSafe || isValid != (isSafe || rules == chain.RulesVersion2) {
					t.Errorf("version %d, faulty weight %d, ban %t: the proposal is %t and the validity %t", rules, faultyWeight, isBanned, isProposed, isValid)
				}
			}
		}
	}
}

package dag_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/testing/naivedag"
)

var seedCount = flag.Int("seeds", 200, "number of random DAGs to compare with the naive rules")

// unitGenerator draws valid and invalid units of both forms for one DAG.
type unitGenerator struct {
	*dagtest.Builder
	*rand.Rand
	proposals units
	// citeProbability is the probability that an explicit unit cites a given validator's latest unit.
	citeProbability float64
}

// drawLatest returns the latest unit of validator, or nil. Validator 1 is the only one with forks.
func (g *unitGenerator) drawLatest(validator int) *dag.Unit {
	if forks := g.Graph.GetForks(chain.ValidatorIndex(validator)); len(forks) != 0 && g.IntN(2) == 0 {
		return forks[len(forks)-1]
	}
	return g.Graph.GetLatest(chain.ValidatorIndex(validator))
}

// drawExplicit returns the join of previous and of random units. Sometimes it lowers one entry.
func (g *unitGenerator) drawExplicit(creator int, previous *dag.Unit) naivedag.Panorama {
	count := g.Graph.Validators.Len()
	joined := naivedag.Panorama{Cited: make(units, count), IsFaulty: make([]bool, count)}
	for validator := range count {
		unit := g.drawLatest(validator)
		if validator == creator {
			unit = previous
		}
		if unit == nil || (validator != creator && g.Float64() > g.citeProbability) {
			continue
		}
		lower := naivedag.GetPanorama(g.Graph, unit)
		lower.Cited[validator] = unit
		for index, cited := range lower.Cited {
			if naivedag.CoversUnit(cited, joined.Cited[index]) {
				joined.Cited[index] = cited
			}
			isForked := !naivedag.CoversUnit(joined.Cited[index], cited)
			joined.IsFaulty[index] = joined.IsFaulty[index] || lower.IsFaulty[index] || isForked
		}
	}
	for index, cited := range joined.Cited {
		if joined.IsFaulty[index] {
			joined.Cited[index] = nil
		} else if cited != nil && g.IntN(8*count) == 0 {
			joined.Cited[index] = cited.PreviousUnit
		}
	}
	joined.Cited[creator], joined.IsFaulty[creator] = previous, false
	return joined
}

// drawDraft returns a draft and its panorama.
func (g *unitGenerator) drawDraft() (draft, naivedag.Panorama) {
	next := draft{Creator: g.IntN(g.Graph.Validators.Len()), Phase: confirmation}
	previous := g.drawLatest(next.Creator)
	if next.Creator == 1 && previous != nil && g.IntN(12) == 0 {
		previous = previous.PreviousUnit
	}
	var panorama naivedag.Panorama
	if len(g.proposals) != 0 {
		next.Proposal = g.drawProposal()
		if isOpen := dag.IsSlotOpen(previous, next.Proposal.Body.Round, confirmation); isOpen == (g.IntN(16) == 0) {
			next.Proposal = nil
		}
	}
	if next.Proposal != nil {
		next.Round = next.Proposal.Body.Round
		panorama = naivedag.DerivePanorama(g.Graph, next.Proposal, chain.ValidatorIndex(next.Creator), previous)
	} else {
		panorama = g.drawExplicit(next.Creator, previous)
	}
	for index, cited := range panorama.Cited {
		if panorama.IsFaulty[index] {
			next.Faulty = append(next.Faulty, index)
		} else if cited != nil {
			next.Cited = append(next.Cited, cited)
		}
	}
	if next.Proposal == nil {
		for _, cited := range next.Cited {
			next.Round = max(next.Round, cited.Body.Round)
		}
		// Validator 0 is no leader.
		if next.Creator != 0 && g.IntN(6) != 0 {
			next.Round, next.Phase = next.Round+chain.Round(min(1, g.IntN(8))), proposal
		} else {
			next.Round, next.Phase = next.Round+chain.Round(g.IntN(2)), confirmation+chain.Phase(g.IntN(2))
		}
	}
	next.Vote = panorama.FindMajority(g.Graph)
	if next.Phase != proposal && len(g.proposals) != 0 && g.IntN(4) != 0 {
		source := g.drawProposal()
		next.Vote = []*dag.Block{source.Vote, source.Vote, source.Vote.Parent}[g.IntN(3)]
	}
	return next, panorama
}

func (g *unitGenerator) drawProposal() *dag.Unit {
	return g.proposals[len(g.proposals)-1-g.IntN(min(len(g.proposals), 3))]
}

// compareUnit adds one random unit, and returns its form and the rule that it breaks.
func (g *unitGenerator) compareUnit(t *testing.T) string {
	next, panorama := g.drawDraft()
	candidate, graph := g.Build(next), g.Graph
	header := &candidate.Header
	if graph.FindUnit(header.Creator, header.Sequence, header.ID) != nil {
		return "duplicate"
	}
	previous := panorama.Cited[header.Creator]
	form, rule := "explicit", naivedag.FindViolation(graph, panorama, header.Creator, header.Body)
	if rule == "" && !panorama.IsBacked(graph, header.Creator) {
		rule = "V5"
	}
	switch {
	case next.Proposal == nil:
	case next.Proposal.Creator == header.Creator:
		form, rule = "own", "V0"
	case graph.GetCited(next.Proposal.Panorama, header.Creator) == previous:
		form = "timely"
	default:
		form = "late"
	}
	if rule == "" && previous != graph.GetLatest(header.Creator) {
		graph.MarkFaulty(header.Creator)
	}
	unit, err := graph.Add(candidate)
	if (rule == "") != (err == nil) || (err != nil && !errors.Is(err, chain.ErrInvalid)) {
		t.Fatalf("%s unit has error %v, expected a violation of %q", form, err, rule)
	}
	if err != nil {
		return form + " " + rule
	}
	exact := graph.GetExactPanorama(unit)
	if exact.Majority != panorama.FindMajority(graph) || graph.GetCited(exact, header.Creator) != previous {
		t.Fatalf("%s unit %d has a wrong majority block or own entry", form, unit.Position)
	}
	if next.Phase == proposal {
		g.proposals = append(g.proposals, unit)
	}
	return form + " valid"
}

func TestValidityMatchesNaiveRules(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			weights, maxWeight := make([]chain.Weight, 4+random.IntN(4)), 1+random.IntN(4)
			for index := range weights {
				weights[index] = 1 + chain.Weight(random.IntN(maxWeight))
			}
			g := &unitGenerator{Builder: dagtest.NewBuilder(t, weights...), Rand: random,
				citeProbability: 0.4 + 0.5*random.Float64()}
			g.Graph.Network.Parameters.Window = 3 + random.Uint32N(8)
			for range 600 {
				counts[g.compareUnit(t)]++
			}
		})
	}
	t.Log(counts)
	expectedKinds := []string{
		"explicit valid", "explicit V1", "explicit V2", "explicit V3", "explicit V5", "own V0",
		"timely valid", "timely V2", "timely V3", "timely V5", "late valid", "late V1", "late V2", "late V3", "late V5",
	}
	if slices.ContainsFunc(expectedKinds, func(kind string) bool { return counts[kind] == 0 }) {
		t.Fatalf("the random units do not cover each of %q", expectedKinds)
	}
}

package dag_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
)

func TestCompactedPanoramasKeepTheirEntries(t *testing.T) {
	const validatorCount, unitCount = 32, 600
	b, random := dagtest.NewBuilder(t, slices.Repeat([]chain.Weight{1}, validatorCount)...), rand.New(rand.NewPCG(1, 1))
	// Each unit cites all earlier ones, so its panorama is close to that of the unit before it.
	var cited units
	var expected [][]dag.Entry
	for position := range unitCount {
		next := draft{Creator: position % validatorCount, Round: chain.Round(position / validatorCount), Phase: witness,
			Cited: cited}
		// Validator 0 becomes faulty within round 10, so some entries are far from those of their anchor.
		if position > 10*validatorCount+5 {
			b.Graph.MarkFaulty(0)
			next.Faulty, next.Cited = []int{0}, slices.DeleteFunc(slices.Clone(cited), func(unit *dag.Unit) bool {
				return unit.Creator == 0
			})
		}
		if slices.Contains(next.Faulty, next.Creator) {
			continue
		}
		unit := b.Add(next)
		cited, expected = append(cited, unit), append(expected, slices.Clone(unit.Panorama.GetEntries()))
	}
	for _, position := range append(random.Perm(len(cited)), random.Perm(len(cited))...) {
		panorama := cited[position].Panorama
		if actual := panorama.GetEntries(); !slices.Equal(actual, expected[position]) {
			t.Fatalf("unit %d has entries %v, expected %v", position, actual, expected[position])
		}
	}
	expanded := slices.DeleteFunc(cited, func(unit *dag.Unit) bool { return unit.Panorama.IsCompacted() })
	if limit := 2*validatorCount + unitCount/validatorCount + 1; len(expanded) > limit {
		t.Errorf("%d panoramas are expanded after all were read, expected at most %d", len(expanded), limit)
	}
}

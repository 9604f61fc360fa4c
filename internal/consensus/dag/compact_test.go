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
	const validatorCount, unitCount = 32, 400
	b, random := dagtest.NewBuilder(t, slices.Repeat([]chain.Weight{1}, validatorCount)...), rand.New(rand.NewPCG(1, 1))
	// Each unit cites all earlier ones, so its panorama is close to that of the unit before it.
	var cited units
	var expected [][]dag.Entry
	for position := range unitCount {
		unit := b.Add(draft{Creator: position % validatorCount, Round: chain.Round(position / validatorCount), Phase: witness, Cited: cited})
		cited, expected = append(cited, unit), append(expected, slices.Clone(unit.Panorama.GetEntries()))
	}
	compactedCount := 0
	for _, position := range random.Perm(unitCount) {
		panorama := cited[position].Panorama
		if panorama.IsCompacted() {
			compactedCount++
		}
		if actual := panorama.GetEntries(); !slices.Equal(actual, expected[position]) {
			t.Fatalf("unit %d has entries %v, expected %v", position, actual, expected[position])
		}
	}
	if compactedCount < unitCount/4 {
		t.Errorf("%d of %d panoramas were compacted, expected at least a quarter", compactedCount, unitCount)
	}
}

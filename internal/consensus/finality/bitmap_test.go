package finality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// The comparison with the naive detector has one word per bitmap. This test has up to 16.
func TestBitmapsMatchListsAcrossWords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := 1; count <= chain.MaxValidators; count++ {
		weights, entries, limits := make([]chain.Weight, count), make([]dag.Entry, count), make([]dag.Entry, count)
		weightRange := uint64(1) << random.IntN(38)
		var expected []chain.ValidatorIndex
		var expectedWeight chain.Weight
		for index := range count {
			weights[index] = 1000 + chain.Weight(random.Uint64N(weightRange))
			entries[index], limits[index] = dag.Entry(random.Uint32N(5))-1, dag.Entry(random.Uint32N(4))
			if entries[index] > limits[index] {
				expected, expectedWeight = append(expected, chain.ValidatorIndex(index)), expectedWeight+weights[index]
			}
		}
		builder := levelBuilder{weights: weights, senders: appendGreater(nil, entries, limits)}
		members, weight := slices.Collect(builder.senders.iterateValidators()),
			newWeightPlanes(weights).sumWeight(builder.senders)
		if !slices.Equal(members, expected) || weight != expectedWeight {
			t.Fatalf("%d validators: members %v have weight %d, expected %v and %d", count, members, weight, expected,
				expectedWeight)
		}
		claim := chain.Claim{Members: builder.encodeSenders()}
		for validator := range chain.ValidatorIndex(count) {
			if claim.HasMember(validator) != (entries[validator] > limits[validator]) {
				t.Fatalf("%d validators: the claim has a wrong bit for validator %d", count, validator)
			}
		}
	}
}

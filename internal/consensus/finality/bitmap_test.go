package finality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The comparison with the naive detector has one word per bitmap. This test has up to 16.
func TestBitmapsMatchListsAcrossWords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := 1; count <= chain.MaxValidators; count++ {
		weights, senders := make([]chain.Weight, count), newBitmap(count)
		weightRange := uint64(1) << random.IntN(38)
		var expected []chain.ValidatorIndex
		var expectedWeight chain.Weight
		for index := range count {
			weights[index] = 1000 + chain.Weight(random.Uint64N(weightRange))
			if random.IntN(2) == 0 {
				senders.addValidator(chain.ValidatorIndex(index))
				expected, expectedWeight = append(expected, chain.ValidatorIndex(index)), expectedWeight+weights[index]
			}
		}
		builder := levelBuilder{weights: weights, senders: senders}
		members, weight := slices.Collect(builder.senders.iterateValidators()),
			newWeightPlanes(weights).sumWeight(builder.senders)
		if !slices.Equal(members, expected) || weight != expectedWeight {
			t.Fatalf("%d validators: members %v have weight %d, expected %v and %d", count, members, weight, expected,
				expectedWeight)
		}
		claim := chain.Claim{Members: builder.encodeSenders()}
		for validator := range chain.ValidatorIndex(count) {
			if claim.HasMember(validator) != slices.Contains(expected, validator) {
				t.Fatalf("%d validators: the claim has a wrong bit for validator %d", count, validator)
			}
		}
	}
}

func TestCitedSlotsMatchCitedUnitsAcrossWords(t *testing.T) {
	network := newLaggingNetwork(t)
	index := newCitationIndex(network.graph)
	for round := range chain.Round(30) {
		network.addRound(round)
		index.updateSlots()
	}
	for _, proposal := range network.proposals[1:] {
		groups := index.getCitedSlots(proposal.Panorama)
		for slot := range proposal.Body.GetSlot() + 1 {
			expected := newBitmap(network.graph.Validators.Len())
			for validator := range chain.ValidatorIndex(network.graph.Validators.Len()) {
				if cited := network.graph.GetCited(proposal.Panorama, validator); cited != nil && cited.Body.GetSlot() >= slot {
					expected.addValidator(validator)
				}
			}
			if actual := groups.getCitedFrom(slot); !slices.Equal(actual, expected) {
				t.Fatalf("round %d, slot %d: the bitmap is %x, expected %x", proposal.Body.Round, slot, actual, expected)
			}
		}
	}
}

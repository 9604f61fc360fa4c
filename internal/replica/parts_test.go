package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestPartStoreKeepsTheNearestRoundsWithinItsLimit(t *testing.T) {
	var store partStore
	large := make([]byte, chain.MaxPayloadLimit)
	for round := range chain.Round(20) {
		store.addPart(newPart(1, 100+round, large), 10)
	}
	honest, fork := newPart(2, 10, large), newPart(2, 10, []byte("fork"))
	store.addPart(honest, 10)
	store.addPart(fork, 10)
	store.addPart(newPart(3, 9, large), 10)
	if len(store) != maxStoredPartBytes/len(large) || store.findSentPart(2, 10) != honest || store.findPart(fork.key) != nil ||
		store.findSentPart(3, 9) != nil {
		t.Fatalf("the store has %d parts, expected %d with the first of round 10 and none before it", len(store), maxStoredPartBytes/len(large))
	}
	if store.pruneParts(10 + retainedPartRounds + 1); store.findSentPart(2, 10) != nil || store.findSentPart(1, 100) == nil {
		t.Error("pruning kept the old part, or dropped a coming one")
	}
}

func TestLargestShareFollowsTheSpreadOfTheLoad(t *testing.T) {
	const blockLimit = 400 << 10
	var store partStore
	for round, sizes := range [][]int{{}, {1 << 10}, {200 << 10}, {50 << 10, 50 << 10, 50 << 10, 50 << 10}} {
		for sender, size := range sizes {
			store.addPart(newPart(chain.ValidatorIndex(sender), chain.Round(round), make([]byte, size)), 0)
		}
	}
	for round, expected := range []int{0, 0, blockLimit, blockLimit / 4} {
		if share := store.computeLargestShare(chain.Round(round), blockLimit); share != expected {
			t.Errorf("the share in round %d is %d bytes, expected %d", round, share, expected)
		}
	}
}

func TestOnlyTwoUnevenRoundsOfStreamingRaiseThePartLimit(t *testing.T) {
	r := newRelayFixture(t).Replica
	evenLimit, round := r.getPartLimit(), r.core.GetRound()
	addLonePart := func(round chain.Round) { r.payloads.parts.addPart(newPart(1, round, make([]byte, evenLimit)), 0) }
	r.streaming.isActive = true
	addLonePart(round)
	oneRoundLimit := r.getPartLimit()
	addLonePart(round - 1)
	twoRoundLimit := r.getPartLimit()
	if r.streaming.isActive = false; oneRoundLimit != evenLimit || twoRoundLimit <= evenLimit || r.getPartLimit() != evenLimit {
		t.Errorf("the limit is %d bytes after one round, %d after two and %d without streaming, expected only the second above %d",
			oneRoundLimit, twoRoundLimit, r.getPartLimit(), evenLimit)
	}
}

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

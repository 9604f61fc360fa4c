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

func TestPartLimitFollowsTheSpreadOfTheLoad(t *testing.T) {
	const blockLimit = 400 << 10
	for senderCount, expected := range map[int]int{0: blockLimit / 4, 1: blockLimit, 4: blockLimit / 4} {
		var store partStore
		for index := range 4 * senderCount {
			store.addPart(newPart(chain.ValidatorIndex(index/4), chain.Round(index%4), make([]byte, blockLimit/2)), 0)
		}
		if senderCount != 1 {
			store.addPart(&part{sender: 9, encoded: make([]byte, 2*blockLimit)}, 0)
		}
		if limit := store.divideLimit(blockLimit, 4); limit != expected {
			t.Errorf("the limit with %d parts a round is %d bytes, expected %d", senderCount, limit, expected)
		}
	}
}

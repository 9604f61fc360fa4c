package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

// A saturated validator responds only between the steps of its loop, and pushes less than the chain's rate to one of 300 peers.
func TestFollowerKeepsUpWithLargeBlocksFromSaturatedValidators(t *testing.T) {
	const blockCount, blockSize, blockTime, maxResponseDelay = 90, 600 << 10, 200 * time.Millisecond, 600 * time.Millisecond
	blocks := blockstoretest.NewChain(t, 300, blockCount, blockSize)
	for seed := range uint64(2) {
		source := openNode(t, blockstoretest.Node{Chain: blocks}, 0)
		live := &liveChain{newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 0), source, seed), source, blockTime}
		live.startClient(seed, true, nil)
		random := rand.New(rand.NewPCG(seed, 1))
		for peer := range live.behaviors {
			live.behaviors[peer] = func(request, *response) time.Duration { return time.Duration(random.Int64N(int64(maxResponseDelay))) }
		}
		lag := live.runToHeight(blockCount)
		if lag > maxCurrentLag {
			t.Errorf("seed %d: the lag reaches %s, expected at most %s", seed, lag, maxCurrentLag)
		}
	}
}

package mempool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestRefusalLeavesNoTransferOfItsRequestWaiting(t *testing.T) {
	for name, change := range map[string]func([]transfer.Transfer){
		"ascending":  func([]transfer.Transfer) {},
		"descending": slices.Reverse[[]transfer.Transfer],
		"forgery":    func(transfers []transfer.Transfer) { transfers[300] = pooltest.Forge(transfers[300]) },
		"shuffled": func(transfers []transfer.Transfer) {
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(transfers), func(i, j int) {
				transfers[i], transfers[j] = transfers[j], transfers[i]
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
			const requestCount, half = 4, api.MaxSubmitCount / 2
			queuedCount := 0
			for request := range requestCount {
				transfers := append(pooltest.NewSequence(2*request, 0, half), pooltest.NewSequence(2*request+1, 0, half)...)
				change(transfers)
				for index, decision := range c.submitTransfers(0, uint64(request), transfers...) {
					if decision.ID != pooltest.GetID(transfers[index]) {
						t.Fatalf("decision %d has the id of another transfer", index)
					}
					queuedCount += countQueued([]Decision{decision})
				}
			}
			c.runRounds(ParkRounds / 2)
			c.checkEmpty()
			if len(c.ordered) != queuedCount || queuedCount == 0 || queuedCount == requestCount*api.MaxSubmitCount {
				t.Errorf("%d of %d queued transfers were ordered, expected all, and some refusals", len(c.ordered), queuedCount)
			}
		})
	}
}

func TestTransfersBehindTheRefusalOfAnotherRequestExpireEarly(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 10_000)
	c.submitQueued(0, transfers[9900:]...)
	decisions := c.submitTransfers(0, 1, transfers[:9900]...)
	checkRefused(t, decisions[len(decisions)-1], api.ReasonOverloaded)
	c.runRounds(ParkRounds / 2)
	c.checkEmpty()
	if expiredCount := c.pools[0].GetStats().ExpiredTotal; expiredCount != 100 {
		t.Errorf("%d transfers expired, expected 100", expiredCount)
	}
}

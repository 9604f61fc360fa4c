package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

// A sender of 1,000 transfers/s has 2,000 in flight while rounds are long.
func TestNodeWithoutRecentShareAdmitsTheFreeSpaceOfABlock(t *testing.T) {
	network := pooltest.NewNetwork(t, 300)
	for fillPercent, expected := range map[int]bool{65: true, 95: false} {
		limits := newCongestion(network)
		for range historyBlocks {
			limits.recordBlock(int(network.Parameters.MaxPayloadBytes)*fillPercent/100, 0)
		}
		limits.updateLimits(nil)
		if capacity := limits.getCapacity(); (capacity >= 2000) != expected {
			t.Errorf("blocks are %d%% full and the capacity is %d", fillPercent, capacity)
		}
	}
}

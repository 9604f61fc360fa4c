package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

func TestHeldTransfersWaitForTheEndOfTheirTurn(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	pool := c.pools[1]
	c.submitQueued(1, pooltest.NewFirstTransfers(0, 3)...)
	c.forwardBatch(0, 1, pool.CollectForward(nil))
	pool.HoldForwarded(7)
	c.submitQueued(1, pooltest.NewFirstTransfers(3, 2)...)
	pool.ReleaseTurns(6)
	payload, _ := c.buildPayload(1)
	if batchCount := countBatchTransfers(t, pool.CollectForward(nil)); batchCount != 2 || len(payload.GetEntries()) != 2 {
		t.Errorf("the batch has %d transfers and the payload %d, expected the 2 that are not held", batchCount, len(payload.GetEntries()))
	}
	pool.HoldForwarded(8)
	pool.ReleaseTurns(7)
	if batchCount := countBatchTransfers(t, pool.CollectForward(nil)); batchCount != 3 {
		t.Errorf("the batch has %d transfers, expected the 3 of the released turn", batchCount)
	}
}

func TestPoolHasSpaceForTheTransfersThatItStreams(t *testing.T) {
	pool := newCluster(t, pooltest.NewNetwork(t, 4), 10).pools[0]
	pool.CollectForward(nil)
	capacity := pool.GetStats().Capacity
	pool.HoldForwarded(7)
	pool.CollectForward(nil)
	streamingCapacity := pool.GetStats().Capacity
	pool.ReleaseTurns(7)
	if pool.CollectForward(nil); streamingCapacity <= capacity || pool.GetStats().Capacity != capacity {
		t.Errorf("the capacity is %d before, %d during and %d after a hold, expected more only during it", capacity, streamingCapacity, pool.GetStats().Capacity)
	}
}

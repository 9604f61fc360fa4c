package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

func TestForgedObserverBatchIsRejectedAfterFewChecks(t *testing.T) {
	var copies, forgeries []transfer.Transfer
	for _, valid := range pooltest.NewSequence(1, 0, 16) {
		copies = append(append(copies, valid), slices.Repeat([]transfer.Transfer{pooltest.Forge(valid)}, admissionChunkSize-1)...)
	}
	for sender := range 16 {
		for _, valid := range pooltest.NewSequence(sender, 0, admissionChunkSize) {
			forgeries = append(forgeries, pooltest.Forge(valid))
		}
	}
	for name, transfers := range map[string][]transfer.Transfer{"forged copies": copies, "forgeries": forgeries} {
		c := newCluster(t, pooltest.NewNetwork(t, 4), 20)
		err := c.pools[0].HandleForward(4, encodeTransfers(transfers...))
		if count := c.verifier.CheckCount.Load(); !errors.Is(err, chain.ErrInvalid) || count > 6*admissionChunkSize {
			t.Errorf("%s: error %v after %d checks, expected %v after at most %d", name, err, count, chain.ErrInvalid, 6*admissionChunkSize)
		}
	}
}

func TestObserverForwardsOverdraftsLast(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 3)
	overdraft, covered := pooltest.NewTransfer(1, 0, pooltest.InitialBalance, 0), pooltest.NewTransfer(1, 0, 1, 0)
	c.submitQueued(0, overdraft, covered)
	expected := []chain.Hash{pooltest.GetID(covered), pooltest.GetID(overdraft)}
	if _, ids := c.pools[0].CollectSelected(1<<20, func(chain.Hash) bool { return true }); !slices.Equal(ids, expected) {
		t.Errorf("the batch has %v, expected %v", ids, expected)
	}
}

func TestRefusedTransfersOfAnObserverCostNoSignatureCheck(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 3)
	c.submitQueued(0, newEqualTransfers(1, pooltest.InitialBalance, 0, MaxOverdraftCount)...)
	c.verifier.CheckCount.Store(0)
	c.forwardBatch(0, 4, encodeTransfers(newEqualTransfers(1, pooltest.InitialBalance, 0, 100)...))
	if count := c.verifier.CheckCount.Load(); count != 0 || c.pools[0].GetStats().QueuedCount != MaxOverdraftCount {
		t.Errorf("%d signatures were checked and the stats are %+v, expected no check and no new entry", count, c.pools[0].GetStats())
	}
}

package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

func TestOverdraftThatFillsAGapRefusesNoFundedTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewTransfer(1, 0, 1, 1))
	c.submitQueued(0, pooltest.NewTransfer(1, 0, pooltest.InitialBalance+1, 0))
	c.submitQueued(0, pooltest.NewSequence(1, 2, 100)...)
}

func TestOrderedOverdraftParksNoLaterTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	overdraft := pooltest.NewTransfer(1, 0, pooltest.InitialBalance+1, 0)
	c.submitQueued(0, overdraft, pooltest.NewTransfer(1, 0, 1, 1))
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, overdraft))
	c.submitQueued(0, pooltest.NewSequence(1, 2, 100)...)
	if stats := c.pools[0].GetStats(); stats.ReadyCount < 100 {
		t.Errorf("the stats are %+v, expected at least 100 ready transfers", stats)
	}
}

func TestReplacedNonceLeavesTheFundedTransfersReady(t *testing.T) {
	const fundedCount = 100
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 1000)
	c.submitQueued(0, transfers...)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(1, 2, pooltest.InitialBalance-fundedCount*transfers[1].Amount, 0)))
	if stats := c.pools[0].GetStats(); stats.ReadyCount != fundedCount {
		t.Errorf("the stats are %+v, expected %d ready transfers", stats, fundedCount)
	}
}

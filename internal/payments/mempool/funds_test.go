package mempool

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func hasFailed(ordered ledger.OrderedTransfer) bool { return ordered.Outcome != transfer.Applied }

func TestUnfundedTransfersTakeNoPoolOrBlockSpace(t *testing.T) {
	for fee, unfunded := range [][]transfer.Transfer{newEqualTransfers(2, pooltest.InitialBalance+1, 0, 100), pooltest.NewSequence(1, 0, 100)} {
		network := pooltest.NewNetwork(t, 4)
		network.Parameters.TransferFee = uint64(fee)
		c := newCluster(t, network, 10)
		c.spendBalance(1, 0)
		for _, decision := range c.submitTransfers(0, 1, unfunded...) {
			checkRefused(t, decision, api.ReasonInsufficientFunds)
		}
		c.forwardBatch(0, 1, encodeTransfers(unfunded...))
		if payload, _ := c.buildPayload(0); len(payload.GetEntries()) != 0 {
			t.Errorf("with the fee %d, the block has %d unfunded transfers", fee, len(payload.GetEntries()))
		}
	}
}

func TestReservationCountsQueuedAmountsAndFees(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	// Three are covered, because the fees leave too little for the fourth.
	transfers := newEqualTransfers(1, pooltest.InitialBalance/4, 0, 3+2*MaxOverdraftCount)
	for _, expected := range []int{3 + MaxOverdraftCount, MaxOverdraftCount} {
		if count := countQueued(c.submitTransfers(0, 1, transfers...)); count != expected {
			t.Fatalf("%d transfers were queued, expected %d", count, expected)
		}
		c.runRounds(pipelineDepth + 1)
	}
	c.checkEmpty()
}

func TestCopiesInOneSubmissionAreCountedOnce(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, slices.Repeat(newEqualTransfers(1, pooltest.InitialBalance/25-pooltest.Fee, 0, 25), 2)...)
}

func TestOverdraftsDelayNoCoveredTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 1000)
	// The first of these is covered.
	for index := 0; index < len(transfers); index += 100 {
		transfers[index] = pooltest.NewTransfer(1, 0, pooltest.InitialBalance*3/5, uint64(index))
	}
	c.submitQueued(0, transfers...)
	c.runRounds(pipelineDepth + 1)
	c.checkEmpty()
	if failedIndex := slices.IndexFunc(c.ordered, hasFailed); len(c.ordered) != 1000 || failedIndex != 991 {
		t.Errorf("%d transfers were ordered and the first failure is at %d, expected 1000 and 991", len(c.ordered), failedIndex)
	}
}

func TestOverdraftsOfManySendersLeaveThePoolToOthers(t *testing.T) {
	const senderCount = 100
	c := newCluster(t, pooltest.NewNetwork(t, 4), senderCount+1)
	for sender := range senderCount {
		c.submitTransfers(0, uint64(sender), newEqualTransfers(sender, pooltest.InitialBalance, 0, 100)...)
	}
	if count := c.pools[0].GetStats().QueuedCount; count != maxPoolOverdraftCount {
		t.Errorf("the pool holds %d overdrafts, expected %d", count, maxPoolOverdraftCount)
	}
	c.submitQueued(0, pooltest.NewSequence(senderCount, 0, c.pools[0].GetStats().Capacity*shareFactor/(shareFactor+1))...)
}

func TestLeaderReservesTheFundsOfTransfersFromOtherNodes(t *testing.T) {
	for name, roundCount := range map[string]int{"same block": 0, "unexecuted block": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, pooltest.NewNetwork(t, 30), 10)
			for node := range c.pools {
				c.submitQueued(node, newEqualTransfers(1, pooltest.InitialBalance/100-pooltest.Fee, uint64(node*100), 100)...)
				c.runRounds(roundCount)
				roundCount = 0
			}
			c.runRounds(BatchLifetimeBlocks)
			if c.checkEmpty(); len(c.ordered) != 100 || c.droppedCount != 0 {
				t.Errorf("%d transfers were ordered and %d dropped, expected 100 and 0", len(c.ordered), c.droppedCount)
			}
		})
	}
}

// An incoming payment lets an overdraft apply, which leaves the sender's other transfers without their fee.
func TestAppliedOverdraftMakesFewEntriesFree(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewTransfer(2, 1, 10, 0))
	c.submitQueued(0, newEqualTransfers(1, pooltest.InitialBalance+10-pooltest.Fee, 0, MaxOverdraftCount)...)
	c.runRounds(1)
	c.submitQueued(1, pooltest.NewSequence(1, 0, 2000)...)
	c.runRounds(BatchLifetimeBlocks + pipelineDepth)
	if c.checkEmpty(); len(c.ordered) != 2 || c.droppedCount != MaxOverdraftCount-1 {
		t.Errorf("%d transfers were ordered and %d dropped, expected 2 and %d", len(c.ordered), c.droppedCount, MaxOverdraftCount-1)
	}
}

func TestSpentFundsRemoveOnlyTheUncoveredTransfers(t *testing.T) {
	const coveredCount, amount = 100, 1000
	c, transfers := newCluster(t, pooltest.NewNetwork(t, 4), 10), newEqualTransfers(1, amount, 0, 900)
	c.submitQueued(0, transfers...)
	c.spendBalance(1, coveredCount*(amount+pooltest.Fee)+amount/2)
	for index, queued := range transfers {
		if removal, isRemoved := c.removals[0][pooltest.GetID(queued)]; isRemoved != (index >= coveredCount+MaxOverdraftCount) || isRemoved && removal.Cause != CauseUnfunded {
			t.Fatalf("transfer %d: removed %t with cause %d", index, isRemoved, removal.Cause)
		}
	}
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(2, 1, pooltest.InitialBalance-pooltest.Fee, 0)))
	if count := c.pools[0].overdraftCount; count != 0 {
		t.Errorf("%d transfers are overdrafts after an incoming payment, expected 0", count)
	}
	c.submitQueued(0, transfers...)
	c.runRounds(pipelineDepth + 1)
	if c.checkEmpty(); len(c.ordered) != 2+len(transfers) || slices.ContainsFunc(c.ordered, hasFailed) {
		t.Errorf("%d transfers were ordered, expected %d that all applied", len(c.ordered), 2+len(transfers))
	}
}

func TestSendersThatMoveTheirFundsDoNotLimitAnother(t *testing.T) {
	const senderCount, maxRoundCount = 100, 6
	c := newCluster(t, pooltest.NewNetwork(t, 4), senderCount+2)
	for sender := 1; sender <= senderCount; sender++ {
		c.submitQueued(0, pooltest.NewSequence(sender, 0, 1000)...)
		c.spendBalance(sender, 0)
	}
	c.submitQueued(0, pooltest.NewSequence(senderCount+1, 0, 4000)...)
	c.runRounds(maxRoundCount)
	if c.checkEmpty(); len(c.ordered) != senderCount+4000 || c.pools[0].GetStats().UnfundedTotal != senderCount*1000 {
		t.Errorf("%d transfers were ordered and the stats are %+v", len(c.ordered), c.pools[0].GetStats())
	}
}

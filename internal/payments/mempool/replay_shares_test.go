package mempool

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Accounts from firstFloodSender on flood. Each of the earlier ones from 1 on sends one transfer.
const floodedCapacity, firstFloodSender = 8000, 201

func newFloodedCluster(t *testing.T, floodSenderCount int) *cluster {
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.ReplayCapacity = floodedCapacity
	return newCluster(t, network, firstFloodSender+floodSenderCount)
}

// runFlood offers four times the capacity to all pools.
func (c *cluster) runFlood(floodSenderCount int) {
	const roundCount, batchSize = 32, floodedCapacity / 8
	for round := range roundCount {
		flood := make([]transfer.Transfer, batchSize)
		for index := range flood {
			number := round*batchSize + index
			flood[index] = pooltest.NewTransfer(firstFloodSender+number%floodSenderCount, 0, 1, uint64(number))
		}
		c.submitTransfers(round%len(c.pools), 2, flood...)
		c.runRounds(1)
	}
	if len(c.ordered) < floodedCapacity*3/4 {
		c.tb.Fatalf("%d transfers of the flood were ordered, expected at least %d", len(c.ordered), floodedCapacity*3/4)
	}
}

// serveOtherSenders returns an error unless one transfer of each other sender is ordered before any id expires.
func (c *cluster) serveOtherSenders() error {
	others, orderedCount := pooltest.NewFirstTransfers(1, firstFloodSender-1), 0
	c.submitTransfers(0, 1, others...)
	c.runRounds(pipelineDepth + 2)
	for _, other := range others {
		if removal, exists := c.removals[0][pooltest.GetID(other)]; exists && removal.Cause == CauseExecuted {
			orderedCount++
		}
	}
	if orderedCount != len(others) {
		return fmt.Errorf("%d transfers of other senders were ordered, expected %d", orderedCount, len(others))
	}
	return nil
}

func TestFloodLeavesTheReplaySetToOtherSenders(t *testing.T) {
	for _, floodSenderCount := range []int{1, 10, 200} {
		t.Run(strconv.Itoa(floodSenderCount), func(t *testing.T) {
			c := newFloodedCluster(t, floodSenderCount)
			c.runFlood(floodSenderCount)
			t.Logf("the flood leaves space for %d ids", c.ledger.GetReplayState().FreeCount)
			testutil.RequireNoError(t, c.serveOtherSenders())
			if c.droppedCount != 0 {
				t.Errorf("%d transfers were dropped, expected 0", c.droppedCount)
			}
		})
	}
}

func TestLeaderLimitsASenderThatAForwarderDoesNot(t *testing.T) {
	c := newFloodedCluster(t, 1)
	for round := range 16 {
		c.forwardBatch(0, 1, encodeTransfers(pooltest.NewSequence(firstFloodSender, uint64(round)*1000, 1000)...))
		payload, _ := c.buildPayload(0)
		c.appendBlock(payload)
	}
	if len(c.ordered) < floodedCapacity*3/4 {
		t.Fatalf("%d forwarded transfers were ordered, expected at least %d", len(c.ordered), floodedCapacity*3/4)
	}
	testutil.RequireNoError(t, c.serveOtherSenders())
}

func TestLimitedSenderIsServedAfterItsIDsExpire(t *testing.T) {
	c := newFloodedCluster(t, 1)
	c.runFlood(1)
	next := pooltest.NewTransfer(firstFloodSender, 0, 1, 1<<40)
	checkRefused(t, c.submitTransfers(0, 3, next)[0], api.ReasonOverloaded)
	for node, pool := range c.pools {
		if pool.CollectForward(nil) != nil {
			t.Errorf("pool %d forwards a batch, expected none for a limited sender", node)
		}
	}
	c.blockTime += 120_000
	c.runRounds(1)
	c.submitQueued(0, setExpiry(next, pooltest.Expiry+120))
	c.runRounds(pipelineDepth + 1)
	if c.checkEmpty(); c.ordered[len(c.ordered)-1].PaymentID != next.PaymentID {
		t.Error("the sender's next transfer was not ordered")
	}
	for _, period := range c.pools[0].shares.periods {
		if len(period.countBySender) != 0 {
			t.Errorf("period %d has %d senders, expected 0", period.index, len(period.countBySender))
		}
	}
}

func TestKnownIssueHostileLeadersFillTheReplaySet(t *testing.T) {
	c := newFloodedCluster(t, 1)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewSequence(firstFloodSender, 0, floodedCapacity)...))
	testutil.ExpectFailure(t, "execution does not limit a sender's ids", c.serveOtherSenders)
}

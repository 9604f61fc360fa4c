package mempool

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// After fillIntoReserve, 1,500 of 2,000 reserved ids are free. A pool takes ceil(2000^0.75) transfers of a new sender,
// and leaders order the least n with n >= 2000^((1500-n)/2000).
const reserveFillCount, expectedAdmittedCount, expectedOrderedCount = 6500, 300, 162

func (c *cluster) fillIntoReserve() {
	c.executeBlock(pooltest.BuildPayload(c.tb, c.ledger, pooltest.NewSequence(firstFloodSender, 0, reserveFillCount)...))
}

// newDeferringCluster returns a cluster whose first pool holds more deferred entries of one sender than the capacity of an idle pool.
func newDeferringCluster(t *testing.T) *cluster {
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.ReplayCapacity, network.Parameters.MaxPayloadBytes = floodedCapacity, 16384
	c := newCluster(t, network, 2*firstFloodSender)
	for round := range uint64(80) {
		c.submitTransfers(0, 2, pooltest.NewSequence(firstFloodSender, 1000*round, 1000)...)
		c.blockTime += 25
		c.runRounds(1)
	}
	if pool := c.pools[0]; len(pool.queue) <= pool.congestion.capacity {
		t.Fatalf("the pool has %d entries, expected more than its capacity of %d", len(pool.queue), pool.congestion.capacity)
	}
	return c
}

func TestDeferredEntriesLeaveThePoolToOtherSenders(t *testing.T) {
	c := newDeferringCluster(t)
	if err := c.serveOtherSenders(); err != nil {
		t.Error(err)
	}
	// The set is then just outside the reserve, so the sender is permitted, but only for a few of its entries.
	pool := c.pools[0]
	pool.shares.freeCount = pool.shares.reserveCount + 10
	if count := pool.shares.countDeferredEntries(pool.queue); count != len(pool.queue)-11 {
		t.Errorf("%d of %d entries are deferred, expected all but 11", count, len(pool.queue))
	}
	c.blockTime += 120_000
	c.runRounds(1)
	if c.checkEmpty(); pool.getCapacity() != pool.congestion.capacity {
		t.Errorf("the capacity of the empty pool is %d, expected %d", pool.getCapacity(), pool.congestion.capacity)
	}
}

func TestDeferredEntriesStayWithinThePeakCapacity(t *testing.T) {
	c := newDeferringCluster(t)
	pool := c.pools[0]
	for sender := 1; sender < 60; sender++ {
		c.submitTransfers(0, uint64(10+sender), pooltest.NewSequence(sender, 0, 1000)...)
		if c.runRounds(1); len(pool.queue) > pool.congestion.peakCapacity {
			t.Fatalf("the pool has %d entries, expected at most %d", len(pool.queue), pool.congestion.peakCapacity)
		}
	}
}

func TestAdmissionCountsQueuedEntriesInTheReserve(t *testing.T) {
	for name, isRestored := range map[string]bool{"executed": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			c := newFloodedCluster(t, 1)
			pool := c.pools[0]
			if isRestored {
				c.pools = nil
			}
			if c.fillIntoReserve(); isRestored {
				pool.RemoveRestored(new(c.ledger.GetLastCommit()))
			}
			if count := countQueued(pool.Admit(Submission{Transfers: pooltest.NewSequence(1, 0, 1000)})); count != expectedAdmittedCount {
				t.Errorf("%d transfers were queued, expected %d", count, expectedAdmittedCount)
			}
		})
	}
}

func TestReserveCountsTheIDsOfBothExpiryPeriods(t *testing.T) {
	for periodOffset := range uint64(2) {
		c := newFloodedCluster(t, 1)
		windowSeconds := c.network.Parameters.GetExpiryWindowSeconds()
		c.blockTime += chain.Timestamp(1000 * periodOffset * windowSeconds)
		flood := pooltest.NewSequence(firstFloodSender, 0, reserveFillCount+1)
		for index := range flood {
			flood[index] = setExpiry(flood[index], pooltest.Expiry+periodOffset*windowSeconds)
		}
		c.executeBlock(pooltest.BuildPayload(t, c.ledger, flood[1:]...))
		checkRefused(t, c.submitTransfers(0, 1, flood[0])[0], api.ReasonOverloaded)
	}
}

func checkEntryCount(t *testing.T, payload *ledger.Payload, expected int) {
	t.Helper()
	if count := len(payload.GetEntries()); count != expected {
		t.Errorf("the payload has %d entries, expected %d", count, expected)
	}
}

func TestLeaderCountsUnexecutedEntriesInTheReserve(t *testing.T) {
	c := newFloodedCluster(t, 1)
	c.fillIntoReserve()
	for round, expected := range []int{expectedOrderedCount, 0} {
		c.forwardBatch(0, 1, encodeTransfers(pooltest.NewSequence(1, uint64(round)*1000, 1000)...))
		payload, _ := c.buildPayload(0)
		checkEntryCount(t, payload, expected)
		c.appendBlock(payload)
	}
}

// The first pass adds 100 transfers of sender 1. A later pass selects more beside a forgery, and repeats its selection.
func TestForgeryDoesNotChangeASendersPartOfTheReserve(t *testing.T) {
	c := newFloodedCluster(t, 1)
	c.fillIntoReserve()
	skipped := pooltest.NewSequence(firstFloodSender, reserveFillCount, 320)
	c.forwardBatch(0, 1, encodeTransfers(slices.Concat(pooltest.NewSequence(1, 0, 100), skipped[210:], pooltest.NewSequence(1, 100, 100))...))
	c.forwardBatch(0, 2, encodeTransfers(append(skipped[:210], pooltest.Forge(pooltest.NewTransfer(2, 0, 1, 0)))...))
	payload, invalid := c.pools[0].BuildPayload(nil, 400*typicalEntryBytes)
	count := 0
	for _, added := range payload.(*ledger.Payload).GetEntries() {
		if added.Sender == pooltest.GetAddress(1) {
			count++
		}
	}
	if len(invalid) != 1 || count != expectedOrderedCount {
		t.Errorf("the invalid forwarders are %v and sender 1 has %d entries, expected one forwarder and %d", invalid, count, expectedOrderedCount)
	}
}

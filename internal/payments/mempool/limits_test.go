package mempool

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCopiesInOneSubmissionAreCountedOnce(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	var transfers []transfer.Transfer
	for nonce := range uint64(25) {
		transfers = append(transfers, pooltest.NewTransfer(1, 2, pooltest.InitialBalance/25, nonce))
	}
	c.submitQueued(0, slices.Repeat(transfers, 2)...)
}

func TestResumedSendersStayWithinTheCapacity(t *testing.T) {
	const senderCount = 12
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.MaxPayloadBytes = 100 * typicalEntryBytes
	c := newCluster(t, network, senderCount)
	for sender := range senderCount {
		c.submitQueued(0, pooltest.NewTransfer(sender, 0, 1, 100))
	}
	c.runRounds(2 * ParkRounds)
	if count := c.pools[0].GetStats().ParkedCount; count != senderCount {
		t.Fatalf("%d transfers are parked, expected %d", count, senderCount)
	}
	for sender := range senderCount {
		c.submitTransfers(0, 1, pooltest.NewSequence(sender, 101, minCapacity)...)
		c.submitQueued(0, pooltest.NewTransfer(sender, 0, 1, 0))
	}
	if stats := c.pools[0].GetStats(); stats.EarlyCount+stats.ParkedCount > 2*minCapacity {
		t.Errorf("the pool exceeds the capacity of %d per class: %+v", minCapacity, stats)
	}
}

func TestRefusedForgeryExpiresNoTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	const missingNonce = MaxUncoveredCount // The limit exempts lower nonces.
	c.submitQueued(0, pooltest.NewSequence(1, 0, missingNonce)...)
	for nonce := range uint64(MaxUncoveredCount) {
		c.submitQueued(0, pooltest.NewTransfer(1, 0, 0, missingNonce+1+nonce))
	}
	checkRefused(t, c.submitTransfers(0, 2, pooltest.Forge(pooltest.NewTransfer(1, 0, 0, missingNonce)))[0], api.ReasonUncoveredLimit)
	c.runRounds(3 * ParkRounds)
	c.submitQueued(0, pooltest.NewTransfer(1, 0, 1, missingNonce))
	c.runRounds(2 * pipelineDepth)
	if expected := missingNonce + 1 + MaxUncoveredCount; len(c.ordered) != expected {
		t.Errorf("%d transfers were ordered, expected %d", len(c.ordered), expected)
	}
}

func TestUncoveredTransferCountsAsSpent(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewTransfer(1, 0, 1, 10_000))
	c.submitQueued(0, pooltest.NewTransfer(1, 0, pooltest.InitialBalance, 0))
	if count := countQueued(c.submitTransfers(0, 1, pooltest.NewSequence(1, 1, 1000)...)); count > MaxUncoveredCount {
		t.Errorf("%d transfers without funds were queued, expected at most %d", count, MaxUncoveredCount)
	}
}

func TestLeaderLimitsTransfersThatOtherNodesUncovered(t *testing.T) {
	for name, roundCount := range map[string]int{"same block": 0, "unexecuted block": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
			c.submitQueued(0, pooltest.NewTransfer(1, 1, 1, 0), pooltest.NewTransfer(1, 0, pooltest.InitialBalance, 1))
			c.runRounds(roundCount)
			c.submitQueued(1, pooltest.NewSequence(1, 2, 200)...)
			if count := len(c.proposeHonestly().GetEntries()); count == 0 || count > 2+MaxUncoveredCount {
				t.Errorf("the block has %d transfers, expected 1 to %d", count, 2+MaxUncoveredCount)
			}
		})
	}
}

func TestReconnectingFloodLeavesBudgetForAnotherAddress(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now := time.Unix(0, 0)
	budget := NewBudget(func() time.Time { return now })
	refusedCount := 0
	for step := range uint64(10_000) {
		if !budget.Run(api.BuildConnectionID(1, 2*step), 10, func() { now = now.Add(10 * time.Millisecond) }) {
			now, refusedCount = now.Add(time.Millisecond), refusedCount+1
		}
		if !budget.Run(api.BuildConnectionID(2, 1), 1, func() {}) {
			t.Fatalf("the other address was refused at step %d", step)
		}
	}
	if refusedCount == 0 {
		t.Error("the flood never reached its limit")
	}
}

func TestOverdraftRefusesNoFundedTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 1000)
	transfers[0] = pooltest.NewTransfer(1, 0, pooltest.InitialBalance+1, 0)
	c.submitQueued(0, transfers...)
	if stats := c.pools[0].GetStats(); stats.ReadyCount != 1 {
		t.Errorf("the transfers behind the overdraft use the ready capacity: %+v", stats)
	}
	c.runRounds(3 * pipelineDepth)
	c.checkEmpty()
	if len(c.ordered) != len(transfers) {
		t.Errorf("%d transfers were ordered, expected %d", len(c.ordered), len(transfers))
	}
}

func TestTransferBeyondTheRemainingBalanceRefusesNoFundedOne(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 1000)
	for nonce := range uint64(2) {
		transfers[nonce] = pooltest.NewTransfer(1, 0, pooltest.InitialBalance*3/5, nonce)
	}
	c.submitQueued(0, transfers...)
}

func TestReplacedNonceFreesTheReadyCapacity(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewSequence(1, 0, 1000)...)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(1, 2, pooltest.InitialBalance, 0)))
	if stats := c.pools[0].GetStats(); stats.ReadyCount != 0 || stats.ParkedCount != 999 {
		t.Errorf("the stats are %+v, expected 0 ready and 999 parked transfers", stats)
	}
	c.runRounds(1000 / MaxUncoveredCount * (pipelineDepth + 1))
	c.checkEmpty()
	if account, err := c.ledger.GetAccount(pooltest.NewTransfer(1, 0, 1, 0).Sender); account.Nonce != 1000 {
		t.Errorf("the next nonce is %d with error %v, expected 1000", account.Nonce, err)
	}
}

func TestIDsAreAnnouncedBeforeTheirInsertion(t *testing.T) {
	pool, announcedCount := newCluster(t, pooltest.NewNetwork(t, 4), 10).pools[0], 0
	transfers := append(pooltest.NewSequence(1, 0, 1000), pooltest.NewTransfer(1, 2, 7, 0))
	pool.Admit(Submission{Transfers: transfers, BeforeInsertion: func(ids []chain.Hash) {
		for _, id := range ids {
			if isQueued, _ := pool.Contains(id); !isQueued {
				announcedCount++
			}
		}
	}})
	if announcedCount != 1000 {
		t.Errorf("%d ids were announced before their insertion, expected 1000", announcedCount)
	}
}

// fillUnfundedCapacity returns a cluster in which the senders from 1 to senderCount have queued transfers at node 0 and moved their funds.
func fillUnfundedCapacity(t *testing.T, senderCount int) *cluster {
	c := newCluster(t, pooltest.NewNetwork(t, 4), senderCount+2)
	capacity := unfundedCapacityBlocks * c.pools[0].congestion.getCapacity(classParked)
	for sender := 1; sender <= senderCount; sender++ {
		c.submitTransfers(0, uint64(sender), pooltest.NewSequence(sender, 0, 1000)...)
		c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(sender, 0, pooltest.InitialBalance, 0)))
	}
	if count := c.pools[0].quotas[classUnfunded].count; count < capacity*9/10 || count > capacity {
		t.Fatalf("%d transfers are unfunded, expected nearly %d", count, capacity)
	}
	return c
}

func TestKnownIssueFullUnfundedCapacityLimitsOtherSenders(t *testing.T) {
	const senderCount, fundedCount = 100, 1000
	c := fillUnfundedCapacity(t, senderCount)
	queuedCount := countQueued(c.submitTransfers(0, senderCount+1, pooltest.NewSequence(senderCount+1, 0, fundedCount)...))
	testutil.ExpectFailure(t, "each transfer beyond a sender's first 16 needs space in the unfunded capacity", func() error {
		if queuedCount != fundedCount {
			return fmt.Errorf("node 0 queued %d funded transfers, expected %d", queuedCount, fundedCount)
		}
		return nil
	})
}

func TestUnfundedTransfersNeverKeepTheReadyCapacity(t *testing.T) {
	const senderCount = 100
	c := fillUnfundedCapacity(t, senderCount)
	for _, queue := range c.pools[0].queues {
		if count := queue.countByClass[classReady]; count > MaxUncoveredCount {
			t.Fatalf("%d ready transfers of a sender have no funds, expected at most %d", count, MaxUncoveredCount)
		}
	}
	funded := pooltest.NewSequence(senderCount+1, 0, MaxUncoveredCount)
	c.submitQueued(0, funded...)
	c.runRounds(pipelineDepth + 1)
	if _, isRemoved := c.removals[0][pooltest.GetID(funded[MaxUncoveredCount-1])]; !isRemoved {
		t.Errorf("the next block lacks the %d transfers of another sender", MaxUncoveredCount)
	}
}

func TestUnfundedBacklogDoesNotDelayAnotherSender(t *testing.T) {
	const senderCount, maxRoundCount = 8, 6
	for _, isReplaced := range []bool{true, false} {
		c := newCluster(t, pooltest.NewNetwork(t, 4), senderCount+2)
		for sender := 1; sender <= senderCount; sender++ {
			spending := pooltest.NewTransfer(sender, 0, pooltest.InitialBalance, 0)
			if isReplaced {
				c.submitQueued(0, pooltest.NewSequence(sender, 0, 500)...)
			} else {
				c.submitQueued(0, pooltest.NewSequence(sender, 1, 499)...)
				c.submitQueued(0, spending)
			}
			c.executeBlock(pooltest.BuildPayload(t, c.ledger, spending))
		}
		if stats := c.pools[0].GetStats(); stats.ParkedCount != senderCount*499 {
			t.Errorf("isReplaced %t: the stats are %+v, expected %d parked transfers", isReplaced, stats, senderCount*499)
		}
		funded := pooltest.NewSequence(senderCount+1, 0, 4000)
		c.submitQueued(0, funded...)
		c.runRounds(maxRoundCount)
		if _, isRemoved := c.removals[0][pooltest.GetID(funded[len(funded)-1])]; !isRemoved {
			t.Errorf("isReplaced %t: the funded transfers are not executed after %d rounds", isReplaced, maxRoundCount)
		}
		c.runRounds(500 / MaxUncoveredCount)
		c.checkEmpty()
	}
}

func TestIncomingPaymentEndsTheLimitOnAnUnfundedBacklog(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewSequence(1, 0, 1000)...)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(1, 2, pooltest.InitialBalance, 0)))
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(2, 1, pooltest.InitialBalance, 0)))
	c.runRounds(2 * (pipelineDepth + 1))
	c.checkEmpty()
}

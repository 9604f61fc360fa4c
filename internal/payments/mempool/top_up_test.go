package mempool

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func countBatchTransfers(t *testing.T, encoded []byte) int {
	t.Helper()
	batch, err := unwrapBatch(encoded)
	testutil.RequireNoError(t, err)
	return batch.count
}

func TestTopUpsAddOnlyNewTransfersToTheBatch(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 300)
	leader, entryNode := c.pools[0], c.pools[1]
	c.submitQueued(1, pooltest.NewFirstTransfers(0, 100)...)
	c.forwardBatch(0, 1, entryNode.CollectForward(nil))
	leader.PreparePayload(nil)
	for index, count := range []int{100, 3} {
		c.submitQueued(1, pooltest.NewFirstTransfers(100*(index+1), count)...)
		topUp := entryNode.CollectTopUp()
		if actual := countBatchTransfers(t, topUp); actual != count || entryNode.CollectTopUp() != nil {
			t.Fatalf("top-up %d has %d transfers, expected %d, and no repetition", index, actual, count)
		}
		testutil.RequireNoError(t, leader.HandleTopUp(1, topUp))
		leader.PreparePayload(nil)
	}
	c.verifier.CheckCount.Store(0)
	payload, invalid := c.buildPayload(0)
	if checkCount := c.verifier.CheckCount.Load(); len(payload.GetEntries()) != 203 || len(invalid) != 0 || checkCount != 3 {
		t.Errorf("%d entries, invalid forwarders %v and %d signature checks, expected 203, none and the 3 of the last top-up",
			len(payload.GetEntries()), invalid, checkCount)
	}
}

func TestNextBatchRepeatsATopUpThatMissedItsBlock(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.pools[1].CollectForward(nil)
	c.submitQueued(1, pooltest.NewFirstTransfers(0, 2)...)
	topUpCount := countBatchTransfers(t, c.pools[1].CollectTopUp())
	if batchCount := countBatchTransfers(t, c.pools[1].CollectForward(nil)); topUpCount != 2 || batchCount != 2 {
		t.Errorf("the top-up has %d transfers and the next batch %d, expected 2 each", topUpCount, batchCount)
	}
}

func TestTopUpNeedsAShareOfARecentBlock(t *testing.T) {
	const blockSize = 3 * topUpDivisor
	c := newCluster(t, pooltest.NewNetwork(t, 4), 3*blockSize)
	for index := range 2 {
		c.forwardBatch(0, 2, encodeTransfers(pooltest.NewFirstTransfers(index*blockSize, blockSize)...))
		payload, _ := c.buildPayload(0)
		c.executeBlock(payload)
	}
	c.pools[1].CollectForward(nil)
	c.submitQueued(1, pooltest.NewFirstTransfers(2*blockSize, 1)...)
	if c.pools[1].CollectTopUp() != nil {
		t.Errorf("one transfer made a top-up, expected none after blocks of %d", blockSize)
	}
	c.submitQueued(1, pooltest.NewFirstTransfers(2*blockSize+1, 3)...)
	if count := countBatchTransfers(t, c.pools[1].CollectTopUp()); count != 4 {
		t.Errorf("the top-up has %d transfers, expected 4", count)
	}
}

func TestBatchAndTopUpsShareTheForwardLimit(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 4000)
	limit := c.pools[1].GetStats().ForwardLimit
	c.submitQueued(1, pooltest.NewFirstTransfers(0, limit-5)...)
	c.pools[1].CollectForward(nil)
	for index, expectedCount := range []int{5, 0} {
		c.submitQueued(1, pooltest.NewFirstTransfers(limit+10*index, 10)...)
		if count := countBatchTransfers(t, c.pools[1].CollectTopUp()); count != expectedCount {
			t.Errorf("top-up %d has %d transfers, expected %d", index, count, expectedCount)
		}
	}
}

func TestLeaderLimitsAndVerifiesTopUps(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 300)
	leader := c.pools[0]
	c.forwardBatch(0, 1, encodeTransfers(pooltest.NewFirstTransfers(0, 1)...))
	for index := range 10 {
		testutil.RequireNoError(t, leader.HandleTopUp(1, encodeTransfers(pooltest.NewFirstTransfers(1+index, 1)...)))
	}
	if payload, _ := c.buildPayload(0); len(payload.GetEntries()) != 1+application.MaxTopUpCount {
		t.Errorf("%d entries, expected the batch and %d top-ups", len(payload.GetEntries()), application.MaxTopUpCount)
	}

	// The preparation of a batch must not cover its top-up.
	c.forwardBatch(0, 2, encodeTransfers(pooltest.NewFirstTransfers(100, 100)...))
	leader.PreparePayload(nil)
	forged := encodeTransfers(pooltest.Forge(pooltest.NewFirstTransfers(200, 1)[0]))
	testutil.RequireNoError(t, leader.HandleTopUp(2, forged))
	if _, invalid := c.buildPayload(0); !slices.Equal(invalid, []transport.PeerID{2}) {
		t.Errorf("invalid forwarders are %v, expected validator 2", invalid)
	}
	if err := leader.HandleTopUp(2, forged); err != nil || leader.HasPending() {
		t.Errorf("the error is %v, expected the top-up of a suspended validator to be ignored", err)
	}
	if leader.HandleTopUp(3, []byte{batchVersion + 1}) == nil {
		t.Error("a malformed top-up was accepted")
	}
}

package mempool

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestPreparationMovesSignatureChecksAndKeepsThePayload(t *testing.T) {
	const batchSize = 300
	forged := pooltest.NewFirstTransfers(2*batchSize, batchSize)
	forged[10] = pooltest.Forge(forged[10])
	var expected []byte
	for _, isPrepared := range []bool{false, true} {
		c := newCluster(t, pooltest.NewNetwork(t, 4), 4*batchSize)
		c.forwardBatch(0, 1, encodeTransfers(pooltest.NewFirstTransfers(0, batchSize)...))
		c.forwardBatch(0, 2, encodeTransfers(forged...))
		if isPrepared {
			c.pools[0].PreparePayload(nil)
		}
		c.forwardBatch(0, 3, encodeTransfers(pooltest.NewFirstTransfers(batchSize, 5)...))
		c.verifier.CheckCount.Store(0)
		payload, invalid := c.buildPayload(0)
		if !isPrepared {
			expected = payload.GetBytes()
		} else if count := c.verifier.CheckCount.Load(); count != 5 {
			t.Errorf("BuildPayload checked %d signatures, expected the 5 of the late batch", count)
		}
		if !bytes.Equal(payload.GetBytes(), expected) || !slices.Equal(invalid, []transport.PeerID{2}) {
			t.Errorf("isPrepared %t: %d entries and invalid forwarders %v", isPrepared, len(payload.GetEntries()), invalid)
		}
	}
}

func TestReplacedBatchLosesItsPreparation(t *testing.T) {
	c, transfers := newCluster(t, pooltest.NewNetwork(t, 4), 200), pooltest.NewFirstTransfers(0, 100)
	c.forwardBatch(0, 1, encodeTransfers(transfers...))
	c.pools[0].PreparePayload(nil)
	transfers[0] = pooltest.Forge(transfers[0])
	c.forwardBatch(0, 1, encodeTransfers(transfers...))
	if _, invalid := c.buildPayload(0); len(invalid) != 1 {
		t.Errorf("invalid forwarders are %v, expected validator 1", invalid)
	}
}

func TestRepeatedBatchesCannotProlongThePreparation(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 2000)
	encoded := encodeTransfers(pooltest.NewFirstTransfers(0, maxPreparedCount)...)
	for range 100 {
		c.forwardBatch(0, 1, encoded)
		c.pools[0].PreparePayload(nil)
	}
	if count := c.verifier.CheckCount.Load(); count != maxPreparedCount {
		t.Errorf("%d signatures were checked, expected those of one batch", count)
	}
}

func TestLargeBatchIsReadOnce(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 2000)
	c.forwardBatch(0, 1, encodeTransfers(pooltest.NewFirstTransfers(0, maxPreparedCount+1)...))
	c.pools[0].PreparePayload(nil)
	payload, _ := c.buildPayload(0)
	if readCount, checkCount := c.pools[0].GetStats().CandidatesTotal, c.verifier.CheckCount.Load(); len(payload.GetEntries()) != maxPreparedCount+1 ||
		readCount != maxPreparedCount+1 || checkCount != maxPreparedCount+1 {
		t.Errorf("read %d and checked %d transfers for %d entries, expected %d each", readCount, checkCount, len(payload.GetEntries()), maxPreparedCount+1)
	}
}

func TestManySmallBatchesArePreparedInFewSteps(t *testing.T) {
	const forwarderCount, batchSize, blockSize = 300, 6, 1800
	c := newCluster(t, pooltest.NewNetwork(t, forwarderCount), 5*blockSize)
	for index := range 4 {
		c.appendBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewFirstTransfers((index+1)*blockSize, blockSize)...))
	}
	c.pools[0].CollectForward(c.unexecuted)
	c.verifier.BatchCount.Store(0)
	for peer := range forwarderCount {
		c.forwardBatch(0, peer, encodeTransfers(pooltest.NewFirstTransfers(peer*batchSize, batchSize)...))
		c.pools[0].PreparePayload(c.unexecuted)
	}
	if count := c.verifier.BatchCount.Load(); count < preparationsPerBlock-1 || count > preparationsPerBlock+1 {
		t.Errorf("the preparation has checked %d batches of signatures, expected about %d", count, preparationsPerBlock)
	}
}

func TestBuildSeesABlockThatFollowsThePreparation(t *testing.T) {
	c, transfers := newCluster(t, pooltest.NewNetwork(t, 4), 200), pooltest.NewFirstTransfers(0, 100)
	c.forwardBatch(0, 1, encodeTransfers(transfers...))
	c.pools[0].PreparePayload(nil)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, transfers[:40]...))
	c.spendBalance(40, 0)
	c.verifier.CheckCount.Store(0)
	if payload, _ := c.buildPayload(0); !slices.Equal(listTransfers(payload), transfers[41:]) || c.verifier.CheckCount.Load() != 0 {
		t.Errorf("the payload has %d entries after %d signature checks, expected the last 59 after none", len(payload.GetEntries()), c.verifier.CheckCount.Load())
	}
}

func TestBuildReadsNoAccountOfAPreparedTransfer(t *testing.T) {
	c, transfers := newCluster(t, pooltest.NewNetwork(t, 4), 200), pooltest.NewFirstTransfers(0, 100)
	c.forwardBatch(0, 1, encodeTransfers(transfers...))
	c.pools[0].PreparePayload(nil)
	c.pools[0].inbox.forwarders[1].prepared[0].accounts.SenderSpendable = 0
	if payload, _ := c.buildPayload(0); !slices.Equal(listTransfers(payload), transfers[1:]) {
		t.Errorf("the payload has %d entries, expected all but the one whose record shows no funds", len(payload.GetEntries()))
	}
}

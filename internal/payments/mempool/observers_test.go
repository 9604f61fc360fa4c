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

func TestObserverForwardsOnlyTheUnfundedTransfersThatABlockCanTake(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 3)
	c.submitQueued(0, pooltest.NewSequence(1, 0, 500)...)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(1, 0, pooltest.InitialBalance, 0)))
	_, ids := c.pools[0].CollectSelected(1<<20, func(chain.Hash) bool { return true })
	if len(ids) != MaxUncoveredCount || ids[0] != pooltest.GetID(pooltest.NewSequence(1, 0, 2)[1]) {
		t.Errorf("the batch has %d transfers, expected the next %d", len(ids), MaxUncoveredCount)
	}
}

func TestUncoveredTransfersBehindAGapLeaveSpaceForTheNextNonces(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 3)
	var transfers []transfer.Transfer
	for nonce := range uint64(2*MaxUncoveredCount + 1) {
		transfers = append(transfers, pooltest.NewTransfer(1, 0, 0, nonce))
	}
	c.submitQueued(0, transfers[MaxUncoveredCount+1:]...)
	c.submitQueued(0, transfers[:MaxUncoveredCount]...)
	if decisions := c.pools[0].Admit(Submission{Transfers: transfers[MaxUncoveredCount:][:1]}); decisions[0].Verdict != VerdictRefused {
		t.Errorf("nonce %d has verdict %d, expected a refusal", MaxUncoveredCount, decisions[0].Verdict)
	}
}

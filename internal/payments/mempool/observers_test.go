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

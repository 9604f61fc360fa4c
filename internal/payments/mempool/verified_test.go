package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

func TestBlockCheckOmitsOnlyTheSignaturesThatThePoolHasChecked(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		c := newCluster(t, pooltest.NewNetwork(t, 4), 100)
		c.ledger.SetVerifiedFunc(c.pools[0].FindVerified)
		transfers, expectedCount := pooltest.NewFirstTransfers(0, 10), int64(4)
		c.submitQueued(0, transfers[:6]...)
		if isForged {
			// The transfer keeps the id of the queued one.
			transfers[2].Signature[3] ^= 1
			expectedCount++
		}
		payload, err := c.ledger.PrecheckPayload(pooltest.BuildPayload(t, c.ledger, transfers...).GetBytes())
		if err != nil {
			t.Fatal(err)
		}
		c.verifier.CheckCount.Store(0)
		c.ledger.CheckSignatures(payload)
		if count := c.verifier.CheckCount.Load(); count != expectedCount || payload.IsVoid() != isForged {
			t.Errorf("checked %d signatures and IsVoid is %t, expected %d and %t", count, payload.IsVoid(), expectedCount, isForged)
		}
	}
}

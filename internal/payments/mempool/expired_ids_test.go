package mempool

import (
	"encoding/binary"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestTransferWhoseExpiryWasDeletedIsRefusedOnlyAfterItsLifetime(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 2), 10)
	pool, expired := c.pools[0], pooltest.NewTransfer(1, 0, 1, 2)
	pool.rememberExpired(pooltest.GetID(expired))
	for index := range uint64(2 * expiredIDCount) {
		var id chain.Hash
		binary.BigEndian.PutUint64(id[:], index)
		pool.rememberExpired(id)
	}
	if pool.hasExpired(pooltest.GetID(expired)) {
		t.Fatal("the expired id was not deleted")
	}
	for _, expected := range []Verdict{VerdictUnknown, VerdictRefused} {
		decisions := pool.Admit(Submission{Transfers: []transfer.Transfer{expired}, RefusalReason: api.ReasonNoQuorum})
		if decisions[0].Verdict != expected {
			t.Errorf("the verdict at height %d is %d, expected %d", pool.executedHeight, decisions[0].Verdict, expected)
		}
		for range ForwardLifetimeBlocks {
			c.executeBlock(&ledger.Payload{})
		}
	}
}

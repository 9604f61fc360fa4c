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

func TestForwardedTransferExpiresDuringACatchUpUnlessAClientSubmittedIt(t *testing.T) {
	for name, catchUp := range map[string]func(*cluster){
		"blocks": func(c *cluster) {
			for range ForwardLifetimeBlocks {
				c.executeBlock(&ledger.Payload{})
			}
		},
		"snapshot": func(c *cluster) { c.pools[0].RemoveRestored(ForwardLifetimeBlocks) },
	} {
		c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
		pool, forwarded, submitted := c.pools[0], pooltest.NewTransfer(1, 0, 1, 0), pooltest.NewTransfer(2, 0, 1, 0)
		if err := pool.HandleForward(4, encodeTransfers(forwarded, submitted)); err != nil || len(pool.ids) != 2 {
			t.Fatalf("%s: the pool holds %d transfers with error %v, expected 2", name, len(pool.ids), err)
		}
		pool.Admit(Submission{Transfers: []transfer.Transfer{submitted}, OnQueued: func(int, chain.Hash) {}})
		catchUp(c)
		if _, hasSubmitted := pool.ids[pooltest.GetID(submitted)]; !hasSubmitted || len(pool.ids) != 1 {
			t.Errorf("%s: the pool holds %d transfers, expected only the client's", name, len(pool.ids))
		}
	}
}

package mempool

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

func TestObserversOfOneHostHaveOneShareOfTheBudget(t *testing.T) {
	const exhaustedHost, otherHost = 100, 101
	pool, now := newCluster(t, pooltest.NewNetwork(t, 4), 10).pools[0], time.Now()
	hosts := map[transport.PeerID]uint64{4: exhaustedHost, 5: exhaustedHost, 6: otherHost}
	pool.SetSourceHashFunc(func(peer transport.PeerID) uint64 { return hosts[peer] })
	pool.config.Budget = NewBudget(func() time.Time { return now })
	pool.config.Budget.clientUsages[exhaustedHost].addCost(now, time.Hour)
	for peer, host := range hosts {
		err := pool.HandleForward(peer, encodeTransfers(pooltest.NewTransfer(int(peer), 0, 1, 0)))
		if _, isRefused := errors.AsType[*application.PoolFullError](err); isRefused != (host == exhaustedHost) {
			t.Errorf("peer %d of host %d: error %v", peer, host, err)
		}
	}
}

package mempool

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueAcceptedTransferExpiresBehindANonceGap(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 2), 10)
	early := pooltest.NewTransfer(1, 0, 1, 1)
	c.submitQueued(0, early)
	c.runRounds(2 * ExpiryRounds)
	c.submitQueued(0, pooltest.NewTransfer(1, 0, 1, 0))
	c.runRounds(ParkRounds)
	testutil.ExpectFailure(t, "an accepted transfer does not become final if its preceding nonce arrives late", func() error {
		if c.removals[0][pooltest.GetID(early)].Cause == CauseExpired {
			return fmt.Errorf("nonce 1 has expired, and nonce 0 arrived after %d rounds", 2*ExpiryRounds)
		}
		return nil
	})
}

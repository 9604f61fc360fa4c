package client

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// expectFailureInVirtualTime skips t itself, since a skip inside a synctest bubble is reported as a pass.
func expectFailureInVirtualTime(t *testing.T, description string, reproduce func(*testing.T) error) {
	t.Helper()
	testutil.ExpectFailure(t, description, func() (err error) {
		runInVirtualTime(t, func(t *testing.T) { err = reproduce(t) })
		return err
	})
}

// buildBusyChain returns a chain whose only block has over proof.MaxStatementLength entries of account 0.
// They have no valid signatures, which saves time, so a client must not download them.
func buildBusyChain(t *testing.T) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	appendBusyBlock(ledger)
	return ledger
}

// appendBusyBlock appends the block of buildBusyChain to each of ledgers.
func appendBusyBlock(ledgers ...*rpctest.Chain) {
	transfers := slices.Repeat([]transfer.Transfer{ledgers[0].SignTransfer(0, 0, 1)}, proof.MaxStatementLength+1)
	for index := range transfers {
		transfers[index].PaymentID = 1<<32 + uint64(index)
	}
	for _, ledger := range ledgers {
		ledger.Order(transfers...)
	}
}

// appendQuietPeriod appends a period with one entry of account 0 to each of ledgers, and returns its bounds.
func appendQuietPeriod(ledgers ...*rpctest.Chain) (since, until time.Time) {
	since, until = time.Now().Add(1500*time.Millisecond), time.Now().Add(2500*time.Millisecond)
	for range 3 {
		time.Sleep(time.Second)
		for _, ledger := range ledgers {
			extendChain(ledger, 1)
		}
	}
	return since, until
}

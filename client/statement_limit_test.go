package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestEncodeBalanceFileRefusesMoreEntriesThanItsDecoderAccepts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		_, at := appendQuietPeriod(ledger)
		client, _ := startClient(t, ledger, Config{}, nil)
		balance, err := client.ProveBalance(t.Context(), transfer.TreasuryAddress, at)
		expectNoError(t, err)
		// ProveBalance has no limit on the entry count. Copies replace the download of that many entries.
		balance.verified.Entries = slices.Repeat(balance.verified.Entries[:1], proof.MaxStatementLength+1)
		_, err = client.EncodeBalanceFile(t.Context(), balance)
		testutil.CheckErrorContains(t, err, fmt.Sprint("holds at most ", proof.MaxStatementLength))
	})
}

func TestFasterArchivesWithDistantStatesPreventNoStatement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		complete := buildBusyChain(t)
		restored := complete.Clone()
		complete.KeepState()
		since, until := appendQuietPeriod(complete, restored)
		for _, backends := range [][]api.Backend{
			{slowStateBackend{complete, 10 * time.Millisecond}, restored},
			{restored, restored, restored, slowStateBackend{complete, 2 * defaultStragglerTimeout}},
		} {
			client, _ := startClient(t, complete, Config{}, backends...)
			statement, err := client.ProveStatement(t.Context(), getTestAddress(0), since, until)
			if err != nil || len(statement.Entries) != 1 {
				t.Fatalf("with %d archives, the statement is %v with error %v, expected 1 entry", len(backends), statement, err)
			}
			contents, err := client.EncodeBalanceFile(t.Context(), statement)
			expectNoError(t, err)
			_, _, err = VerifyBalanceFile(contents, parseNetwork(t, complete), 0)
			expectNoError(t, err)
			_, err = client.ProveBalance(t.Context(), getTestAddress(0), until)
			expectNoError(t, err)
		}
	})
}

func TestFasterArchiveWithADistantLaterStatePreventsNoStatement(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		complete := rpctest.NewChain(t, "test")
		since, until := appendQuietPeriod(complete)
		restored := complete.Clone()
		complete.KeepState()
		appendBusyBlock(complete, restored)
		client, _ := startClient(t, complete, Config{}, slowStateBackend{complete, 10 * time.Millisecond}, restored)
		_, err := client.ProveStatement(t.Context(), getTestAddress(0), since, until)
		expectNoError(t, err)
	})
}

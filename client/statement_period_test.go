package client

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
)

// The block after the opening state has the same time, so the statement lacks some entries of that time.
func TestStatementWithoutAnOpeningTimeBeginsAfterItsOpeningBlock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, openingTime := buildChain(t, 2), time.Now()
		ledger.KeepState()
		ledger.Order(ledger.SignTransfer(0, 2, 1))
		time.Sleep(2 * time.Second)
		ledger.Order(ledger.SignTransfer(0, 3, 1))
		client, _ := startClient(t, ledger, Config{}, nil)
		statement, err := client.ProveStatement(t.Context(), getTestAddress(0), openingTime.Add(time.Second), time.Time{})
		expectNoError(t, err)
		statement.verified.Opening = &proof.Cutoff{Height: 2}
		statement.statement.Opening.Balance += 1 + statement.Entries[0].Fee
		contents, err := client.EncodeBalanceFile(t.Context(), statement)
		expectNoError(t, err)
		verified, _, err := VerifyBalanceFile(contents, parseNetwork(t, ledger), 0)
		expectNoError(t, err)
		if !verified.Opening.Time.Equal(openingTime) || !verified.Since.After(openingTime) {
			t.Errorf("the statement opens after a block of %s and claims all entries since %s, expected a later time", verified.Opening.Time, verified.Since)
		}
	})
}

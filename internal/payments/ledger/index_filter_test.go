package ledger

import (
	"context"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestIndexFilterPassesEveryAccountAndFewOtherAddresses(t *testing.T) {
	const accountCount, maxPassPercent = 20_000, 5
	l := openLargeLedger(t, accountCount, snapshotInterval)
	y := l.table.layout
	run := y.indexRuns[0]
	testutil.RequireNoError(t, l.store.buildIndexFilter(t.Context(), run))
	var transfers []*transfer.Transfer
	passCount := 0
	for number := range accountCount {
		added := &transfer.Transfer{Sender: getNumberedAddress(number), Recipient: getNumberedAddress(accountCount + number)}
		if transfers = append(transfers, added); run.mayHaveKey(y.hasher.hashAddress(&added.Recipient)) {
			passCount++
		}
	}
	for number, found := range l.FindAccounts(transfers) {
		if found.SenderIndex != AccountIndex(number) || found.RecipientIndex != NoAccount {
			t.Fatalf("the accounts of transfer %d are %+v, expected only that sender", number, found)
		}
	}
	if 100*passCount > maxPassPercent*accountCount {
		t.Errorf("%d of %d absent addresses pass the filter, expected at most %d%%", passCount, accountCount, maxPassPercent)
	}
}

func TestAddressThatTheFilterExcludesReadsNoPageOfTheIndex(t *testing.T) {
	const accountCount = 1000
	l := openLargeLedger(t, accountCount, snapshotInterval)
	y := l.table.layout
	run := y.indexRuns[0]
	testutil.RequireNoError(t, l.store.buildIndexFilter(t.Context(), run))
	// Any search of the zero value panics.
	run.run = statefile.Run{}
	var transfers []*transfer.Transfer
	for number := accountCount; len(transfers) < readBatchSize; number++ {
		if address := getNumberedAddress(number); !run.mayHaveKey(y.hasher.hashAddress(&address)) {
			transfers = append(transfers, &transfer.Transfer{Sender: address, Recipient: address})
		}
	}
	for number, found := range l.FindAccounts(transfers) {
		if state, err := l.GetAccount(transfers[number].Sender); err != nil || state.Exists || found.SenderIndex != NoAccount {
			t.Fatalf("absent address %d has the state %+v, the accounts %+v and the error %v", number, state, found, err)
		}
	}
}

func TestIndexFilterIsNotPublishedUnlessTheWholeRunWasRead(t *testing.T) {
	l := openLargeLedger(t, 2*entriesPerStep, snapshotInterval)
	run := l.table.layout.indexRuns[0]
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := l.store.buildIndexFilter(canceled, run); err == nil || run.filter.keys.Load() != nil {
		t.Fatalf("a canceled build has the error %v, expected one and no filter", err)
	}
	path := l.store.getPath(run.getName())
	content, err := storage.ReadFile(l.config.FS, path)
	testutil.RequireNoError(t, err)
	content[len(content)/2] ^= 1
	testutil.RequireNoError(t, storage.WriteFile(l.config.FS, path, content))
	if err := l.store.buildIndexFilter(t.Context(), run); err == nil || run.filter.keys.Load() != nil {
		t.Fatalf("a build from a damaged run has the error %v, expected one and no filter", err)
	}
}

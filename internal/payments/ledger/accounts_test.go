package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestHintsDoNotChangeTheAccountsFound(t *testing.T) {
	_, l := generateChain(t, 3, 30)
	testutil.RequireNoError(t, l.Flush())
	var transfers []*transfer.Transfer
	for number := range 3 * readBatchSize {
		transfers = append(transfers, &transfer.Transfer{Sender: getTestAddress(number % addressCount), Recipient: getTestAddress(number / 5)})
	}
	expected := l.FindAccounts(transfers)
	for name, getHints := range map[string]func(int) AccountHints{
		"right":        func(position int) AccountHints { return expected[position].GetHints() },
		"wrong":        func(position int) AccountHints { return expected[len(expected)-1-position].GetHints() },
		"out of range": func(int) AccountHints { return AccountHints{uint32(l.table.accountCount) + 1, math.MaxUint32} },
	} {
		if found := l.FindHintedAccounts(transfers, getHints); !slices.Equal(found, expected) {
			t.Errorf("%s hints give other accounts than a search", name)
		}
	}
	// Right hints need no index.
	l.table.layout = l.table.layout.deriveLayout(l.table.layout.accountCount)
	l.table.layout.indexRuns, l.table.layout.addresses = nil, l.store.catalog.getNewest().layout.addresses
	if found := l.FindHintedAccounts(transfers, func(position int) AccountHints { return expected[position].GetHints() }); !slices.Equal(found, expected) {
		t.Error("right hints do not suffice without the address index")
	}
}

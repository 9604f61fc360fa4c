package ledger

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func requireDuplicateError(t *testing.T, err error, first, second int) {
	t.Helper()
	if _, isDuplicate := errors.AsType[*genesis.DuplicateAccountError](err); !isDuplicate {
		t.Fatalf("accounts %d and %d have one address, but the error is %v", first, second, err)
	}
}

func TestIndexRejectsEveryPairOfEqualAddresses(t *testing.T) {
	for second := range genesisCount {
		for first := range second {
			accounts, config := listGenesisAccounts(), newTestConfig()
			accounts[second].Address = accounts[first].Address
			config.GenesisAccounts = genesis.StreamAccounts(accounts)
			_, err := openLedger(config, getTestLimits())
			requireDuplicateError(t, err, first, second)
		}
	}
	// The index already has this account.
	l := openNewLedger(t)
	l.store.limits.mergeRatio = 2 * genesisCount
	requireDuplicateError(t, l.store.extendIndex(new(*l.table.layout), genesisCount-1, nil), genesisCount-1, genesisCount-1)
}

func TestCollisionsOfDistinctAddressesReadNoAddress(t *testing.T) {
	// A read of this layout panics.
	checkEntry := new(layout).newDuplicateDetector()
	for index := range uint32(6) {
		key, value := index/3, binary.BigEndian.AppendUint32(nil, index)
		if key == 1 {
			value = binary.BigEndian.AppendUint32(value, index)
		}
		isKept, err := checkEntry(key, value)
		testutil.RequireNoError(t, err)
		if !isKept {
			t.Fatalf("entry %d was not kept", index)
		}
	}
}

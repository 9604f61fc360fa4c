package ledger

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestSnapshotBeforeTheActivationCachesTheAddressSet(t *testing.T) {
	_, l := generateNonceChain(t, 12, 20)
	testutil.RequireNoError(t, l.Flush())
	snapshot, err := l.store.catalog.findState(l.GetLastCommit().SnapshotHeight)
	testutil.RequireNoError(t, err)
	if count := l.addressSets.countMissing(snapshot.manifest.accountCount); snapshot.getHeight() == 0 || count != 0 {
		t.Fatalf("the set of the snapshot at height %d lacks %d addresses, expected a height above 0 and none", snapshot.getHeight(), count)
	}
}

func TestStartReadsTheSavedAddressSet(t *testing.T) {
	l := openLargeLedger(t, maxUnsavedAddresses, snapshotInterval)
	executeUniformBlocks(t, l, snapshotInterval, 1)
	testutil.RequireNoError(t, l.Flush())
	reopen := func() {
		testutil.RequireNoError(t, l.Close())
		l = openTestLedger(t, l.config, l.limits)
	}
	requireStoredRoot := func() {
		m := l.store.catalog.getNewest().manifest
		set, err := l.addressSets.getSet(m.geometry, l.newChunkReader(m.commit.Height))
		if err != nil || set.ComputeRoot() != m.addressSetRoot {
			t.Fatalf("the address set differs from that of the snapshot, with error %v", err)
		}
	}
	reopen()
	if count := l.addressSets.countMissing(l.table.accountCount); count != 1 {
		t.Fatalf("the set lacks %d addresses after a start, expected only the treasury", count)
	}
	requireStoredRoot()
	file, err := l.config.FS.Open(l.store.getPath(addressSetFileName))
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 100)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	reopen()
	requireStoredRoot()
}

func FuzzReadAddressSet(f *testing.F) {
	f.Add(accountproof.NewAddressSet(nil, 0).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		if set := accountproof.ReadAddressSet(reader); reader.Finish() == nil && !bytes.Equal(set.Append(nil), encoded) {
			t.Fatal("an accepted encoding is not canonical")
		}
	})
}

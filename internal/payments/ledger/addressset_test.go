package ledger

import (
	"testing"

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

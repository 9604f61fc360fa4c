package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func countCachedChunks(l *Ledger) (count int) {
	for _, leaves := range l.store.leaves.chunks {
		if leaves.values != nil {
			count++
		}
	}
	return count
}

func TestSnapshotHashesOnlyChangedLeaves(t *testing.T) {
	const accountCount, chunkCount = 50_000, 50_000 / 512
	l := openLargeLedger(t, accountCount, snapshotInterval)
	executeUniformBlocks(t, l, snapshotInterval/2, 2)
	runInterval := func(transferCount int) {
		// The flush in the middle moves changed leaves from the overlay to the files.
		for range 2 {
			executeUniformBlocks(t, l, snapshotInterval/2, transferCount)
			testutil.RequireNoError(t, l.Flush())
		}
		requireSnapshot(t, l, l.GetLastCommit())
	}
	for range 4 {
		runInterval(2)
	}
	if count := countCachedChunks(l); count < chunkCount*9/10 {
		t.Fatalf("%d of %d chunks have cached leaves after few changes, expected nearly all", count, chunkCount)
	}
	runInterval(500)
	if count := countCachedChunks(l); count != 0 {
		t.Fatalf("%d chunks have cached leaves after changes in nearly every leaf, expected none", count)
	}
	runInterval(5)
	runInterval(5)
	if countCachedChunks(l) == 0 {
		t.Fatal("no chunk has cached leaves again after few changes")
	}
	// A restore replaces the records without a flush.
	restored := openLargeLedger(t, accountCount, snapshotInterval)
	restoreSnapshot(t, restored, l)
	l = restored
	executeUniformBlocks(t, l, snapshotInterval/2, 2)
	for range 3 {
		runInterval(5)
	}
}

func TestUnchangedLeafIsNotRead(t *testing.T) {
	l := openLargeLedger(t, 50_000, snapshotInterval)
	changes := newOverlay(l.table.accountCount)
	changes.records.setRecord(3*recordsPerLeaf, record{balance: 7})
	update := l.store.planLayoutUpdate(changes, snapshotInterval)
	location := update.next.locateChunk(update.next.getAddressChunkCount())
	chunk := make([]byte, location.size)
	actual, err := l.store.leaves.hashChunk(update.view, chunk, location, nil)
	testutil.RequireNoError(t, err)
	for offset := 0; offset < len(chunk); offset += leafSize {
		if isRead := decodeRecord(chunk[offset:]) != (record{}); isRead != (offset == 3*leafSize) {
			t.Errorf("leaf %d was read: %t, expected only leaf 3", offset/leafSize, isRead)
		}
	}
	expected, err := chunkFiller(update.view.readChunk).readAndHash(chunk, location)
	if err != nil || actual != expected {
		t.Fatalf("the hash is %s, expected %s with error %v", actual, expected, err)
	}
}

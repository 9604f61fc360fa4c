package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// reopenLedger ends l as a killed process does, without an Abort of its restore.
func reopenLedger(t *testing.T, l *Ledger) *Ledger {
	t.Helper()
	testutil.RequireNoError(t, l.Close())
	return openTestLedger(t, l.config, l.limits)
}

// listMissingRecordChunks omits the addresses and the replay set.
func listMissingRecordChunks(r *restorer) []int {
	return slices.DeleteFunc(r.ListMissingChunks(), func(index int) bool {
		return index < r.manifest.getAddressChunkCount() || index >= r.manifest.getChunkCount()
	})
}

// Each process fetches one record chunk, and the peers replace the snapshot before the next process starts.
func TestRestoreOfOneChunkPerProcessFinishes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			blocks, _ := generateChain(t, seed, 130)
			source, l := openNewLedger(t), openNewLedger(t)
			for height := chain.Height(12); height <= blocks.getLastHeight(); height += snapshotInterval {
				testutil.RequireNoError(t, blocks.executeThrough(t, source, height))
				resumed := beginRestore(t, l, source)
				if resumed.redo != nil {
					// A restart before the blocks have arrived loses nothing either.
					l = reopenLedger(t, l)
					resumed = beginRestore(t, l, source)
					copyChunks(t, resumed, source, resumed.ListMissingChunks())
					blocks.applyMissingBlocks(t, resumed)
				}
				if missing := listMissingRecordChunks(resumed); len(missing) != 0 {
					copyChunks(t, resumed, source, missing[:1])
					l = reopenLedger(t, l)
					continue
				}
				copyChunks(t, resumed, source, resumed.ListMissingChunks())
				testutil.RequireNoError(t, resumed.Finish())
				blocks.checkContinuation(t, l)
				if names := listFiles(t, l, restoreFilePrefix); len(names) != 0 {
					t.Fatalf("restore files are %v after the restore, expected none", names)
				}
				return
			}
			t.Fatal("record chunks are missing after the last snapshot")
		})
	}
}

// beginPatchedRestore returns a ledger whose complete restore of the snapshot of source has patches.
func beginPatchedRestore(t testing.TB) (blocks testChain, l, source *Ledger) {
	t.Helper()
	blocks, source = generateChain(t, 3, 29)
	limits := getTestLimits()
	limits.maxPatchSize = limits.chunkSize
	l = openTestLedger(t, newTestConfig(), limits)
	testutil.RequireNoError(t, blocks.executeThrough(t, l, 21))
	first := beginRestore(t, l, source)
	copyChunks(t, first, source, first.ListMissingChunks())
	if len(first.patches) == 0 {
		t.Fatal("the restore has no patch")
	}
	return blocks, l, source
}

func TestPatchesSurviveARestart(t *testing.T) {
	blocks, l, source := beginPatchedRestore(t)
	l = reopenLedger(t, l)
	if height, expected := l.ReadResumableHeight(), source.GetLastCommit().SnapshotHeight; height != expected {
		t.Errorf("the resumable height is %d, expected %d", height, expected)
	}
	testutil.RequireNoError(t, beginRestore(t, l, source).Finish())
	blocks.checkContinuation(t, l)
}

// FuzzProgressFile overwrites and truncates the file. That may cost chunks, but never gives a wrong state.
func FuzzProgressFile(f *testing.F) {
	for _, distanceFromEnd := range []uint16{0, 1, 5, 20, 60, 400, 1 << 15} {
		f.Add(distanceFromEnd, []byte{0xff, 1}, false)
		f.Add(distanceFromEnd, []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, distanceFromEnd uint16, damage []byte, isTruncated bool) {
		blocks, l, source := beginPatchedRestore(t)
		l = reopenLedger(t, l)
		path := l.store.getPath(progressFileName)
		content, err := storage.ReadFile(l.config.FS, path)
		testutil.RequireNoError(t, err)
		offset := max(0, len(content)-int(distanceFromEnd))
		if copy(content[offset:], damage); isTruncated {
			content = append(content[:offset], damage...)
		}
		file, err := l.config.FS.Create(path)
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt(content, 0)
		testutil.RequireNoError(t, err)
		restoreSnapshot(t, l, source)
		blocks.checkContinuation(t, l)
	})
}

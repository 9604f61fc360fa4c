package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// readManifest returns the manifest of the snapshot that the last commit of source names.
func readManifest(tb testing.TB, source *Ledger) []byte {
	tb.Helper()
	encoded, err := source.ReadSnapshotManifest(source.GetLastCommit().SnapshotHeight)
	testutil.RequireNoError(tb, err)
	return encoded
}

func beginRestore(tb testing.TB, destination, source *Ledger) *restorer {
	tb.Helper()
	commit := source.GetLastCommit()
	begun, err := destination.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, readManifest(tb, source))
	testutil.RequireNoError(tb, err)
	return begun.(*restorer)
}

func readChunk(tb testing.TB, source *Ledger, index int, baseHeight chain.Height) []byte {
	tb.Helper()
	chunk, err := source.ReadSnapshotChunk(source.GetLastCommit().SnapshotHeight, index, baseHeight)
	testutil.RequireNoError(tb, err)
	return chunk
}

func copyChunks(tb testing.TB, restorer *restorer, source *Ledger, indexes []int) {
	tb.Helper()
	for _, index := range slices.Backward(indexes) {
		testutil.RequireNoError(tb, restorer.WriteChunk(index, readChunk(tb, source, index, restorer.GetBaseHeight())))
	}
}

// tryRestore returns the first error of destination.
func tryRestore(tb testing.TB, destination, source *Ledger) error {
	tb.Helper()
	commit, baseHeight := source.GetLastCommit(), destination.GetLastCommit().Height
	restorer, err := destination.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, readManifest(tb, source))
	if err != nil {
		return err
	}
	defer restorer.Abort()
	for _, index := range slices.Backward(restorer.ListMissingChunks()) {
		if err := restorer.WriteChunk(index, readChunk(tb, source, index, baseHeight)); err != nil {
			return err
		}
	}
	return restorer.Finish()
}

func restoreSnapshot(tb testing.TB, destination, source *Ledger) {
	tb.Helper()
	testutil.RequireNoError(tb, tryRestore(tb, destination, source))
}

// requireSnapshot checks the manifest and every chunk of the snapshot that commit names.
func requireSnapshot(tb testing.TB, l *Ledger, commit chain.Commit) {
	tb.Helper()
	encoded, err := l.ReadSnapshotManifest(commit.SnapshotHeight)
	testutil.RequireNoError(tb, err)
	m, err := l.store.decodeManifest(encoded, commit.SnapshotRoot, commit.SnapshotHeight)
	testutil.RequireNoError(tb, err)
	for index, expected := range slices.Concat(m.chunkHashes, m.replayHashes) {
		if chunk, err := l.ReadSnapshotChunk(commit.SnapshotHeight, index, commit.SnapshotHeight); err != nil || hashChunk(chunk) != expected {
			tb.Fatalf("chunk %d at height %d does not match its manifest: %v", index, commit.SnapshotHeight, err)
		}
	}
}

func TestRestoreFromEveryEarlierHeight(t *testing.T) {
	blocks, _ := generateChain(t, 8, 50)
	source := openNewLedger(t)
	testutil.RequireNoError(t, blocks.executeThrough(t, source, 28))
	for height := range chain.Height(24) {
		l := openNewLedger(t)
		l.store.limits.maxPatchSize = int(height%4) * 15
		testutil.RequireNoError(t, blocks.executeThrough(t, l, height))
		restoreSnapshot(t, l, source)
		if restored := l.GetLastCommit().Height; restored != 24 {
			t.Fatalf("height after the restore is %d, expected 24", restored)
		}
		for _, earlier := range blocks[1:24] {
			testutil.RequireNoError(t, l.VerifyOutcomes(&earlier.commit, earlier.payload, earlier.outcomes))
		}
		blocks.checkContinuation(t, l)
	}
}

func TestRestoreResumesAndRejectsWrongData(t *testing.T) {
	blocks, source := generateChain(t, 9, 29)
	l, commit := openNewLedger(t), source.GetLastCommit()
	l.store.limits.maxPatchSize = 0 // A patch does not survive a restart.
	for _, height := range []chain.Height{16, 24} {
		encoded, err := source.ReadSnapshotManifest(height)
		testutil.RequireNoError(t, err)
		_, err = l.BeginRestore(16, commit.SnapshotRoot, encoded)
		requireErrorIs(t, err, chain.ErrInvalid)
	}

	restorer := beginRestore(t, l, source)
	missing := restorer.ListMissingChunks()
	if missing[0] != genesisCount*addressSize/l.limits.chunkSize {
		t.Fatalf("missing chunks are %v, expected none of the full genesis address chunks", missing)
	}
	for _, index := range missing {
		chunk := readChunk(t, source, index, 0)
		changed := slices.Clone(chunk)
		changed[len(changed)-1]++
		for _, wrong := range [][]byte{nil, changed, chunk[1:], append(chunk, 0), readChunk(t, source, index-1, 0)} {
			requireErrorIs(t, restorer.WriteChunk(index, wrong), chain.ErrInvalid)
		}
	}
	for _, index := range []int{-1, missing[len(missing)-1] + 1} {
		requireErrorIs(t, restorer.WriteChunk(index, nil), chain.ErrInvalid)
	}
	copyChunks(t, restorer, source, missing[3:])
	if restorer.Finish() == nil {
		t.Fatal("Finish succeeded with 3 missing chunks")
	}
	restorer.Abort()
	blocks.checkState(t, l)
	testutil.RequireNoError(t, l.Close())

	l = openTestLedger(t, l.config, l.limits)
	restorer = beginRestore(t, l, source)
	if remaining := restorer.ListMissingChunks(); !slices.Equal(remaining, missing[:3]) {
		t.Fatalf("missing chunks after a restart are %v, expected %v", remaining, missing[:3])
	}
	// Execution and flushes may continue while a restore is open.
	testutil.RequireNoError(t, blocks.executeThrough(t, l, 18))
	copyChunks(t, restorer, source, missing)
	testutil.RequireNoError(t, restorer.Finish())
	blocks.checkContinuation(t, l)
}

func TestAbortedRestoreLeavesExecutionIntact(t *testing.T) {
	blocks, source := generateChain(t, 10, 29)
	l := openNewLedger(t)
	restorer := beginRestore(t, l, source)
	copyChunks(t, restorer, source, restorer.ListMissingChunks()[2:])
	restorer.Abort()
	blocks.checkContinuation(t, l)
	testutil.RequireNoError(t, l.Flush())
	if names := listFiles(t, l, restoreFilePrefix); len(names) > 0 {
		t.Fatalf("the restore files %v remain", names)
	}
}

func TestCommittedSnapshotsAreServedAndOldFilesRemoved(t *testing.T) {
	blocks, _ := generateChain(t, 11, 100)
	l := openNewLedger(t)
	var checkpoint chain.Commit
	for height := chain.Height(1); height <= blocks.getLastHeight(); height++ {
		testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, height), l.Flush()))
		commit := l.GetLastCommit()
		if expected := (max(height, 4) - 4) / snapshotInterval * snapshotInterval; commit.SnapshotHeight != expected {
			t.Fatalf("height %d commits to the snapshot at %d, expected %d", height, commit.SnapshotHeight, expected)
		}
		if height%eraBlocks == 0 {
			checkpoint = commit
		}
		if retained := l.GetRetainedHeight(); retained > checkpoint.SnapshotHeight || retained+4*snapshotInterval < height {
			t.Fatalf("retained height is %d at height %d with the checkpoint's snapshot at %d", retained, height, checkpoint.SnapshotHeight)
		}
		for _, named := range []chain.Commit{commit, checkpoint} {
			if named.SnapshotHeight != 0 {
				requireSnapshot(t, l, named)
			}
		}
		requireNoUnusedFiles(t, l)
		heads, size := listFiles(t, l, headFilePrefix), l.config.FS.(*memfs.FS).GetUsage()
		if len(heads) > 5 || size > l.GetDiskUsage() {
			t.Fatalf("%d states have %d bytes, expected at most 4 states, the activation state and %d bytes", len(heads), size, l.GetDiskUsage())
		}
	}
	for _, request := range [][2]int{{8, 0}, {100, 0}, {96, -1}, {96, 1000}} {
		_, err := l.ReadSnapshotChunk(chain.Height(request[0]), request[1], 0)
		requireErrorIs(t, err, application.ErrSnapshotUnavailable)
	}
}

// The commit hash covers the payload, outcome tree, record and manifest formats.
func TestCommitGoldenVector(t *testing.T) {
	_, released := generateNonceChain(t, 12, 20)
	_, activated := generateChain(t, 12, 30)
	for expected, l := range map[string]*Ledger{
		"34cbcef9098ebba9aba3072d238b1861ef395fb6b8c2803f700d8a0e0c7db2e7": released,
		"156b7bd0c1376cdaa514da4caf2350c9f1f33b5aa7c6196270e4ec3576827870": activated,
	} {
		if commit := l.GetLastCommit(); commit.ComputeHash().String() != expected {
			t.Errorf("commit hash is %s, expected %s", commit.ComputeHash(), expected)
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	_, earlier := generateNonceChain(f, 12, 20)
	_, l := generateChain(f, 12, 20)
	f.Add(readManifest(f, earlier))
	f.Add(readManifest(f, l))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if m, err := l.store.parseManifest(encoded, 16); err == nil && !slices.Equal(m.encodeManifest(), encoded) {
			t.Fatalf("manifest %x encodes as %x", encoded, m.encodeManifest())
		}
	})
}

func FuzzReadAttachments(f *testing.F) {
	_, l := generateChain(f, 12, 19)
	testutil.RequireNoError(f, l.Flush())
	f.Add(l.store.catalog.getNewest().attachments.appendAttachments(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		if decoded := readAttachments(reader); reader.Finish() == nil && !slices.Equal(decoded.appendAttachments(nil), encoded) {
			t.Fatalf("attachments %x encode as %x", encoded, decoded.appendAttachments(nil))
		}
	})
}

func FuzzDecodeLayout(f *testing.F) {
	_, l := generateChain(f, 12, 12)
	testutil.RequireNoError(f, l.Flush())
	f.Add(l.table.layout.encodeLayout())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeLayout(encoded, l.table.layout.geometry)
		if err == nil && !slices.Equal(decoded.encodeLayout(), encoded) {
			t.Fatalf("layout %x encodes as %x", encoded, decoded.encodeLayout())
		}
	})
}

func FuzzApplyDifference(f *testing.F) {
	f.Add([]byte{2, 5, 1, 0, 9, 0, 4})
	f.Fuzz(func(t *testing.T, difference []byte) {
		// The stamp wraps around to that of the unchanged records, minus 1.
		const chunkSize, stamp = 8 * recordSize, 2*stampMask + 1
		chunk, stored, copied := make([]byte, chunkSize), make([]byte, chunkSize), make([]byte, chunkSize)
		if applyDifference(chunk, difference) != nil {
			return
		}
		stampChanges(stored, chunk, stamp)
		encoded := encodeDifference(stored, stamp-1, stamp)
		err := applyDifference(copied, encoded)
		if err != nil || !slices.Equal(copied, chunk) || len(encoded) > len(difference) {
			t.Fatalf("difference %x encodes as %x, with error %v", difference, encoded, err)
		}
	})
}

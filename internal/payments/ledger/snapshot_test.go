package ledger

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// beginRestore starts to restore the snapshot that the last commit of source names.
func beginRestore(tb testing.TB, destination, source *Ledger) application.Restorer {
	tb.Helper()
	commit := source.GetLastCommit()
	encoded, err := source.ReadSnapshotManifest(commit.SnapshotHeight)
	testutil.RequireNoError(tb, err)
	restorer, err := destination.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, encoded)
	testutil.RequireNoError(tb, err)
	return restorer
}

func readChunk(tb testing.TB, source *Ledger, index int) []byte {
	tb.Helper()
	chunk, err := source.ReadSnapshotChunk(source.GetLastCommit().SnapshotHeight, index)
	testutil.RequireNoError(tb, err)
	return chunk
}

func copyChunks(tb testing.TB, restorer application.Restorer, source *Ledger, indexes []int) {
	tb.Helper()
	for _, index := range slices.Backward(indexes) {
		testutil.RequireNoError(tb, restorer.WriteChunk(index, readChunk(tb, source, index)))
	}
}

func restoreSnapshot(tb testing.TB, destination, source *Ledger) {
	tb.Helper()
	restorer := beginRestore(tb, destination, source)
	copyChunks(tb, restorer, source, restorer.ListMissingChunks())
	testutil.RequireNoError(tb, restorer.Finish())
}

func TestRestoreFromEveryEarlierHeight(t *testing.T) {
	blocks, _ := generateChain(t, 8, 50)
	source := openInDirectory(t, t.TempDir())
	testutil.RequireNoError(t, blocks.executeThrough(t, source, 28))
	for height := range chain.Height(24) {
		l := openInDirectory(t, t.TempDir())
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
	l, commit := openInDirectory(t, t.TempDir()), source.GetLastCommit()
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
		chunk := readChunk(t, source, index)
		changed := slices.Clone(chunk)
		changed[len(changed)-1]++
		for _, wrong := range [][]byte{nil, changed, chunk[1:], append(chunk, 0), readChunk(t, source, index-1)} {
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

	l = openInDirectory(t, l.config.Directory)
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
	l := openInDirectory(t, t.TempDir())
	restorer := beginRestore(t, l, source)
	copyChunks(t, restorer, source, restorer.ListMissingChunks()[2:])
	restorer.Abort()
	blocks.checkContinuation(t, l)
	testutil.RequireNoError(t, l.Flush())
	_, err := os.Stat(l.directory.getPath(formatFileName(restoreFilePrefix, 24)))
	requireErrorIs(t, err, os.ErrNotExist)
}

func TestCommittedSnapshotsAreServedAndOldFilesRemoved(t *testing.T) {
	blocks, _ := generateChain(t, 11, 100)
	l := openInDirectory(t, t.TempDir())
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
			if encoded, err := l.ReadSnapshotManifest(named.SnapshotHeight); named.SnapshotHeight != 0 && hashManifest(encoded) != named.SnapshotRoot {
				t.Fatalf("at height %d the snapshot at %d does not match its root: %v", height, named.SnapshotHeight, err)
			}
		}
		entries, err := os.ReadDir(l.config.Directory)
		testutil.RequireNoError(t, err)
		var size int64
		for _, entry := range entries {
			information, err := entry.Info()
			testutil.RequireNoError(t, err)
			size += information.Size()
		}
		if len(entries) > 5 || size > l.GetDiskUsage() {
			t.Fatalf("%d files have %d bytes, expected at most 5 files and %d bytes", len(entries), size, l.GetDiskUsage())
		}
	}
	for _, request := range [][2]int{{8, 0}, {100, 0}, {96, -1}, {96, 1000}} {
		_, err := l.ReadSnapshotChunk(chain.Height(request[0]), request[1])
		requireErrorIs(t, err, application.ErrSnapshotUnavailable)
	}
}

// The commit hash covers the payload, outcome tree, record and manifest formats.
func TestCommitGoldenVector(t *testing.T) {
	_, l := generateChain(t, 12, 20)
	const expected = "34cbcef9098ebba9aba3072d238b1861ef395fb6b8c2803f700d8a0e0c7db2e7"
	if commit := l.GetLastCommit(); commit.ComputeHash().String() != expected {
		t.Fatalf("commit hash is %s, expected %s", commit.ComputeHash(), expected)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	_, l := generateChain(f, 12, 12)
	valid, err := l.ReadSnapshotManifest(8)
	testutil.RequireNoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := decodeManifest(encoded, hashManifest(encoded), l.config.Network.ChainID, 8, l.limits.chunkSize)
		if err == nil && !slices.Equal(m.encodeManifest(), encoded) {
			t.Fatalf("manifest %x encodes as %x", encoded, m.encodeManifest())
		}
	})
}

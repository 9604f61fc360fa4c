package chunkstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const directory = "/records"

func newConfig(fileSystem storage.FS) Config {
	return Config{
		FS: fileSystem, Directory: directory, MaxFileBytes: 8 << 10, Logger: slog.New(slog.DiscardHandler),
		ReadCommit: func(height chain.Height) (chain.Commit, error) { return chain.Commit{Height: height}, nil },
	}
}

func buildChunk(height chain.Height, index int) []byte {
	return bytes.Repeat(fmt.Append(nil, height, "/", index), 10*index)
}

// buildRecord returns a record with the keys of the second height.
func buildRecord(height chain.Height) *Record {
	return &Record{
		Height: height, CommitHash: (&chain.Commit{Height: height}).ComputeHash(), Directory: fmt.Append(nil, height), ChunkCount: int(height % 7),
		Keys:        transfer.KeyRange{Start: transfer.Key{ExpiresAt: uint64(height)}, End: transfer.Key{ExpiresAt: uint64(height) + 1}},
		AppendChunk: func(buffer []byte, index int) []byte { return append(buffer, buildChunk(height, index)...) },
	}
}

func appendRecords(store *Store, first, last chain.Height) {
	for height := first; height <= last; height++ {
		store.AppendRecord(buildRecord(height))
	}
}

// listRecords returns the readable heights up to last. It fails the test if one has a wrong content.
func listRecords(t *testing.T, store *Store, last chain.Height) (found chain.HeightRanges) {
	t.Helper()
	for height := chain.Height(1); height <= last; height++ {
		checkRecord := func(record *Reader) error {
			if expected := buildRecord(height); record.Height != height || record.Keys != expected.Keys ||
				!bytes.Equal(record.Directory, expected.Directory) || record.GetChunkCount() != expected.ChunkCount {
				t.Fatalf("the record at height %d is %+v", height, record)
			}
			for index := range record.GetChunkCount() {
				if chunk, err := record.ReadChunk(index); err != nil {
					return err
				} else if !bytes.Equal(chunk, buildChunk(height, index)) {
					t.Fatalf("chunk %d at height %d is %q", index, height, chunk)
				}
			}
			return nil
		}
		hasHeight, heightErr := store.ReadByHeight(height, checkRecord)
		hasKey, keyErr := store.ReadByKey(transfer.Key{ExpiresAt: uint64(height), ID: chain.Hash{7}}, checkRecord)
		if heightErr != nil || keyErr != nil || hasHeight != hasKey {
			t.Fatalf("the reads of height %d give %t and %t, with the errors %v and %v", height, hasHeight, hasKey, heightErr, keyErr)
		}
		if count := len(found); hasHeight && count > 0 && found[count-1].Last == height-1 {
			found[count-1].Last = height
		} else if hasHeight {
			found = append(found, chain.HeightRange{First: height, Last: height})
		}
	}
	if size := storage.MeasureDirectory(store.config.FS, directory); size != store.GetDiskUsage() {
		t.Fatalf("the files have %d bytes, but the store counts %d", size, store.GetDiskUsage())
	}
	return found
}

func expectRecords(t *testing.T, store *Store, expected ...chain.HeightRange) {
	t.Helper()
	if found := listRecords(t, store, 100); found.String() != chain.HeightRanges(expected).String() {
		t.Fatalf("the store has the heights %s, expected %s", found, chain.HeightRanges(expected))
	}
}

func TestRecordsAreAppendedInsertedAndPruned(t *testing.T) {
	fileSystem := memfs.New(1)
	store := Open(newConfig(fileSystem))
	appendRecords(store, 1, 40)
	appendRecords(store, 50, 70)
	if gap := store.ClipToGap(chain.HeightRange{First: 1, Last: 99}, 45); gap != (chain.HeightRange{First: 41, Last: 49}) {
		t.Errorf("the gap is %v, expected 41 to 49", gap)
	}
	store.InsertRecords([]*Record{buildRecord(44), buildRecord(45)})
	store.InsertRecords([]*Record{buildRecord(49), buildRecord(50)})
	store.Close()
	fileSystem.Crash()
	store = Open(newConfig(fileSystem))
	defer store.Close()
	// A replay repeats the last heights.
	appendRecords(store, 60, 80)
	expectRecords(t, store, chain.HeightRange{First: 1, Last: 40}, chain.HeightRange{First: 44, Last: 45}, chain.HeightRange{First: 50, Last: 80})
	store.PruneFiles(func(heights chain.HeightRange) bool { return heights.Last < 50 })
	expectRecords(t, store, chain.HeightRange{First: 50, Last: 80})
}

func TestLowestFilesAreDeletedBeyondMaxBytes(t *testing.T) {
	config := newConfig(memfs.New(1))
	config.MaxBytes = 3 * config.MaxFileBytes
	store := Open(config)
	defer store.Close()
	appendRecords(store, 1, 100)
	if found := listRecords(t, store, 100); len(found) != 1 || found[0].First == 1 || found[0].Last != 100 || store.GetDiskUsage() > config.MaxBytes {
		t.Errorf("the store has the heights %s in %d bytes, expected the last ones in at most %d", found, store.GetDiskUsage(), config.MaxBytes)
	}
}

func TestPowerLossLeavesOnlyIntactRecords(t *testing.T) {
	lossCount := 0
	for seed := range uint64(100) {
		fileSystem := memfs.New(seed)
		store := Open(newConfig(fileSystem))
		fileSystem.CrashAt(1 + int(seed))
		appendRecords(store, 1, 60)
		if store.Close(); fileSystem.HasPendingFault() {
			t.Fatalf("the store has made fewer than %d operations", 1+seed)
		}
		fileSystem.Crash()
		store = Open(newConfig(fileSystem))
		if listRecords(t, store, 60).CountHeights() < 60 {
			lossCount++
		}
		appendRecords(store, 1, 60)
		expectRecords(t, store, chain.HeightRange{First: 1, Last: 60})
		store.Close()
	}
	if lossCount == 0 {
		t.Error("no crash has lost a record")
	}
}

func TestKilledProcessLosesNoRecord(t *testing.T) {
	fileSystem := memfs.New(1)
	killed := Open(newConfig(fileSystem))
	appendRecords(killed, 1, 5)
	fileSystem.Restart()
	expectRecords(t, Open(newConfig(fileSystem)), chain.HeightRange{First: 1, Last: 5})
}

func TestFailedWriteLosesOnlyItsRecord(t *testing.T) {
	fileSystem := memfs.New(1)
	store := Open(newConfig(fileSystem))
	defer store.Close()
	appendRecords(store, 1, 5)
	fileSystem.FailAt(1, syscall.ENOSPC)
	appendRecords(store, 6, 9)
	for height := chain.Height(1); height <= 9; height++ {
		if isFound, err := store.ReadByHeight(height, func(*Reader) error { return nil }); err != nil || isFound == (height == 6) {
			t.Errorf("the read of height %d gives %t and the error %v", height, isFound, err)
		}
	}
}

// writeOneFile returns the path and the content of a complete file with the heights 1 to 5.
func writeOneFile(tb testing.TB, fileSystem *memfs.FS) (string, []byte) {
	store := Open(newConfig(fileSystem))
	store.InsertRecords([]*Record{buildRecord(1), buildRecord(2), buildRecord(3), buildRecord(4), buildRecord(5)})
	store.Close()
	names, err := fileSystem.List(directory)
	testutil.RequireNoError(tb, err)
	path := filepath.Join(directory, names[0])
	content, err := storage.ReadFile(fileSystem, path)
	testutil.RequireNoError(tb, err)
	return path, content
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	fileSystem := memfs.New(1)
	path, content := writeOneFile(t, fileSystem)
	for offset := range content {
		content[offset] ^= 0x10
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, content))
		content[offset] ^= 0x10
		store := Open(newConfig(fileSystem))
		// Open writes a damaged header again.
		if count := listRecords(t, store, 5).CountHeights(); (count == 5) != (offset < headerSize) || store.GetErrorCount() > 1 {
			t.Fatalf("after damage at offset %d the store has %d records and %d errors", offset, count, store.GetErrorCount())
		}
	}
}

func TestRecordsOfAnotherChainOrOfReplacedBlocksAreNotServed(t *testing.T) {
	for _, change := range []func(*Config){
		func(config *Config) { config.ChainID[0]++ },
		func(config *Config) {
			config.ReadCommit = func(height chain.Height) (chain.Commit, error) {
				return chain.Commit{Height: height, OutcomeCount: 1}, nil
			}
		},
	} {
		fileSystem := memfs.New(1)
		writeOneFile(t, fileSystem)
		config := newConfig(fileSystem)
		change(&config)
		expectRecords(t, Open(config))
	}
}

func FuzzOpen(f *testing.F) {
	path, content := writeOneFile(f, memfs.New(1))
	f.Add(content)
	f.Add(content[:len(content)/2])
	f.Fuzz(func(t *testing.T, content []byte) {
		fileSystem := memfs.New(1)
		testutil.RequireNoError(t, fileSystem.CreateDirectory(directory))
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, content))
		listRecords(t, Open(newConfig(fileSystem)), 6)
	})
}

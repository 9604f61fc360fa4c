package samplestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	testDirectory = "/samples"
	lastHeight    = 30
)

var allHeights = chain.HeightRange{First: 1, Last: lastHeight}

func openStore(fileSystem storage.FS) *Store {
	return Open(Config{FS: fileSystem, Directory: testDirectory, MaxFileBytes: 1000, Logger: slog.New(slog.DiscardHandler)})
}

// listSamples samples the addresses 2, 3 and 7 at the multiples of those numbers.
func listSamples(height chain.Height) (samples []Sample) {
	for _, period := range []byte{7, 2, 3} {
		if height%chain.Height(period) == 0 {
			samples = append(samples, Sample{Address: chain.PublicKey{period}, Height: height, Proof: bytes.Repeat([]byte{period, byte(height)}, 40)})
		}
	}
	return samples
}

// writeBlocks syncs after every fourth block, and calls onSync then.
func writeBlocks(writer *Writer, heights chain.HeightRange, onSync func(chain.Height)) {
	for height := heights.First; height <= heights.Last; height++ {
		_ = writer.AddBlock(height, listSamples(height)) // checkSamples shows a failure.
		if height%4 == 0 {
			writer.Sync()
			onSync(height)
		}
	}
}

func writeAndClose(store *Store, heights chain.HeightRange) {
	writer := store.NewWriter()
	writeBlocks(writer, heights, func(chain.Height) {})
	writer.Close()
}

func acceptSample(*Sample) error { return nil }

// checkSamples requires that each query returns the nearest sample outside the gaps, and returns those.
func checkSamples(t *testing.T, store *Store) chain.HeightRanges {
	t.Helper()
	for _, period := range []byte{2, 3, 5, 7} {
		for height := chain.Height(1); height <= lastHeight; height++ {
			for _, query := range []Query{{Heights: chain.HeightRange{First: 1, Last: height}, IsDescending: true}, {Heights: chain.HeightRange{First: height, Last: lastHeight}}} {
				query.Address, query.Verify = chain.PublicKey{period}, acceptSample
				actual, err := store.FindSample(query)
				var expected Sample
				for candidate := query.Heights.First; candidate <= query.Heights.Last; candidate++ {
					for _, sample := range listSamples(candidate) {
						if sample.Address == query.Address && !store.ListGaps(allHeights).Contains(candidate) && (expected.Proof == nil || query.IsDescending) {
							expected = sample
						}
					}
				}
				if err != nil || actual.Height != expected.Height || !bytes.Equal(actual.Proof, expected.Proof) {
					t.Fatalf("the sample of address %d in %v is at height %d with error %v, expected %d", period, query.Heights, actual.Height, err, expected.Height)
				}
			}
		}
	}
	return store.ListGaps(allHeights)
}

func requireGaps(t *testing.T, store *Store, expected ...chain.HeightRange) {
	t.Helper()
	if gaps := checkSamples(t, store); !slices.Equal(gaps, expected) {
		t.Fatalf("the gaps are %s, expected %s", gaps, chain.HeightRanges(expected))
	}
}

func TestSecondWriterFillsTheGapsOfTheFirst(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(fileSystem)
	writer := store.NewWriter()
	writeBlocks(writer, chain.HeightRange{First: 3, Last: 9}, func(chain.Height) {})
	writeBlocks(writer, chain.HeightRange{First: 15, Last: lastHeight}, func(chain.Height) {})
	requireGaps(t, store, chain.HeightRange{First: 1, Last: 2}, chain.HeightRange{First: 10, Last: 14})
	writeAndClose(store, allHeights)
	requireGaps(t, store)
	writer.Close()
	requireGaps(t, openStore(fileSystem))
}

func TestFaultAtEachOperationLeavesOnlyGaps(t *testing.T) {
	for _, fault := range []error{memfs.ErrCrashed, syscall.EIO} {
		for count := 1; ; count++ {
			fileSystem := memfs.New(uint64(count))
			store := openStore(fileSystem)
			fileSystem.FailAt(count, fault)
			writer, syncedHeight := store.NewWriter(), chain.Height(0)
			writeBlocks(writer, allHeights, func(height chain.Height) {
				if fileSystem.HasPendingFault() {
					syncedHeight = height
				}
			})
			if writer.Close(); fileSystem.HasPendingFault() {
				break
			}
			isCrash := errors.Is(fault, memfs.ErrCrashed)
			if !isCrash {
				checkSamples(t, store)
			}
			fileSystem.Crash()
			store = openStore(fileSystem)
			if gaps := checkSamples(t, store); isCrash && len(gaps.Clip(1, syncedHeight)) != 0 {
				t.Fatalf("a crash at operation %d leaves the gaps %s, expected none up to height %d", count, gaps, syncedHeight)
			}
			writeAndClose(store, allHeights)
			requireGaps(t, openStore(fileSystem))
		}
	}
}

func TestDamagedByteLeavesOnlyGaps(t *testing.T) {
	intact := memfs.New(1)
	writeAndClose(openStore(intact), allHeights)
	names, err := intact.List(testDirectory)
	testutil.RequireNoError(t, err)
	path := filepath.Join(testDirectory, names[1])
	content, err := storage.ReadFile(intact, path)
	testutil.RequireNoError(t, err)
	gapCount := 0
	for offset := 0; offset < len(content); offset += 11 {
		fileSystem, damaged := intact.Clone(), slices.Clone(content)
		damaged[offset] ^= 1
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, damaged))
		gapCount += len(checkSamples(t, openStore(fileSystem)))
	}
	if gapCount == 0 {
		t.Error("no damage was detected")
	}
}

func TestRejectedSampleDiscardsTheActiveFile(t *testing.T) {
	store := openStore(memfs.New(1))
	writer := store.NewWriter()
	writeBlocks(writer, chain.HeightRange{First: 1, Last: 5}, func(chain.Height) {})
	sample, err := store.FindSample(Query{Address: chain.PublicKey{2}, Heights: allHeights, Verify: func(*Sample) error { return chain.ErrInvalid }})
	if sample.Proof != nil || err != nil {
		t.Fatalf("the sample is at height %d with error %v, expected none", sample.Height, err)
	}
	writeBlocks(writer, chain.HeightRange{First: 6, Last: lastHeight}, func(chain.Height) {})
	writer.Close()
	requireGaps(t, store, chain.HeightRange{First: 1, Last: 5})
}

// FuzzOpen gives each part of the input a valid checksum, since a random one ends every read.
func FuzzOpen(f *testing.F) {
	header := (&entry{height: 2, address: chain.PublicKey{2}, size: 1}).encodeHeader()
	f.Add(header, []byte{1}, append(header, make([]byte, 8)...), []byte{7: 9, 15: 1})
	f.Fuzz(func(t *testing.T, header, proof, indexEntry, trailer []byte) {
		fileSystem := memfs.New(1)
		written := openStore(fileSystem).newFile(fmt.Sprintf(fileNameFormat, 1, 1), 1)
		var content []byte
		for _, part := range [][]byte{header, proof, indexEntry, trailer} {
			content = written.seed.appendFrame(content, 0, part)
		}
		testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory(testDirectory), storage.WriteFile(fileSystem, written.path, content)))
		sample, err := openStore(fileSystem).FindSample(Query{Address: chain.PublicKey{2}, Heights: allHeights, Verify: acceptSample})
		if err != nil || !bytes.Contains(content, sample.Proof) {
			t.Errorf("the proof is %x with error %v, expected a part of the file or none", sample.Proof, err)
		}
	})
}

package blockindex

import (
	"context"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	testDirectory = "/index"
	testTimeout   = 30 * time.Second
)

// fakeStore has keysPerBlock unique keys in each block, and hotKey twice in every third block.
type fakeStore struct {
	keysPerBlock   int
	earliest, last atomic.Uint64
}

var hotKey = Key{31: 1}

func getKey(height chain.Height, position int) *Key {
	var key Key
	binary.BigEndian.PutUint64(key[:], uint64(height))
	binary.BigEndian.PutUint32(key[24:], uint32(position))
	return &key
}

func newFakeStore(keysPerBlock int, earliest, last uint64) *fakeStore {
	store := &fakeStore{keysPerBlock: keysPerBlock}
	store.earliest.Store(earliest)
	store.last.Store(last)
	return store
}

func (f *fakeStore) getRange() (earliest, last chain.Height) {
	return chain.Height(f.earliest.Load()), chain.Height(f.last.Load())
}

func (f *fakeStore) listRanges() chain.HeightRanges {
	return chain.HeightRanges{{First: 1, Last: math.MaxUint64}}.Clip(f.getRange())
}

func (f *fakeStore) visitKeys(height chain.Height, visit func(*Key)) error {
	if earliest, last := f.getRange(); height < earliest || height > last {
		return fmt.Errorf("height %d is not stored", height)
	}
	key := getKey(height, 0)
	for position := range f.keysPerBlock {
		binary.BigEndian.PutUint32(key[24:], uint32(position))
		visit(key)
	}
	if height%3 == 0 {
		visit(&hotKey)
		visit(&hotKey)
	}
	return nil
}

func (f *fakeStore) getConfig(fileSystem storage.FS, maxSegmentBytes int64) Config {
	return Config{
		FS: fileSystem, Directory: testDirectory, ListRanges: f.listRanges, VisitKeys: f.visitKeys,
		MaxSegmentBytes: maxSegmentBytes, Logger: slog.New(slog.DiscardHandler),
	}
}

func openIndex(tb testing.TB, config Config) *Index {
	tb.Helper()
	index, err := Open(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = index.Close() })
	return index
}

// waitUntilIdle waits until the index covers the store and has no maintenance left.
func waitUntilIdle(tb testing.TB, index *Index) {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), testTimeout)
	defer cancel()
	index.NotifyChanged()
	if err := errors.Join(index.WaitUntilCovered(ctx, 1, math.MaxUint64), index.coverageChanged.WaitUntil(ctx, func() bool { return !index.needsMaintenance() })); err != nil {
		tb.Fatalf("the index is not idle: %v, %+v", err, index.GetStats())
	}
}

// checkLookups compares random look-ups with the definition of the fake store.
func checkLookups(t *testing.T, index *Index, store *fakeStore) {
	t.Helper()
	waitUntilIdle(t, index)
	earliest, last := store.getRange()
	random := rand.New(rand.NewPCG(uint64(earliest), uint64(last)))
	for range 200 {
		height, position := 1+chain.Height(random.Uint64N(uint64(last))), random.IntN(2*store.keysPerBlock)
		var expected []chain.Height
		if height >= earliest && position < store.keysPerBlock {
			expected = []chain.Height{height}
		}
		if heights, isComplete := index.FindHeights(getKey(height, position), 0, last, 10); !isComplete || !slices.Equal(heights, expected) {
			t.Fatalf("key %d of block %d is at %v (complete %t), expected %v", position, height, heights, isComplete, expected)
		}

		through, limit := min(last, height+chain.Height(random.IntN(3000))), 1+random.IntN(700)
		expected = nil
		for hot := (max(height, earliest) + 2) / 3 * 3; hot <= through && len(expected) < limit; hot += 3 {
			expected = append(expected, hot)
		}
		if heights, _ := index.FindHeights(&hotKey, height, through, limit); !slices.Equal(heights, expected) {
			t.Fatalf("the hot key in [%d, %d] is at %v, expected %v", height, through, heights, expected)
		}
	}
}

func TestEveryStoredRangeIsIndexed(t *testing.T) {
	config := newFakeStore(2, 1, 9000).getConfig(memfs.New(1), 1<<20)
	stored := chain.HeightRanges{{First: 1, Last: 10}, {First: 50, Last: 50}, {First: 769, Last: 9000}}
	config.ListRanges = func() chain.HeightRanges { return stored }
	index := openIndex(t, config)
	waitUntilIdle(t, index)
	for height := range chain.Height(800) {
		heights, isComplete := index.FindHeights(getKey(height, 1), 1, 9000, 2)
		if !isComplete || slices.Contains(heights, height) != stored.Contains(height) {
			t.Fatalf("the key of block %d is at %v (complete %t)", height, heights, isComplete)
		}
	}
}

func TestLookupsAcrossFlushesMergesAndRestarts(t *testing.T) {
	fileSystem, store := memfs.New(1), newFakeStore(2, 1, 0)
	for _, last := range []uint64{10, 5000, 5001, 80_000} {
		index := openIndex(t, store.getConfig(fileSystem, 1<<30))
		store.last.Store(last)
		checkLookups(t, index, store)
		if err := index.Close(); err != nil {
			t.Fatal(err)
		}
	}
	index := openIndex(t, store.getConfig(fileSystem, 1<<30))
	waitUntilIdle(t, index)
	if stats := index.GetStats(); index.segments[0].level == 0 || stats.SegmentCount > mergeWidth || stats.DiskBytes != fileSystem.GetUsage() || stats.ErrorCount != 0 {
		t.Errorf("stats are %+v with %d bytes on disk, expected merged segments and equal sizes", stats, fileSystem.GetUsage())
	}
}

func TestDiskUsageFollowsPruning(t *testing.T) {
	const keysPerBlock, retainedBlocks, maxSegmentBytes = 100, 300, 32 << 10
	fileSystem, store := memfs.New(2), newFakeStore(keysPerBlock, 1, 0)
	index := openIndex(t, store.getConfig(fileSystem, maxSegmentBytes))
	for last := uint64(500); last <= 5000; last += 500 {
		store.last.Store(last)
		waitUntilIdle(t, index)
		store.earliest.Store(last - retainedBlocks)
		checkLookups(t, index, store)
		if usage := fileSystem.GetUsage(); usage > 2*retainedBlocks*keysPerBlock*entrySize {
			t.Fatalf("the index occupies %d bytes at height %d", usage, last)
		}
	}
}

func TestSnapshotJumpAndBackfill(t *testing.T) {
	store := newFakeStore(20, 1, 100)
	config := store.getConfig(memfs.New(3), 1<<20)
	config.IsArchived = func(chain.HeightRange) bool { return true }
	index := openIndex(t, config)
	checkLookups(t, index, store)
	store.earliest.Store(9001)
	store.last.Store(9100)
	for _, earliest := range []uint64{9001, 8999, 3000, 1} {
		store.earliest.Store(earliest)
		checkLookups(t, index, store)
	}
}

func TestOnlyArchivedAndStoredHeightsAreKept(t *testing.T) {
	index := &Index{config: Config{IsArchived: func(heights chain.HeightRange) bool { return heights.First <= 200 && heights.Last >= 100 }}}
	stored := chain.HeightRanges{{First: 150, Last: 210}, {First: 900, Last: 1000}}
	for heights, expected := range map[heightRange]bool{
		{1, 100}: true, {1, 101}: false, {210, 300}: false, {211, 900}: true, {211, 901}: false, {1001, 1100}: false,
	} {
		if isPruned := index.isPruned(heights, stored); isPruned != expected {
			t.Errorf("isPruned(%v) is %t, expected %t", heights, isPruned, expected)
		}
	}
}

func TestDamagedFilesAreRebuilt(t *testing.T) {
	for name, damage := range map[string]func(file storage.File) error{
		"header": func(file storage.File) error { _, err := file.WriteAt([]byte{0xff}, 20); return err },
		"entry":  func(file storage.File) error { _, err := file.WriteAt([]byte{1, 2, 3}, pageSize+3); return err },
		"length": func(file storage.File) error { return file.Truncate(pageSize + 100) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, store := memfs.New(4), newFakeStore(10, 1, 300)
			index := openIndex(t, store.getConfig(fileSystem, pageSize))
			waitUntilIdle(t, index)
			path := index.segments[0].path
			file, err := fileSystem.Open(path)
			if err == nil {
				err = errors.Join(index.Close(), damage(file))
			}
			if err != nil {
				t.Fatal(err)
			}
			index = openIndex(t, store.getConfig(fileSystem, pageSize))
			for position := range store.keysPerBlock {
				if heights, isComplete := index.FindHeights(getKey(1, position), 0, 300, 10); isComplete && len(heights) != 1 {
					t.Fatalf("a damaged index reports the complete result %v", heights)
				}
			}
			checkLookups(t, index, store)
			if count := index.GetStats().ErrorCount; count == 0 {
				t.Error("the damage was not detected")
			}
		})
	}
}

func TestCrashAtEveryFileOperation(t *testing.T) {
	// The blocks fill eight tables, so the operations include one merge.
	store := newFakeStore(1, 1, 0)
	for operation, hasCrashed := 1, true; hasCrashed; operation++ {
		fileSystem := memfs.New(uint64(operation))
		store.last.Store(0)
		index := openIndex(t, store.getConfig(fileSystem, 1<<30))
		fileSystem.CrashAt(operation)
		store.last.Store(mergeWidth * maxTableBlocks)
		index.NotifyChanged()
		for deadline := time.Now().Add(testTimeout); fileSystem.HasPendingFault() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if names, _ := fileSystem.List(testDirectory); len(names) == 1 && names[0] == fmt.Sprintf("%020d-%020d.index", 1, mergeWidth*maxTableBlocks) {
				break
			}
		}
		_ = index.Close() // The file system is down.
		if hasCrashed = !fileSystem.HasPendingFault(); !hasCrashed {
			if operation < 4*mergeWidth {
				t.Fatalf("only %d operations ran", operation)
			}
			break
		}
		fileSystem.Restart()
		checkLookups(t, openIndex(t, store.getConfig(fileSystem, 1<<30)), store)
	}
}

func TestRemovedDirectoryIsCreatedAgain(t *testing.T) {
	store := newFakeStore(100, 1, 0)
	config := store.getConfig(storage.OSFS{}, pageSize)
	config.Directory = t.TempDir()
	index := openIndex(t, config)
	testutil.RequireNoError(t, os.Remove(config.Directory))
	store.last.Store(20)
	checkLookups(t, index, store)
	if stats := index.GetStats(); stats.ErrorCount != 0 || stats.SegmentCount == 0 {
		t.Errorf("stats are %+v, expected segments and no error", stats)
	}
}

func TestFailedWriteIsRetried(t *testing.T) {
	fileSystem, store := memfs.New(5), newFakeStore(100, 1, 0)
	index := openIndex(t, store.getConfig(fileSystem, pageSize))
	fileSystem.FailAt(2, syscall.ENOSPC)
	store.last.Store(50)
	if checkLookups(t, index, store); index.GetStats().ErrorCount != 1 {
		t.Errorf("stats are %+v, expected one error", index.GetStats())
	}
}

func TestSegmentGoldenVector(t *testing.T) {
	header := segmentHeader{heightRange: heightRange{5, 7}, key: hashKey{1}, entryCount: 3}
	block, err := aes.NewCipher(header.key[:])
	if err != nil {
		t.Fatal(err)
	}
	keys, source := hasher{cipher: block}, newTable(header.first, 0)
	source.addBlock([]uint64{keys.computeHash(getKey(5, 0)), keys.computeHash(&hotKey)})
	source.addBlock([]uint64{keys.computeHash(&hotKey)})
	fileSystem := memfs.New(0)
	if err := fileSystem.CreateDirectory(testDirectory); err != nil {
		t.Fatal(err)
	}
	written, err := writeSegment(fileSystem, testDirectory, 9, header, source.iterateSorted(), func() error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	content, err := storage.ReadFile(fileSystem, written.path)
	const expected = "77f15506bd7d42e4103ab0d958f7567156fdad8bf1046b5a9c32ab7841967bbf"
	if digest := sha256.Sum256(content); err != nil || hex.EncodeToString(digest[:]) != expected {
		t.Errorf("the file has the digest %x (error %v), expected %s", digest, err, expected)
	}
}

// FuzzSegment gives the reader pages with valid checksums and arbitrary content.
func FuzzSegment(f *testing.F) {
	for _, entryCount := range []int64{0, 1, entriesPerPage, 2 * entriesPerPage} {
		header := segmentHeader{heightRange: heightRange{1, 9}, entryCount: entryCount}
		f.Add(header.appendHeader(nil), []byte{0, 0, 0, 0, 0, 0, 0, 3, 0xff}, uint64(0))
	}
	f.Fuzz(func(t *testing.T, header, entries []byte, hash uint64) {
		var pages [2]page
		copy(pages[0][:], header)
		copy(pages[1][:], entries)
		pages[0].sealPage(0, 0)
		pages[1].sealPage(0, 1)
		fileSystem, path := memfs.New(0), filepath.Join(testDirectory, "fuzz")
		if err := errors.Join(fileSystem.CreateDirectory(testDirectory), storage.WriteFile(fileSystem, path, slices.Concat(pages[0][:], pages[1][:]))); err != nil {
			t.Fatal(err)
		}
		opened, err := openSegment(fileSystem, path, 0)
		if err != nil {
			return
		}
		heights, err := opened.appendHeights(nil, hash&^offsetMask, 0, 10)
		if len(heights) > 10 || (err != nil) != opened.isDamaged.Load() {
			t.Fatalf("the search returned %d heights and the error %v", len(heights), err)
		}
	})
}

func openBenchmarkIndex(b *testing.B, store *fakeStore) *Index {
	config := store.getConfig(storage.OSFS{}, 8<<30)
	config.Directory = b.TempDir()
	return openIndex(b, config)
}

// BenchmarkAdd times hashing, insertion, flushes and merges, including the throttle's sleeps.
func BenchmarkAdd(b *testing.B) {
	store := newFakeStore(2000, 1, 0)
	index := openBenchmarkIndex(b, store)
	for b.Loop() {
		store.last.Add(1000)
		waitUntilIdle(b, index)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(store.last.Load()*2000), "ns/key")
}

func BenchmarkFind(b *testing.B) {
	for _, blockCount := range []uint64{500, 5000, 25_000} {
		store := newFakeStore(2000, 1, 0)
		b.Run(fmt.Sprintf("keys=%dM", blockCount/500), func(b *testing.B) {
			index := openBenchmarkIndex(b, store)
			store.last.Store(blockCount)
			waitUntilIdle(b, index)
			random := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				if heights, _ := index.FindHeights(getKey(chain.Height(1+random.Uint64N(blockCount)), random.IntN(2000)), 0, chain.Height(blockCount), 64); len(heights) == 0 {
					b.Fatal("the key is missing")
				}
			}
			b.ReportMetric(float64(index.GetStats().SegmentCount), "segments")
		})
	}
}

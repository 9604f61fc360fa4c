package statefile

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const testKeyBits = 20

func createMappedFile(tb testing.TB) (storage.File, storage.Mapping) {
	file, err := memfs.New(1).Create("file")
	testutil.RequireNoError(tb, err)
	mapping, err := file.Map(0)
	testutil.RequireNoError(tb, err)
	return file, mapping
}

// writeTestRun gives each key its position as the value.
func writeTestRun(tb testing.TB, keys []uint32) (storage.File, *Run) {
	file, mapping := createMappedFile(tb)
	format := RunFormat{KeyBits: testKeyBits, ValueSize: 4, Capacity: len(keys) * 3 / 2, Salt: 7}
	writer := NewRunWriter(file, format)
	for position, key := range keys {
		testutil.RequireNoError(tb, writer.AppendEntry(key, binary.BigEndian.AppendUint32(nil, uint32(position))))
	}
	testutil.RequireNoError(tb, writer.FinishRun())
	return file, new(NewRun(format, "file", mapping, len(keys)))
}

func drawSortedKeys(random *rand.Rand, count int, keyRange uint32) []uint32 {
	keys, first := make([]uint32, count), random.Uint32N(1<<testKeyBits-keyRange+1)
	for index := range keys {
		keys[index] = first + random.Uint32N(keyRange)
	}
	slices.Sort(keys)
	return keys
}

// checkSeek fails the test unless the search for key has the right result or finds damage.
func checkSeek(tb testing.TB, run *Run, keys []uint32, key uint32) error {
	var cursor Cursor
	if err := cursor.SeekKey(run, key); errors.Is(err, ErrCorrupt) {
		return err
	}
	position, _ := slices.BinarySearch(keys, key)
	if position == len(keys) && cursor.GetKey() == EndKey {
		return nil
	}
	if found := binary.BigEndian.Uint32(cursor.GetValue()); int(found) != position || cursor.GetKey() != keys[position] {
		tb.Fatalf("the search for key %d found entry %d, expected entry %d", key, found, position)
	}
	return nil
}

func TestSeekMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// 15 entries fill a block, and the largest run takes more than one write.
	for _, count := range []int{0, 1, 14, 15, 16, 30, 1000, 300_000} {
		for _, keyRange := range []uint32{1, 20, 5000, 1 << testKeyBits} {
			keys := drawSortedKeys(random, count, keyRange)
			_, run := writeTestRun(t, keys)
			searched := []uint32{0, 1<<testKeyBits - 1}
			for range min(3*count, 500) {
				searched = append(searched, (keys[random.IntN(count)]+random.Uint32N(3)-1)%(1<<testKeyBits))
			}
			for _, key := range searched {
				testutil.RequireNoError(t, checkSeek(t, run, keys, key))
			}
		}
	}
}

func TestDamagedDirectoryHidesNoEntry(t *testing.T) {
	keys := drawSortedKeys(rand.New(rand.NewPCG(2, 2)), 100, 1<<testKeyBits)
	_, run := writeTestRun(t, keys)
	detectedCount := 0
	for bit := range 8 * len(run.directory) {
		run.directory[bit/8] ^= 1 << (bit % 8)
		for _, key := range keys {
			if checkSeek(t, run, keys, key) != nil {
				detectedCount++
			}
		}
		run.directory[bit/8] ^= 1 << (bit % 8)
	}
	if detectedCount == 0 {
		t.Fatal("no changed bit affected a search")
	}
}

func TestMergeVisitsEqualKeysInSourceOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	var sources []Source
	var expected, visited []uint64
	for sourceIndex := range 9 {
		source := &SliceSource{ValueSize: 4}
		for _, key := range drawSortedKeys(rand.New(rand.NewPCG(0, 0)), random.IntN(40), 50) {
			expected = append(expected, uint64(key)<<32|uint64(sourceIndex))
			source.Entries = binary.BigEndian.AppendUint64(source.Entries, expected[len(expected)-1])
		}
		sources = append(sources, source)
	}
	testutil.RequireNoError(t, MergeSources(sources, func(key uint32, value []byte) error {
		visited = append(visited, uint64(key)<<32|uint64(binary.BigEndian.Uint32(value)))
		return nil
	}))
	if slices.Sort(expected); !slices.Equal(visited, expected) {
		t.Fatalf("visited %x, expected %x", visited, expected)
	}
}

func TestBlockFromAnotherPositionOrFileIsRejected(t *testing.T) {
	format, content := ArrayFormat{BlockSize: 32, Salt: 1000}, make([]byte, 32)
	for name, stored := range map[string][]byte{
		"intact":   format.AppendBlocks(nil, content, 0),
		"position": format.AppendBlocks(nil, content, 32),
		"file":     ArrayFormat{BlockSize: 32, Salt: 5}.AppendBlocks(nil, content, 0),
		"zeros":    make([]byte, format.GetStoredSize(32)),
	} {
		file, mapping := createMappedFile(t)
		_, err := file.WriteAt(stored, 0)
		testutil.RequireNoError(t, err)
		array := NewArray(format, "file", mapping, len(content))
		if err := array.ReadRange(content, 0); errors.Is(err, ErrCorrupt) == (name == "intact") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func FuzzSeekInDamagedRun(f *testing.F) {
	keys := drawSortedKeys(rand.New(rand.NewPCG(4, 4)), 100, 5000)
	f.Add(uint16(140), uint32(1), keys[3])
	f.Fuzz(func(t *testing.T, offset uint16, damage, key uint32) {
		file, run := writeTestRun(t, keys)
		lastOffset := run.format.GetStoredSize(len(keys)) - 4
		_, err := file.WriteAt(binary.BigEndian.AppendUint32(nil, damage), int64(min(int(offset), lastOffset)))
		testutil.RequireNoError(t, err)
		_ = checkSeek(t, run, keys, key%(1<<testKeyBits))
	})
}

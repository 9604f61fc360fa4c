package replay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// idGenerators has uniform ids, and the distributions that an interpolation handles worst.
var idGenerators = map[string]func(random *rand.Rand, serial uint64) chain.Hash{
	"uniform": generateUniformID,
	"equal prefixes": func(random *rand.Rand, serial uint64) chain.Hash {
		id := generateUniformID(random, serial)
		binary.BigEndian.PutUint64(id[:], -random.Uint64N(3))
		return id
	},
	"ascending": func(_ *rand.Rand, serial uint64) (id chain.Hash) {
		binary.BigEndian.PutUint64(id[:], serial)
		return id
	},
	"descending": func(_ *rand.Rand, serial uint64) (id chain.Hash) {
		binary.BigEndian.PutUint64(id[:], ^serial)
		return id
	},
}

func generateUniformID(random *rand.Rand, _ uint64) (id chain.Hash) {
	for word := range slices.Chunk(id[:], 8) {
		binary.BigEndian.PutUint64(word, random.Uint64())
	}
	return id
}

// modelState is the naive state after one block.
type modelState struct {
	keys    []transfer.Key
	sealEnd transfer.Key
	second  uint64
}

func (m *modelState) encodeKeys() []byte {
	var encoded []byte
	for keys := m.keys; len(keys) > 0; {
		count := slices.IndexFunc(keys, func(key transfer.Key) bool { return key.ExpiresAt != keys[0].ExpiresAt })
		if count < 0 {
			count = len(keys)
		}
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, keys[0].ExpiresAt), uint32(count))
		for _, key := range keys[:count] {
			encoded = append(encoded, key.ID[:]...)
		}
		keys = keys[count:]
	}
	return encoded
}

func readSnapshot(t testing.TB, snapshot *Snapshot) []byte {
	t.Helper()
	encoded, err := io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.GetSize()))
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func readSet(source io.Reader) (*Set, error) {
	set := NewSet()
	return set, set.ReadUpdate(source, transfer.Key{})
}

func TestUpdatesRebuildTheSet(t *testing.T) {
	r := &modelRun{T: t, random: rand.New(rand.NewPCG(9, 9)), generateID: generateUniformID, set: NewSet(), states: []modelState{{second: 100}}}
	var updates [][]byte
	var updateSize, wholeSize int
	for range 100 {
		r.speculateBlock()
		r.executeBlock()
		updates = append(updates, readSnapshot(t, r.set.FreezeUpdate()))
		rebuilt := NewSet()
		for _, update := range updates {
			testutil.RequireNoError(t, rebuilt.ReadUpdate(bytes.NewReader(update), r.states[0].sealEnd))
		}
		expected := r.states[0].encodeKeys()
		if !bytes.Equal(readSnapshot(t, rebuilt.Freeze()), expected) || rebuilt.GetSize() != len(expected) {
			t.Fatalf("%d updates give %d bytes that differ from the %d expected", len(updates), rebuilt.GetSize(), len(expected))
		}
		updateSize, wholeSize = updateSize+len(updates[len(updates)-1]), wholeSize+len(expected)
	}
	if size := r.set.FreezeUpdate().GetSize(); size != 0 || updateSize >= wholeSize {
		t.Fatalf("a repeated update has %d bytes and all have %d, expected 0 and less than the %d of the whole sets", size, updateSize, wholeSize)
	}
}

// modelRun holds a set with speculated changes. states has the naive state of the set and then of each change.
type modelRun struct {
	*testing.T
	random     *rand.Rand
	generateID func(*rand.Rand, uint64) chain.Hash
	serial     uint64
	set        *Set
	changes    []*Change
	states     []modelState

	shortenedCount int
}

func (r *modelRun) speculateBlock() {
	parent, change := r.states[len(r.states)-1], new(Change)
	next := modelState{keys: slices.Clone(parent.keys), second: parent.second + []uint64{0, 0, 0, 0, 0, 1, 1, 1, 1, 9}[r.random.IntN(10)]}
	change.Reset(r.set, r.changes)
	var offered []transfer.Key
	for range r.random.IntN(200) {
		r.serial++
		offered = append(offered, transfer.Key{ExpiresAt: next.second + r.random.Uint64N(3), ID: r.generateID(r.random, r.serial)})
		if known := [][]transfer.Key{parent.keys, offered}[r.random.IntN(2)]; len(known) > 0 {
			if old := known[r.random.IntN(len(known))]; old.ExpiresAt >= next.second {
				offered = append(offered, old)
			}
		}
	}
	change.OfferKeys(offered)
	isOrdered := map[transfer.Key]bool{}
	for _, key := range parent.keys {
		isOrdered[key] = true
	}
	for position, key := range offered {
		if change.IsOrdered(position) != isOrdered[key] {
			r.Fatalf("IsOrdered is %t for key %v, expected %t", !isOrdered[key], key, isOrdered[key])
		}
		// Execution drops some entries.
		if !isOrdered[key] && r.random.IntN(10) != 0 {
			change.AddKey(position)
			next.keys, isOrdered[key] = append(next.keys, key), true
		}
	}
	if change.GetSetSize() != len(next.keys) {
		r.Fatalf("set size is %d, expected %d", change.GetSetSize(), len(next.keys))
	}
	slices.SortFunc(next.keys, transfer.CompareKeys)
	next.sealEnd = transfer.Key{ExpiresAt: next.second}
	maxCount := 1 + r.random.IntN(400)
	commit := chain.Commit{Time: chain.Timestamp(next.second*1000 - 1 - r.random.Uint64N(1000))}
	change.SealExpired(chain.Hash{}, &chain.Commit{SealEndTime: parent.sealEnd.ExpiresAt, SealEndID: parent.sealEnd.ID}, &commit, maxCount)
	count, _ := slices.BinarySearchFunc(next.keys, next.sealEnd, transfer.CompareKeys)
	if count > maxCount {
		count, next.sealEnd = maxCount, next.keys[maxCount]
		r.shortenedCount++
	}
	var expectedRoot chain.Hash
	if sealed := (transfer.KeyRange{Start: parent.sealEnd, End: next.sealEnd}); sealed.Start != sealed.End {
		expectedRoot = transfer.BuildSeal(chain.Hash{}, transfer.Segment{KeyRange: sealed, Keys: next.keys[:count]}).GetRoot()
	}
	if end := transfer.GetSealEnd(&commit); end != next.sealEnd || commit.SealRoot != expectedRoot {
		r.Fatalf("the seal has end %v and root %s, expected %v and %s", end, commit.SealRoot, next.sealEnd, expectedRoot)
	}
	next.keys = next.keys[count:]
	r.changes, r.states = append(r.changes, change), append(r.states, next)
}

func (r *modelRun) executeBlock() {
	r.set.ApplyChange(r.changes[0])
	r.changes, r.states = r.changes[1:], r.states[1:]
	if expected := r.states[0].keys; r.set.Len() != len(expected) || !slices.Equal(slices.Collect(r.set.ListKeys()), expected) {
		r.Fatalf("the %d keys differ from the %d expected", r.set.Len(), len(expected))
	}
}

func TestSetMatchesNaiveModel(t *testing.T) {
	for name, generateID := range idGenerators {
		t.Run(name, func(t *testing.T) {
			r := &modelRun{T: t, random: rand.New(rand.NewPCG(1, 2)), generateID: generateID, set: NewSet(), states: []modelState{{second: 100}}}
			expectedEncodings := map[*Snapshot][]byte{}
			for range 1000 {
				switch action := r.random.IntN(20); {
				case action == 0:
					depth := r.random.IntN(len(r.states))
					r.changes, r.states = r.changes[:depth], r.states[:depth+1]
				case action == 1:
					expectedEncodings[r.set.Freeze()] = r.states[0].encodeKeys()
				case action == 2:
					var err error
					if r.set, err = readSet(bytes.NewReader(readSnapshot(t, r.set.Freeze()))); err != nil {
						t.Fatal(err)
					}
				case action == 3:
					// The cleanup of this snapshot runs during later changes.
					r.set.Freeze()
					runtime.GC()
				case action < 12 && len(r.changes) > 0:
					r.executeBlock()
				default:
					r.speculateBlock()
				}
			}
			for snapshot, expected := range expectedEncodings {
				if !bytes.Equal(readSnapshot(t, snapshot), expected) {
					t.Fatalf("a snapshot of %d bytes differs from the %d expected", snapshot.GetSize(), len(expected))
				}
			}
			if r.shortenedCount == 0 || len(expectedEncodings) == 0 {
				t.Fatalf("%d seals were shortened and %d snapshots taken, expected some of each", r.shortenedCount, len(expectedEncodings))
			}
		})
	}
}

func buildUniformSet(secondCount, idsPerSecond int) *Set {
	random, set := rand.New(rand.NewPCG(3, 4)), NewSet()
	keys := make([]transfer.Key, secondCount*idsPerSecond)
	for index := range keys {
		keys[index] = transfer.Key{ExpiresAt: uint64(index / idsPerSecond), ID: generateUniformID(random, 0)}
	}
	for block := range slices.Chunk(keys, 1+idsPerSecond/20) {
		slices.SortFunc(block, transfer.CompareKeys)
		set.insertKeys(block)
	}
	return set
}

func TestKeysOfOneBlockAreSortedAcrossDistantExpiries(t *testing.T) {
	random, set := rand.New(rand.NewPCG(7, 8)), NewSet()
	var keys []transfer.Key
	for range 50 {
		for _, expiresAt := range []uint64{1 << 40, 1<<16 + 1, 1 << 16, 1<<16 - 1, 1, 0} {
			keys = append(keys, transfer.Key{ExpiresAt: expiresAt, ID: generateUniformID(random, 0)})
		}
	}
	change := new(Change)
	change.Reset(set, nil)
	change.OfferKeys(keys)
	set.insertKeys(change.added.keys)
	if slices.SortFunc(keys, transfer.CompareKeys); !slices.Equal(slices.Collect(set.ListKeys()), keys) {
		t.Fatal("the keys of the set differ from the sorted keys of the block")
	}
}

func TestPagesStayThreeQuartersFull(t *testing.T) {
	for _, count := range []int{2000, 3000, 5000, 22_000, 30_000} {
		if slotCount := pageCapacity * len(buildUniformSet(1, count).buckets[0].pages); 4*count < 3*slotCount {
			t.Errorf("%d ids take %d slots, expected at most %d", count, slotCount, 4*count/3)
		}
	}
}

func TestSnapshotImplementsReaderAt(t *testing.T) {
	set := buildUniformSet(3, 70)
	snapshot, model := set.Freeze(), modelState{keys: slices.Collect(set.ListKeys())}
	if err := iotest.TestReader(io.NewSectionReader(snapshot, 0, snapshot.GetSize()), model.encodeKeys()); err != nil {
		t.Fatal(err)
	}
	if count, err := snapshot.ReadAt(make([]byte, 9), snapshot.GetSize()-4); count != 4 || !errors.Is(err, io.EOF) {
		t.Fatalf("a read across the end returned %d bytes and %v, expected 4 and io.EOF", count, err)
	}
}

func TestReadSetReturnsSourceError(t *testing.T) {
	encoded, expected := readSnapshot(t, buildUniformSet(1, 2).Freeze()), errors.New("read failed")
	for _, size := range []int{0, 20, len(encoded)} {
		if _, err := readSet(io.MultiReader(bytes.NewReader(encoded[:size]), iotest.ErrReader(expected))); !errors.Is(err, expected) {
			t.Errorf("error after %d bytes is %v, expected %v", size, err, expected)
		}
	}
}

func FuzzReadSet(f *testing.F) {
	encoded := readSnapshot(f, buildUniformSet(2, 2).Freeze())
	half := len(encoded) / 2
	for _, seed := range [][]byte{
		encoded, nil, encoded[:half-1], make([]byte, bucketHeaderSize), slices.Concat(encoded[half:], encoded[:half]),
		slices.Concat(encoded[:bucketHeaderSize], make([]byte, 2*idSize)),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		set, err := readSet(bytes.NewReader(encoded))
		if err != nil {
			if !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("error is %v, expected codec.ErrMalformed", err)
			}
			return
		}
		keys := slices.Collect(set.ListKeys())
		slices.SortFunc(keys, transfer.CompareKeys)
		if model := (modelState{keys: slices.Compact(keys)}); !bytes.Equal(model.encodeKeys(), encoded) {
			t.Fatal("an accepted encoding is not canonical")
		}
	})
}

func listSlabs(set *Set) map[*slab]bool {
	slabs := map[*slab]bool{}
	for _, b := range set.buckets {
		for _, p := range b.pages {
			slabs[p.slot.slab] = true
		}
	}
	return slabs
}

func TestMemoryIsReleasedAfterTheSetAndItsLastSnapshot(t *testing.T) {
	set := buildUniformSet(2, 100_000)
	slabs, snapshot := listSlabs(set), set.Freeze()
	countMapped := func() (count int) {
		set.arena.mutex.Lock()
		defer set.arena.mutex.Unlock()
		for mapped := range slabs {
			if len(mapped.free) < cap(mapped.free) {
				count++
			}
		}
		return count
	}
	expected := readSnapshot(t, snapshot)
	set.removeFirst(set.Len())
	runtime.GC()
	if count := countMapped(); count < 2 || count != len(slabs) || !bytes.Equal(readSnapshot(t, snapshot), expected) {
		t.Fatalf("%d of %d slabs are mapped, expected all, and an unchanged snapshot", count, len(slabs))
	}
	testutil.WaitUntil(t, time.Minute, "the slots are free", func() bool {
		runtime.GC()
		return countMapped() == 0
	})
	if count := len(set.arena.available); len(slabs) <= maxAvailableSlabs || count > maxAvailableSlabs {
		t.Fatalf("%d of %d slabs stay mapped, expected at most %d of more", count, len(slabs), maxAvailableSlabs)
	}
}

// BenchmarkSteadyState checks, adds, seals and removes one id per iteration, in 20 blocks a second. The
// expiry is 30 s away, or spread over the 60 s of the window.
func BenchmarkSteadyState(b *testing.B) {
	for _, load := range []struct{ rate, firstOffset, offsetCount int }{{22_000, 30, 1}, {65_000, 30, 1}, {65_000, 0, 60}, {200_000, 30, 1}} {
		b.Run(fmt.Sprintf("rate=%d/expiries=%d", load.rate, load.offsetCount), func(b *testing.B) {
			random, set, change := rand.New(rand.NewPCG(5, 6)), NewSet(), new(Change)
			var parent chain.Commit
			height, blockSize := 0, load.rate/20
			keys := make([]transfer.Key, blockSize)
			executeBlock := func() {
				height++
				change.Reset(set, nil)
				for index := range keys {
					keys[index] = transfer.Key{ExpiresAt: uint64(height/20 + 1 + load.firstOffset + random.IntN(load.offsetCount)), ID: generateUniformID(random, 0)}
				}
				change.OfferKeys(keys)
				for position := range keys {
					if !change.IsOrdered(position) {
						change.AddKey(position)
					}
				}
				commit := chain.Commit{Time: chain.Timestamp(50 * height)}
				change.SealExpired(chain.Hash{}, &parent, &commit, 16384)
				parent = commit
				set.ApplyChange(change)
			}
			for height < 20*60 {
				executeBlock()
			}
			b.ReportAllocs()
			for count := 0; b.Loop(); count++ {
				if count%blockSize == 0 {
					executeBlock()
				}
			}
			mappedSize := float64(set.arena.slotCount * pageCapacity * idSize)
			b.ReportMetric(mappedSize/float64(set.Len()), "mapped-B/id")
			b.ReportMetric(mappedSize/(1<<20), "mapped-MiB")
		})
	}
}

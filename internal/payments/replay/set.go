// Package replay holds the replay set: the ids of the ordered transfers that are not sealed yet.
//
// The set is consensus state. A block adds the ids that it orders, and removes the next range of
// expired ones, which it seals. Nothing else removes an id.
//
// Invariants:
//
//  1. Buckets are sorted by expiry, and the ids of a bucket are sorted across its pages.
//  2. No bucket and no page is empty.
//  3. The ids of a slot never change while a Snapshot refers to it.
package replay

import (
	"cmp"
	"iter"
	"math"
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Set is the replay set after one executed block. Methods that change nothing may run concurrently.
type Set struct {
	arena   *arena
	buckets []bucket
	count   int
	// recentSeals is a cache. It is not consensus state.
	recentSeals sealCache
	insertion   insertionMemory
}

// NewSet returns an empty set.
func NewSet() *Set { return &Set{arena: new(arena)} }

// Len returns the number of ids.
func (s *Set) Len() int { return s.count }

func (s *Set) findBucket(expiresAt uint64) (index int, found bool) {
	// Under load every second has a bucket.
	if len(s.buckets) > 0 {
		if offset := expiresAt - s.buckets[0].expiresAt; offset < uint64(len(s.buckets)) && s.buckets[offset].expiresAt == expiresAt {
			return int(offset), true
		}
	}
	return slices.BinarySearchFunc(s.buckets, expiresAt, func(b bucket, expiresAt uint64) int { return cmp.Compare(b.expiresAt, expiresAt) })
}

// searchBatchSize is the number of searches whose cache misses overlap.
const searchBatchSize = 64

// searchStart is the result of bucket.estimatePosition. page is nil if the set has no such bucket.
type searchStart struct {
	page  *page
	index int
}

// startSearches fills starts for at most searchBatchSize keys, and loads the ids around each. It computes all
// addresses first, so that more loads fit in the processor's reorder buffer.
func (s *Set) startSearches(starts *[searchBatchSize]searchStart, keys []transfer.Key) {
	for position := range keys {
		starts[position] = searchStart{}
		if bucketIndex, found := s.findBucket(keys[position].ExpiresAt); found {
			b := &s.buckets[bucketIndex]
			pageIndex, index := b.estimatePosition(&keys[position].ID)
			starts[position] = searchStart{page: &b.pages[pageIndex], index: index}
		}
	}
	var loaded byte
	for _, start := range starts[:len(keys)] {
		if start.page != nil {
			ids := start.page.ids
			loaded ^= ids[max(start.index-2, 0)][0] ^ ids[start.index][0] ^ ids[min(start.index+2, len(ids)-1)][0]
		}
	}
	runtime.KeepAlive(loaded)
}

// findKeys sets isFound[i] to whether the transfer with keys[i] was ordered and is not sealed.
func (s *Set) findKeys(isFound []bool, keys []transfer.Key) {
	defer runtime.KeepAlive(s)
	var starts [searchBatchSize]searchStart
	clear(isFound[:len(keys)])
	for len(keys) > 0 {
		batch := keys[:min(len(keys), searchBatchSize)]
		s.startSearches(&starts, batch)
		for position, start := range starts[:len(batch)] {
			if start.page != nil {
				_, isFound[position] = start.page.searchFrom(start.index, &batch[position].ID)
			}
		}
		keys, isFound = keys[len(batch):], isFound[len(batch):]
	}
}

// ListKeys yields the keys in ascending order.
func (s *Set) ListKeys() iter.Seq[transfer.Key] {
	return func(yield func(transfer.Key) bool) {
		defer runtime.KeepAlive(s)
		for _, b := range s.buckets {
			for _, p := range b.pages {
				for _, id := range p.ids {
					if !yield(transfer.Key{ExpiresAt: b.expiresAt, ID: id}) {
						return
					}
				}
			}
		}
	}
}

// ApplyChange applies the change of the next block.
func (s *Set) ApplyChange(change *Change) {
	defer runtime.KeepAlive(s)
	s.insertKeys(change.added.keys)
	if change.seal != nil {
		s.removeFirst(len(change.seal.Keys))
		s.recentSeals.addSeal(change.seal)
	}
}

// insertionMemory is the reusable memory of insertKeys.
type insertionMemory struct {
	sorter      radixsort.Sorter
	ids, window []chain.Hash
}

// sortKeys returns the positions of keys in ascending order of the keys.
func (m *insertionMemory) sortKeys(keys []transfer.Key) []radixsort.Item {
	minExpiresAt := uint64(math.MaxUint64)
	for position := range keys {
		minExpiresAt = min(minExpiresAt, keys[position].ExpiresAt)
	}
	items := m.sorter.AllocateItems(len(keys))
	for position := range keys {
		// The item's key has the same order as the transfer's, but more ties.
		key := &keys[position]
		coarseKey := min(key.ExpiresAt-minExpiresAt, 1<<16)<<16 | getPrefix(&key.ID)>>48
		items[position] = radixsort.Item{Key: uint32(min(coarseKey, math.MaxUint32)), Position: uint32(position)}
	}
	items = m.sorter.SortItems()
	for start, end := 0, 1; end <= len(items); end++ {
		if end < len(items) && items[end].Key == items[start].Key {
			continue
		}
		if end-start > 1 {
			slices.SortFunc(items[start:end], func(a, b radixsort.Item) int { return transfer.CompareKeys(keys[a.Position], keys[b.Position]) })
		}
		start = end
	}
	return items
}

// insertKeys adds keys that the set does not contain. In sorted order, all keys of a page move its ids only once.
func (s *Set) insertKeys(keys []transfer.Key) {
	s.count += len(keys)
	memory := &s.insertion
	for items := memory.sortKeys(keys); len(items) > 0; {
		expiresAt, ids := keys[items[0].Position].ExpiresAt, memory.ids[:0]
		for ; len(items) > 0 && keys[items[0].Position].ExpiresAt == expiresAt; items = items[1:] {
			ids = append(ids, keys[items[0].Position].ID)
		}
		index, found := s.findBucket(expiresAt)
		if !found {
			s.buckets = slices.Insert(s.buckets, index, bucket{arena: s.arena, expiresAt: expiresAt})
		}
		memory.ids, memory.window = ids, s.buckets[index].insertIDs(ids, memory.window)
	}
}

// removeFirst removes the count lowest keys.
func (s *Set) removeFirst(count int) {
	s.count -= count
	for count > 0 {
		first := &s.buckets[0]
		count -= first.removeFirst(count)
		if len(first.pages) == 0 {
			*first = bucket{}
			s.buckets = s.buckets[1:]
		}
	}
}

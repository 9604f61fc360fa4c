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
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Set is the replay set after one executed block. Methods that change nothing may run concurrently.
type Set struct {
	arena   *arena
	buckets []bucket
	count   int
	// recentSeals is a cache. It is not consensus state.
	recentSeals sealCache
	// insertedIDs and windowIDs are the reusable memory of insertKeys.
	insertedIDs, windowIDs []chain.Hash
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

// searchStart is the result of bucket.estimateIndex. page is nil if the set has no such bucket.
type searchStart struct {
	page  *page
	index int
}

// startSearches fills starts for at most searchBatchSize keys, and loads the ids around each. It computes all
// addresses first, so that more loads fit in the processor's reorder buffer.
func (s *Set) startSearches(starts *[searchBatchSize]searchStart, keys []transfer.Key) {
	pageIndex, bucketIndex, found := 0, 0, false
	for position := range keys {
		starts[position] = searchStart{}
		if position == 0 || keys[position].ExpiresAt != keys[position-1].ExpiresAt {
			bucketIndex, found = s.findBucket(keys[position].ExpiresAt)
		}
		if found {
			b := &s.buckets[bucketIndex]
			pageIndex = b.findPageNear(pageIndex, &keys[position].ID)
			starts[position] = searchStart{page: &b.pages[pageIndex], index: b.estimateIndex(pageIndex, &keys[position].ID)}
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

// findKeys sets isFound[i] to whether the transfer with keys[i] was ordered and is not sealed. Sorted keys are fastest.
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

// BuildSet returns the set of keys, which it sorts.
func BuildSet(keys []transfer.Key) *Set {
	slices.SortFunc(keys, transfer.CompareKeys)
	set := NewSet()
	set.insertKeys(slices.Compact(keys))
	return set
}

// insertKeys adds sorted keys that the set does not contain. All keys of a page move its ids only once.
func (s *Set) insertKeys(keys []transfer.Key) {
	s.count += len(keys)
	for len(keys) > 0 {
		expiresAt, ids := keys[0].ExpiresAt, s.insertedIDs[:0]
		for ; len(keys) > 0 && keys[0].ExpiresAt == expiresAt; keys = keys[1:] {
			// Without the local copy, this calls memmove.
			id := keys[0].ID
			ids = append(ids, id)
		}
		index, found := s.findBucket(expiresAt)
		if !found {
			s.buckets = slices.Insert(s.buckets, index, bucket{arena: s.arena, expiresAt: expiresAt})
		}
		s.insertedIDs, s.windowIDs = ids, s.buckets[index].insertIDs(ids, s.windowIDs)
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

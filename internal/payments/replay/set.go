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

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Set is the replay set after one executed block. Methods that change nothing may run concurrently.
type Set struct {
	arena   *arena
	buckets []bucket
	count   int
	// recentSeals is a cache. It is not consensus state.
	recentSeals sealCache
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

// Contains reports whether the transfer with key was ordered and is not sealed.
func (s *Set) Contains(key transfer.Key) bool {
	defer runtime.KeepAlive(s)
	index, found := s.findBucket(key.ExpiresAt)
	if found {
		_, _, found = s.buckets[index].findID(&key.ID)
	}
	return found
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
	for index := range change.added {
		s.insertKey(&change.added[index])
	}
	if change.seal != nil {
		s.removeFirst(len(change.seal.Keys))
		s.recentSeals.addSeal(change.seal)
	}
}

// insertKey adds a key that the set does not contain.
func (s *Set) insertKey(key *transfer.Key) {
	s.count++
	if index, found := s.findBucket(key.ExpiresAt); found {
		s.buckets[index].insertID(&key.ID)
	} else {
		s.buckets = slices.Insert(s.buckets, index, newBucket(s.arena, key))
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

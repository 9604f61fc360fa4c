package replay

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// pageCapacity bounds the ids that one search reads and one insertion moves, whichever ids senders choose.
	pageCapacity = 64
	// A full page moves ids to a neighbor with minFreeCount free slots, and otherwise splits.
	minFreeCount = 8
)

// bucket holds the ids that expire in one second.
type bucket struct {
	arena     *arena
	expiresAt uint64
	pages     []page
}

// page holds consecutive ids.
type page struct {
	// prefix is the prefix of ids[0], so that the search for a page reads no ids.
	prefix uint64
	// ids is a part of slot.ids.
	ids  []chain.Hash
	slot *slot
}

func getPrefix(id *chain.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

func isLess(a, b *chain.Hash) bool {
	if prefixA, prefixB := getPrefix(a), getPrefix(b); prefixA != prefixB {
		return prefixA < prefixB
	}
	return bytes.Compare(a[:], b[:]) < 0
}

func newBucket(memory *arena, key *transfer.Key) bucket {
	first := memory.allocatePage()
	first.setIDs(append(first.ids, key.ID))
	return bucket{arena: memory, expiresAt: key.ExpiresAt, pages: []page{first}}
}

// allocatePage returns a page without ids.
func (a *arena) allocatePage() page {
	allocated := a.allocateSlot()
	return page{ids: allocated.ids[:0], slot: allocated}
}

// setIDs replaces the ids of p, of which there is at least one.
func (p *page) setIDs(ids []chain.Hash) { p.ids, p.prefix = ids, getPrefix(&ids[0]) }

// makeWritable gives p an unshared slot that its ids start.
func (p *page) makeWritable() {
	if previous := p.slot; previous.referenceCount.Load() > 1 || cap(p.ids) < pageCapacity {
		p.slot = previous.slab.arena.allocateSlot()
		p.ids = append(p.slot.ids[:0], p.ids...)
		previous.releaseReference()
	}
}

// findPage returns the index of the last page that starts at or below id, or 0.
func (b *bucket) findPage(id *chain.Hash) int {
	prefix, low := getPrefix(id), 0
	for count := len(b.pages); count > 1; {
		half := count / 2
		p := &b.pages[low+half]
		// The borrow replaces a branch that the processor would mispredict half of the time.
		_, isBelow := bits.Sub64(prefix, p.prefix, 0)
		if p.prefix == prefix && isLess(id, &p.ids[0]) {
			isBelow = 1
		}
		low, count = low+half&int(isBelow-1), count-half
	}
	return low
}

// estimatePosition returns the page of id, and an index in it that is close to that of id if the ids are uniform. It reads no page.
func (b *bucket) estimatePosition(id *chain.Hash) (pageIndex, index int) {
	pageIndex = b.findPage(id)
	p, endPrefix := &b.pages[pageIndex], uint64(math.MaxUint64)
	if pageIndex+1 < len(b.pages) {
		endPrefix = b.pages[pageIndex+1].prefix
	}
	// The shifts keep the product within 64 bits, and the added 1 keeps the index within the page.
	offset, width := (max(getPrefix(id), p.prefix)-p.prefix)>>8, (endPrefix-p.prefix)>>8+1
	return pageIndex, int(offset * uint64(len(p.ids)) / width)
}

// searchFrom returns the index of id, or the index for inserting it. It starts at index.
func (p *page) searchFrom(index int, id *chain.Hash) (_ int, found bool) {
	ids, prefix := p.ids, getPrefix(id)
	for index > 0 && getPrefix(&ids[index-1]) >= prefix {
		index--
	}
	for index < len(ids) && getPrefix(&ids[index]) < prefix {
		index++
	}
	for ; index < len(ids) && getPrefix(&ids[index]) == prefix; index++ {
		if order := bytes.Compare(ids[index][:], id[:]); order >= 0 {
			return index, order == 0
		}
	}
	return index, false
}

// findID returns the position of id, or the position for inserting it.
func (b *bucket) findID(id *chain.Hash) (pageIndex, index int, found bool) {
	pageIndex, index = b.estimatePosition(id)
	index, found = b.pages[pageIndex].searchFrom(index, id)
	return pageIndex, index, found
}

func (b *bucket) insertID(id *chain.Hash) {
	pageIndex, index, _ := b.findID(id)
	for len(b.pages[pageIndex].ids) == pageCapacity {
		b.freePageSlots(pageIndex)
		pageIndex, index, _ = b.findID(id)
	}
	p := &b.pages[pageIndex]
	p.makeWritable()
	ids := p.ids[:len(p.ids)+1]
	copy(ids[index+1:], p.ids[index:])
	ids[index] = *id
	p.setIDs(ids)
}

// freePageSlots moves ids out of the full page at index.
func (b *bucket) freePageSlots(index int) {
	hasFreeSlots := func(index int) bool {
		return index >= 0 && index < len(b.pages) && len(b.pages[index].ids) <= pageCapacity-minFreeCount
	}
	if hasFreeSlots(index - 1) {
		index--
	} else if !hasFreeSlots(index + 1) {
		b.pages = slices.Insert(b.pages, index+1, b.arena.allocatePage())
	}
	balancePages(&b.pages[index], &b.pages[index+1])
}

// balancePages divides the ids of two neighbors equally.
func balancePages(left, right *page) {
	left.makeWritable()
	right.makeWritable()
	if leftCount := (len(left.ids) + len(right.ids)) / 2; leftCount < len(left.ids) {
		right.setIDs(slices.Insert(right.ids, 0, left.ids[leftCount:]...))
		left.ids = left.ids[:leftCount]
	} else {
		movedCount := leftCount - len(left.ids)
		left.ids = append(left.ids, right.ids[:movedCount]...)
		right.setIDs(right.ids[:copy(right.ids, right.ids[movedCount:])])
	}
}

// removeFirst removes at most maxCount of the lowest ids, and returns their number.
func (b *bucket) removeFirst(maxCount int) (count int) {
	for len(b.pages) > 0 {
		first := &b.pages[0]
		if remainingCount := maxCount - count; remainingCount < len(first.ids) {
			first.setIDs(first.ids[remainingCount:])
			return maxCount
		}
		count += len(first.ids)
		first.slot.releaseReference()
		*first = page{}
		b.pages = b.pages[1:]
	}
	return count
}

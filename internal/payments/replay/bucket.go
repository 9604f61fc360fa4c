package replay

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// pageCapacity bounds the ids that one search reads and one insertion moves in a page, whichever ids senders choose.
	pageCapacity = 64
	// If a page overflows, the ids of windowSize consecutive pages are divided equally, with at most
	// maxDividedCount per page. So pages stay three quarters full, although uniform ids fill all at the same pace.
	windowSize      = 5
	maxDividedCount = 60
)

// bucket holds the ids that expire in one second.
type bucket struct {
	arena     *arena
	expiresAt uint64
	pages     []page
	// hasNewIDs is set by an insertion, and cleared by a Snapshot of the bucket.
	hasNewIDs bool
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

// maxEstimateSteps is several standard deviations of the error of a page's estimated index, in a bucket of 30,000 uniform ids.
const maxEstimateSteps = 8

// findPageByEstimate is findPage. It reads few pages of the directory if the ids are uniform.
func (b *bucket) findPageByEstimate(id *chain.Hash) int {
	prefix := getPrefix(id)
	estimate, _ := bits.Mul64(prefix, uint64(len(b.pages)))
	for index, step := int(estimate), 0; step < maxEstimateSteps; step++ {
		switch {
		case index > 0 && prefix <= b.pages[index].prefix:
			index--
		case index+1 < len(b.pages) && prefix >= b.pages[index+1].prefix:
			index++
		default:
			return index
		}
	}
	return b.findPage(id)
}

// findPageNear is findPage, and faster if the result is hint or the page after it.
func (b *bucket) findPageNear(hint int, id *chain.Hash) int {
	if prefix := getPrefix(id); hint+2 < len(b.pages) {
		if near := b.pages[hint : hint+3]; near[0].prefix < prefix && prefix < near[2].prefix && prefix != near[1].prefix {
			_, isAbove := bits.Sub64(near[1].prefix, prefix, 0)
			return hint + int(isAbove)
		}
	}
	return b.findPageByEstimate(id)
}

// estimateIndex returns an index in the page of id that is close to that of id if the ids are uniform. It reads no page.
func (b *bucket) estimateIndex(pageIndex int, id *chain.Hash) int {
	p, endPrefix := &b.pages[pageIndex], uint64(math.MaxUint64)
	if pageIndex+1 < len(b.pages) {
		endPrefix = b.pages[pageIndex+1].prefix
	}
	// The shifts keep the product within 64 bits, and the added 1 keeps the index within the page.
	offset, width := (max(getPrefix(id), p.prefix)-p.prefix)>>8, (endPrefix-p.prefix)>>8+1
	return int(offset * uint64(len(p.ids)) / width)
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
	pageIndex = b.findPage(id)
	index, found = b.pages[pageIndex].searchFrom(b.estimateIndex(pageIndex, id), id)
	return pageIndex, index, found
}

// countBelowPage returns the number of ids, which are sorted, that belong before the page at pageIndex.
func (b *bucket) countBelowPage(ids []chain.Hash, pageIndex int) (count int) {
	if pageIndex == len(b.pages) {
		return len(ids)
	}
	for p := &b.pages[pageIndex]; count < len(ids); count++ {
		if prefix := getPrefix(&ids[count]); prefix > p.prefix || prefix == p.prefix && !isLess(&ids[count], &p.ids[0]) {
			break
		}
	}
	return count
}

// mergeIDs is append for two sorted lists without a common id. The result is sorted.
func mergeIDs(ids, added []chain.Hash) []chain.Hash {
	end := len(ids)
	ids = slices.Grow(ids, len(added))[:end+len(added)]
	for index := len(added) - 1; index >= 0; index-- {
		id, start := added[index], end
		for prefix := getPrefix(&id); start > 0 && getPrefix(&ids[start-1]) > prefix; {
			start--
		}
		for start > 0 && isLess(&id, &ids[start-1]) {
			start--
		}
		copy(ids[start+index+1:], ids[start:end])
		ids[start+index], end = id, start
	}
	return ids
}

// loadedPageCount is the number of pages whose cache misses overlap in an insertion.
const loadedPageCount = 16

// loadPages loads what the insertion of the first sorted ids moves, and returns their number. hint is that of findPageNear.
func (b *bucket) loadPages(hint int, ids []chain.Hash) (idCount int) {
	var starts [loadedPageCount]searchStart
	pageCount := 0
	for ; pageCount < len(starts) && idCount < len(ids); pageCount++ {
		hint = b.findPageNear(hint, &ids[idCount])
		starts[pageCount] = searchStart{page: &b.pages[hint], index: b.estimateIndex(hint, &ids[idCount])}
		idCount += b.countBelowPage(ids[idCount:], hint+1)
	}
	var loaded byte
	// The first loop overlaps the misses of the TLB.
	for _, start := range starts[:pageCount] {
		loaded ^= byte(start.page.slot.referenceCount.Load()) ^ start.page.ids[start.index][0]
	}
	for _, start := range starts[:pageCount] {
		for moved, index := start.page.ids, start.index; index < len(moved); index += 2 {
			loaded ^= moved[index][0]
		}
	}
	runtime.KeepAlive(loaded)
	return idCount
}

// insertIDs adds sorted ids that b does not contain. It returns buffer, which is reusable memory.
func (b *bucket) insertIDs(ids, buffer []chain.Hash) []chain.Hash {
	b.hasNewIDs = true
	if len(b.pages) == 0 {
		b.divideIDs(0, 0, ids)
		return buffer
	}
	for pageIndex, unloadedCount := 0, len(ids); len(ids) > 0; {
		if len(ids) <= unloadedCount {
			unloadedCount = len(ids) - b.loadPages(pageIndex, ids)
		}
		pageIndex = b.findPageNear(pageIndex, &ids[0])
		p := &b.pages[pageIndex]
		if count := b.countBelowPage(ids, pageIndex+1); len(p.ids)+count <= pageCapacity {
			p.makeWritable()
			p.setIDs(mergeIDs(p.ids, ids[:count]))
			ids = ids[count:]
			continue
		}
		end := min(pageIndex+windowSize, len(b.pages))
		start := max(0, end-windowSize)
		buffer = buffer[:0]
		for index := start; index < end; index++ {
			buffer = append(buffer, b.pages[index].ids...)
		}
		count := b.countBelowPage(ids, end)
		buffer, ids = mergeIDs(buffer, ids[:count]), ids[count:]
		b.divideIDs(start, end, buffer)
	}
	return buffer
}

// divideIDs replaces the content of the pages from start up to end by ids, and adds pages as needed.
func (b *bucket) divideIDs(start, end int, ids []chain.Hash) {
	pageCount := max(end-start, (len(ids)+maxDividedCount-1)/maxDividedCount)
	b.pages = slices.Insert(b.pages, end, make([]page, start+pageCount-end)...)
	for index := range pageCount {
		p := &b.pages[start+index]
		if p.slot == nil {
			*p = b.arena.allocatePage()
		}
		p.ids = p.ids[:0]
		p.makeWritable()
		p.setIDs(append(p.ids, ids[index*len(ids)/pageCount:(index+1)*len(ids)/pageCount]...))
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

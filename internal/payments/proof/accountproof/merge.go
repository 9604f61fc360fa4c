package accountproof

import (
	"encoding/binary"
	"slices"
	"sync"
)

// mergeBuffers is the reusable memory of Changes.AddBlock.
type mergeBuffers struct {
	order, spareOrder []uint64
	entries           [2][]byte
}

var mergeBufferPool = sync.Pool{New: func() any { return new(mergeBuffers) }}

// takeBuffer returns size bytes with unspecified content. The result of the previous call stays valid, but no earlier one.
func (b *mergeBuffers) takeBuffer(size int) []byte {
	b.entries[0], b.entries[1] = slices.Grow(b.entries[1][:0], size)[:size], b.entries[0]
	return b.entries[0]
}

// sortByHighHalf is a radix sort by the upper 32 bits. It returns items and spare, which has the same length, in either order.
func sortByHighHalf(items, spare []uint64) (sorted, unused []uint64) {
	var allBits uint64
	for _, item := range items {
		allBits |= item
	}
	for shift := uint(32); shift < 64; shift += 8 {
		if byte(allBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, item := range items {
			offsets[byte(item>>shift)]++
		}
		var total uint32
		for digit := range offsets {
			offsets[digit], total = total, total+offsets[digit]
		}
		for _, item := range items {
			offset := &offsets[byte(item>>shift)]
			spare[*offset] = item
			*offset++
		}
		items, spare = spare, items
	}
	return items, spare
}

// mergeEntries returns the sorted union of two sorted lists. For an equal key it has the entry of newer.
// Unless one list is empty, the result comes from buffers.takeBuffer.
func (f runFormat) mergeEntries(older, newer []byte, buffers *mergeBuffers) []byte {
	if len(older) == 0 {
		return newer
	} else if len(newer) == 0 {
		return older
	}
	merged := buffers.takeBuffer(len(older) + len(newer))
	if f == changedFormat {
		merged, older, newer = mergeChanged(merged, older, newer)
	} else {
		merged = merged[:0]
	}
	// No address is created twice.
	for len(older) > 0 && len(newer) > 0 {
		if f.compareKeys(newer, older) < 0 {
			older, newer = newer, older
		}
		merged, older = append(merged, older[:f.entrySize]...), older[f.entrySize:]
	}
	return append(append(merged, older...), newer...)
}

// mergeChanged merges into buffer until one list ends, and returns what remains of both. It runs about ten
// times per transfer, so it has a constant entry size and no branch that depends on the keys.
func mergeChanged(buffer, older, newer []byte) (merged, olderRest, newerRest []byte) {
	type entry = [changedEntrySize]byte
	size, olderOffset, newerOffset := 0, 0, 0
	for ; olderOffset < len(older) && newerOffset < len(newer); size += changedEntrySize {
		candidates := [2]*entry{(*entry)(newer[newerOffset:]), (*entry)(older[olderOffset:])}
		difference := uint64(binary.BigEndian.Uint32(candidates[1][:])) - uint64(binary.BigEndian.Uint32(candidates[0][:]))
		isOlderFirst, isNewerFirst := difference>>63, -difference>>63
		*(*entry)(buffer[size:]) = *candidates[isOlderFirst]
		olderOffset += int(1-isNewerFirst) * changedEntrySize
		newerOffset += int(1-isOlderFirst) * changedEntrySize
	}
	return buffer[:size], older[olderOffset:], newer[newerOffset:]
}

package accountproof

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
)

// mergeBuffers is the reusable memory of Changes.AddBlock.
type mergeBuffers struct {
	sorter  radixsort.Sorter
	entries [2][]byte
}

var mergeBufferPool = sync.Pool{New: func() any { return new(mergeBuffers) }}

// takeBuffer returns size bytes with unspecified content. The result of the previous call stays valid, but no earlier one.
func (b *mergeBuffers) takeBuffer(size int) []byte {
	b.entries[0], b.entries[1] = slices.Grow(b.entries[1][:0], size)[:size], b.entries[0]
	return b.entries[0]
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
		// An assignment of the whole entry would call memmove.
		source, destination := candidates[isOlderFirst], (*entry)(buffer[size:])
		*(*[indexSize]byte)(destination[:]), *(*[RecordSize]byte)(destination[indexSize:]) = [indexSize]byte(source[:]), [RecordSize]byte(source[indexSize:])
		olderOffset += int(1-isNewerFirst) * changedEntrySize
		newerOffset += int(1-isOlderFirst) * changedEntrySize
	}
	return buffer[:size], older[olderOffset:], newer[newerOffset:]
}

package replay

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// sortKeys returns the positions of keys in ascending order of the keys. Items with different values of Key have different keys.
func sortKeys(sorter *radixsort.Sorter, keys []transfer.Key) []radixsort.Item {
	minExpiresAt, maxExpiresAt := uint64(math.MaxUint64), uint64(0)
	for position := range keys {
		minExpiresAt, maxExpiresAt = min(minExpiresAt, keys[position].ExpiresAt), max(maxExpiresAt, keys[position].ExpiresAt)
	}
	// An item's key has the same order as the transfer's, but more ties. It has only the bytes that make ties rare.
	const maxOffset = 1 << 16
	offsetBits := bits.Len64(min(maxExpiresAt-minExpiresAt, maxOffset))
	mask := ^uint32(0) << (max(0, 32-offsetBits-bits.Len(uint(len(keys)))-5) &^ 7)
	items := sorter.AllocateItems(len(keys))
	for position := range keys {
		key, coarseKey := &keys[position], uint32(math.MaxUint32)
		if offset := key.ExpiresAt - minExpiresAt; offset < maxOffset {
			coarseKey = uint32((offset<<32 | getPrefix(&key.ID)>>32) >> offsetBits)
		}
		items[position] = radixsort.Item{Key: coarseKey & mask, Position: uint32(position)}
	}
	items = sorter.SortItems()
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

// filterBitsPerKey makes about one in that many searches for an absent key pass the filter.
const filterBitsPerKey = 64

// sortedKeys holds distinct keys in ascending order. Senders who choose ids that pass its filter only cause binary searches.
type sortedKeys struct {
	keys   []transfer.Key
	filter []byte
}

func (s *sortedKeys) getFilterBit(key *transfer.Key) (_ *byte, mask byte) {
	position, _ := bits.Mul64(binary.LittleEndian.Uint64(key.ID[8:]), 8*uint64(len(s.filter)))
	return &s.filter[position/8], 1 << (position % 8)
}

func (s *sortedKeys) buildFilter() {
	size := len(s.keys)*filterBitsPerKey/8 + 1
	s.filter = slices.Grow(s.filter[:0], size)[:size]
	clear(s.filter)
	for index := range s.keys {
		filterByte, mask := s.getFilterBit(&s.keys[index])
		*filterByte |= mask
	}
}

// markContained sets isFound[i] if s contains keys[i].
func (s *sortedKeys) markContained(isFound []bool, keys []transfer.Key) {
	for index := range keys {
		if filterByte, mask := s.getFilterBit(&keys[index]); *filterByte&mask != 0 && !isFound[index] {
			_, isFound[index] = slices.BinarySearchFunc(s.keys, keys[index], transfer.CompareKeys)
		}
	}
}

// Package radixsort orders a few thousand items by a 32-bit key, several times faster than a comparison sort.
package radixsort

import "slices"

// Item is a key and the position of what it belongs to.
type Item struct{ Key, Position uint32 }

// Sorter holds reusable memory. The zero value is ready to use.
type Sorter struct{ items, spare []Item }

// AllocateItems returns count items with unspecified content, which the caller fills for SortItems.
func (s *Sorter) AllocateItems(count int) []Item {
	s.items, s.spare = slices.Grow(s.items[:0], count)[:count], slices.Grow(s.spare[:0], count)[:count]
	return s.items
}

// SortItems returns the items in ascending order of Key. The sort is stable. The result is valid until the next AllocateItems.
func (s *Sorter) SortItems() []Item {
	items, spare := s.items, s.spare
	var varyingBits uint32
	for _, item := range items {
		varyingBits |= item.Key ^ items[0].Key
	}
	for shift := uint(0); shift < 32; shift += 8 {
		if byte(varyingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, item := range items {
			offsets[byte(item.Key>>shift)]++
		}
		var total uint32
		for digit := range offsets {
			offsets[digit], total = total, total+offsets[digit]
		}
		for _, item := range items {
			offset := &offsets[byte(item.Key>>shift)]
			spare[*offset] = item
			*offset++
		}
		items, spare = spare, items
	}
	s.items, s.spare = items, spare
	return items
}

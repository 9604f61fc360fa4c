package radixsort_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
)

func TestSortItemsMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter radixsort.Sorter
	for _, count := range []int{0, 1, 2, 1000, 7} {
		for _, mask := range []uint32{0, 3, 0xff00ff00, 0x80000001, 0x00ffffff, 0xffffffff} {
			items, constantBits := sorter.AllocateItems(count), random.Uint32()&^mask
			for position := range items {
				items[position] = radixsort.Item{Key: random.Uint32()&mask | constantBits, Position: uint32(position)}
			}
			expected := slices.Clone(items)
			slices.SortStableFunc(expected, func(a, b radixsort.Item) int { return cmp.Compare(a.Key, b.Key) })
			if !slices.Equal(sorter.SortItems(), expected) {
				t.Errorf("%d items with the key mask %#x differ from those of a stable sort", count, mask)
			}
		}
	}
}

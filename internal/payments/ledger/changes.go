package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
)

// noPosition is the position in a changeSet of an address without an account.
const noPosition = -1

// changeSet holds the accounts that one block changed or created. Until finishChanges, it also holds those that the block has only loaded.
//
// One sort replaces all hash tables: it removes duplicates, gives each entry the positions of its accounts, lets a later block
// find them by a merge, and is the order that the state root needs.
type changeSet struct {
	// The first sortedCount of indexes are in ascending order of getSortKey. After finishChanges, all are.
	indexes     []AccountIndex
	records     []record
	isChanged   []bool
	sortedCount int
	// laterPositions has the position of each other index.
	laterPositions map[AccountIndex]int

	// sampledIndexes has the accounts whose entry counts have reached a sample. It can list one twice.
	sampledIndexes []AccountIndex

	newAddresses []chain.PublicKey
	newIndexes   map[chain.PublicKey]AccountIndex
}

func getSortKey(index AccountIndex) uint32 { return accountproof.GetChangedKey(uint32(index)) }

// resetChanges makes indexes, without NoAccount, the accounts of the set, with unspecified records. It sets positions[i] to the position of indexes[i].
func (c *changeSet) resetChanges(indexes []AccountIndex, positions []int32, sorter *radixsort.Sorter) {
	items := sorter.AllocateItems(len(indexes))
	for position, index := range indexes {
		// NoAccount has the highest key.
		items[position] = radixsort.Item{Key: getSortKey(index), Position: uint32(position)}
	}
	items = sorter.SortItems()
	for ; len(items) > 0 && items[len(items)-1].Key == getSortKey(NoAccount); items = items[:len(items)-1] {
		positions[items[len(items)-1].Position] = noPosition
	}
	distinct, last, previousKey := resizeSlice(c.indexes, len(items)), -1, getSortKey(NoAccount)
	for _, item := range items {
		// A branch here would be mispredicted for busy accounts.
		last += int(-uint64(item.Key^previousKey) >> 63)
		distinct[last], positions[item.Position], previousKey = indexes[item.Position], int32(last), item.Key
	}
	count := last + 1
	*c = changeSet{indexes: distinct[:count], records: resizeSlice(c.records, count), isChanged: resizeSlice(c.isChanged, count), sortedCount: count}
	clear(c.isChanged)
}

// resizeSlice returns size elements with unspecified content, in the memory of slice if it is large enough.
func resizeSlice[T any](slice []T, size int) []T { return slices.Grow(slice[:0], size)[:size] }

func (c *changeSet) findPosition(index AccountIndex) (position int, found bool) {
	if position, found = c.laterPositions[index]; found {
		return position, true
	}
	return searchSorted(c.indexes[:c.sortedCount], getSortKey(index))
}

func searchSorted(indexes []AccountIndex, sortKey uint32) (position int, found bool) {
	return slices.BinarySearchFunc(indexes, sortKey, func(listed AccountIndex, key uint32) int { return int(getSortKey(listed)) - int(key) })
}

// appendAccount adds an account that the set does not have, and returns its position.
func (c *changeSet) appendAccount(index AccountIndex, value record) int {
	if c.laterPositions == nil {
		c.laterPositions = map[AccountIndex]int{}
	}
	c.laterPositions[index] = len(c.indexes)
	c.indexes, c.records, c.isChanged = append(c.indexes, index), append(c.records, value), append(c.isChanged, false)
	return len(c.indexes) - 1
}

// changeRecord returns the record at position, which the caller changes before the next appendAccount.
func (c *changeSet) changeRecord(position int) *record {
	c.isChanged[position] = true
	return &c.records[position]
}

// createAccount returns the position of the new account.
func (c *changeSet) createAccount(address *chain.PublicKey, index AccountIndex) int {
	if c.newIndexes == nil {
		c.newIndexes = map[chain.PublicKey]AccountIndex{}
	}
	c.newAddresses, c.newIndexes[*address] = append(c.newAddresses, *address), index
	position := c.appendAccount(index, record{})
	c.isChanged[position] = true
	return position
}

// finishChanges removes the accounts that were only loaded, and sorts the others.
func (c *changeSet) finishChanges(sorter *radixsort.Sorter) {
	count := slices.Index(c.isChanged[:c.sortedCount], false)
	if count < 0 {
		count = c.sortedCount
	}
	for position := count; position < c.sortedCount; position++ {
		if c.isChanged[position] {
			c.indexes[count], c.records[count] = c.indexes[position], c.records[position]
			count++
		}
	}
	var laterIndexes []AccountIndex
	var laterRecords []record
	for position := c.sortedCount; position < len(c.indexes); position++ {
		if c.isChanged[position] {
			laterIndexes, laterRecords = append(laterIndexes, c.indexes[position]), append(laterRecords, c.records[position])
		}
	}
	items := sorter.AllocateItems(len(laterIndexes))
	for position, index := range laterIndexes {
		items[position] = radixsort.Item{Key: getSortKey(index), Position: uint32(position)}
	}
	c.indexes, c.records = c.indexes[:count+len(items)], c.records[:count+len(items)]
	// Each later account moves the sorted ones above it to their final positions.
	for rank, item := range slices.Backward(sorter.SortItems()) {
		start, _ := searchSorted(c.indexes[:count], item.Key)
		copy(c.indexes[start+rank+1:], c.indexes[start:count])
		copy(c.records[start+rank+1:], c.records[start:count])
		c.indexes[start+rank], c.records[start+rank], count = laterIndexes[item.Position], laterRecords[item.Position], start
	}
	c.sortedCount, c.laterPositions = len(c.indexes), nil
}

// copyRecords copies the records of those accounts of c that the finished set source has, and sets isFound for them.
func (c *changeSet) copyRecords(source *changeSet, isFound []bool) {
	indexes, sourceIndexes := c.indexes, source.indexes
	for position, sourcePosition := 0, 0; position < len(indexes) && sourcePosition < len(sourceIndexes); {
		index, differentBits := indexes[position], indexes[position]^sourceIndexes[sourcePosition]
		if differentBits == 0 {
			c.records[position], isFound[position] = source.records[sourcePosition], true
			position, sourcePosition = position+1, sourcePosition+1
			continue
		}
		// The lowest different bit decides the order.
		isSourceFirst := int(-uint64(index&differentBits&-differentBits) >> 63)
		position, sourcePosition = position+1-isSourceFirst, sourcePosition+isSourceFirst
	}
}

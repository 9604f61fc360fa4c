package ledger

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"runtime"
)

const (
	// A partition covers 1<<partitionBits consecutive accounts.
	partitionBits = 15
	partitionSize = 1 << partitionBits
	// minPartitionSlots is the lowest initial size of a partition.
	minPartitionSlots = 64
	// goldenRatio is the multiplier of a Fibonacci hash.
	goldenRatio = 0x9e3779b97f4a7c15
)

// recordMap maps account indexes to records. Unlike a Go map, it lets a caller
// prefetch a slot, and it lists the records of one index range without a full scan.
//
// Each partition is a table with linear probing that doubles when it is three
// quarters full. Initial sizes are random, so partitions grow in different blocks.
// The hash has secret keys, so chosen accounts cannot collide.
type recordMap struct {
	indexHasher
	partitions []recordPartition
	count      int
}

type recordPartition struct {
	slots []recordSlot
	count int
}

type recordSlot struct {
	// key is the account index plus 1, or 0 in an empty slot.
	key     AccountIndex
	encoded [recordSize]byte
}

func newRecordMap() recordMap { return recordMap{indexHasher: newIndexHasher()} }

func (m *recordMap) getSlots(index AccountIndex) []recordSlot {
	if partition := int(index >> partitionBits); partition < len(m.partitions) {
		return m.partitions[partition].slots
	}
	return nil
}

// indexHasher holds the secret keys of a hash of account indexes.
type indexHasher [2]uint64

func newIndexHasher() indexHasher { return indexHasher{rand.Uint64(), rand.Uint64() | 1} }

func (h *indexHasher) getFirstPosition(index AccountIndex, slotCount int) int {
	high, low := bits.Mul64(uint64(index)^h[0], h[1])
	position, _ := bits.Mul64((high^low)*goldenRatio, uint64(slotCount))
	return int(position)
}

// probeSlots returns the slot of index, or the empty slot for inserting it. slots must not be full.
func (m *recordMap) probeSlots(slots []recordSlot, index AccountIndex) *recordSlot {
	for position := m.getFirstPosition(index, len(slots)); ; {
		if slot := &slots[position]; slot.key == index+1 || slot.key == 0 {
			return slot
		}
		position++
		if position == len(slots) {
			position = 0
		}
	}
}

// prefetchSlots loads the first slots of at most prefetchBatchSize accounts. It computes
// all addresses first, so that more loads fit in the processor's reorder buffer.
func (m *recordMap) prefetchSlots(indexes []AccountIndex) {
	firstSlots := make([]*recordSlot, 0, prefetchBatchSize)
	for _, index := range indexes {
		if slots := m.getSlots(index); len(slots) > 0 {
			firstSlots = append(firstSlots, &slots[m.getFirstPosition(index, len(slots))])
		}
	}
	var loaded byte
	for _, slot := range firstSlots {
		loaded ^= byte(slot.key) ^ slot.encoded[recordSize-1]
	}
	runtime.KeepAlive(loaded)
}

func (m *recordMap) getRecord(index AccountIndex) (record, bool) {
	slots := m.getSlots(index)
	if len(slots) == 0 {
		return record{}, false
	}
	slot := m.probeSlots(slots, index)
	return decodeRecord(slot.encoded[:]), slot.key != 0
}

func (m *recordMap) setRecord(index AccountIndex, value record) {
	for int(index>>partitionBits) >= len(m.partitions) {
		m.partitions = append(m.partitions, recordPartition{})
	}
	partition := &m.partitions[index>>partitionBits]
	if 4*partition.count >= 3*len(partition.slots) {
		m.growPartition(partition)
	}
	slot := m.probeSlots(partition.slots, index)
	if slot.key == 0 {
		slot.key = index + 1
		partition.count++
		m.count++
	}
	value.encodeRecord(slot.encoded[:], 0)
}

func (m *recordMap) growPartition(partition *recordPartition) {
	slots := make([]recordSlot, max(2*len(partition.slots), minPartitionSlots+rand.IntN(minPartitionSlots)))
	for _, moved := range partition.slots {
		if moved.key != 0 {
			*m.probeSlots(slots, moved.key-1) = moved
		}
	}
	partition.slots = slots
}

// listRecords yields the records of the accounts from first up to end, in no order.
func (m *recordMap) listRecords(first, end AccountIndex) iter.Seq2[AccountIndex, record] {
	return func(yield func(AccountIndex, record) bool) {
		for start := first &^ (partitionSize - 1); start < end; start += partitionSize {
			for _, slot := range m.getSlots(start) {
				if slot.key > first && slot.key <= end && !yield(slot.key-1, decodeRecord(slot.encoded[:])) {
					return
				}
			}
		}
	}
}

func (m *recordMap) hasRecords(first, end AccountIndex) bool {
	for range m.listRecords(first, end) {
		return true
	}
	return false
}

func (m *recordMap) countRecords(first, end AccountIndex) (count int) {
	for ; first%partitionSize == 0 && first+partitionSize <= end; first += partitionSize {
		if partition := int(first >> partitionBits); partition < len(m.partitions) {
			count += m.partitions[partition].count
		}
	}
	for range m.listRecords(first, end) {
		count++
	}
	return count
}

package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"runtime"
)

const (
	// A partition covers 1<<partitionBits consecutive accounts.
	partitionBits = 15
	partitionSize = 1 << partitionBits
	// minPartitionGroups is the lowest initial size of a partition.
	minPartitionGroups = 16
	// expectedLoadPercent is the load of a partition that has its expected count.
	expectedLoadPercent = 60
	// goldenRatio is the multiplier of a Fibonacci hash.
	goldenRatio = 0x9e3779b97f4a7c15

	slotsPerGroup = 4
	slotKeyBits   = 16
	// slotKeyOnes has the lowest bit of each key of a group.
	slotKeyOnes = 0x0001_0001_0001_0001
	// A slot has 7 bytes each for the balance and the counter.
	slotValueSize = 7
)

// recordMap maps account indexes to records. Unlike a Go map, it lets a caller
// prefetch a slot, and it lists the records of one index range without a full scan.
//
// Each partition is a table of groups with linear probing that grows when it is three
// quarters full. Initial sizes are random, so partitions grow in different blocks.
// The hash has secret keys, so chosen accounts cannot collide.
type recordMap struct {
	indexHasher
	partitions []recordPartition
	count      int
}

type recordPartition struct {
	groups []recordGroup
	// Once its initial size is too small, the partition grows for half of expectedCount, which lasts while the last overlay is flushed.
	count, expectedCount int32
}

// recordGroup is one cache line. Its slots are filled in ascending order.
type recordGroup struct {
	// keys has the getSlotKey of each slot, from the lowest bits on, or 0 for an empty one.
	keys   uint64
	values [slotsPerGroup][2 * slotValueSize]byte
}

func getSlotKey(index AccountIndex) uint64 { return uint64(index%partitionSize) + 1 }

func (g *recordGroup) getKey(slot uint) uint16 {
	return uint16(g.keys >> (slot % slotsPerGroup * slotKeyBits))
}

func (g *recordGroup) getValue(slot uint) record {
	value := &g.values[slot%slotsPerGroup]
	return record{balance: binary.LittleEndian.Uint64(value[:]) & valueMask, counter: binary.LittleEndian.Uint64(value[slotValueSize-1:]) >> 8 & valueMask}
}

func (g *recordGroup) setSlot(slot uint, index AccountIndex, changed record) {
	g.keys |= getSlotKey(index) << (slot % slotsPerGroup * slotKeyBits)
	value := &g.values[slot%slotsPerGroup]
	binary.LittleEndian.PutUint64(value[:], changed.balance)
	binary.LittleEndian.PutUint64(value[slotValueSize-1:], changed.counter<<8|changed.balance>>(8*(slotValueSize-1))&0xff)
}

// markZeroKeys sets the highest bit of the first key that is 0, and none below it.
func markZeroKeys(keys uint64) uint64 {
	return (keys - slotKeyOnes) &^ keys & (slotKeyOnes << (slotKeyBits - 1))
}

func newRecordMap() recordMap { return recordMap{indexHasher: newIndexHasher()} }

// expectCounts lets each partition of the empty map m grow to the size that it needs in previous in two steps.
func (m *recordMap) expectCounts(previous *recordMap) {
	m.partitions = make([]recordPartition, len(previous.partitions))
	for number := range m.partitions {
		m.partitions[number].expectedCount = previous.partitions[number].count
	}
}

func (m *recordMap) getGroups(index AccountIndex) []recordGroup {
	if partition := int(index >> partitionBits); partition < len(m.partitions) {
		return m.partitions[partition].groups
	}
	return nil
}

// indexHasher holds the secret keys of a hash of account indexes.
type indexHasher [2]uint64

func newIndexHasher() indexHasher { return indexHasher{rand.Uint64(), rand.Uint64() | 1} }

func (h *indexHasher) getFirstPosition(index AccountIndex, groupCount int) int {
	high, low := bits.Mul64(uint64(index)^h[0], h[1])
	position, _ := bits.Mul64((high^low)*goldenRatio, uint64(groupCount))
	return int(position)
}

// probeGroups returns the slot of index, or the empty slot for inserting it. groups must not be full.
func (m *recordMap) probeGroups(groups []recordGroup, index AccountIndex) (_ *recordGroup, slot uint) {
	searchedKeys := getSlotKey(index) * slotKeyOnes
	for position := m.getFirstPosition(index, len(groups)); ; {
		group := &groups[position]
		if marks := markZeroKeys(group.keys^searchedKeys) | markZeroKeys(group.keys); marks != 0 {
			return group, uint(bits.TrailingZeros64(marks)) / slotKeyBits
		}
		position++
		if position == len(groups) {
			position = 0
		}
	}
}

// prefetchSlots loads the first groups of at most prefetchBatchSize accounts. It computes
// all addresses first, so that more loads fit in the processor's reorder buffer.
func (m *recordMap) prefetchSlots(indexes []AccountIndex) {
	firstGroups := make([]*recordGroup, 0, prefetchBatchSize)
	for _, index := range indexes {
		if groups := m.getGroups(index); len(groups) > 0 {
			firstGroups = append(firstGroups, &groups[m.getFirstPosition(index, len(groups))])
		}
	}
	var loaded uint64
	for _, group := range firstGroups {
		loaded ^= group.keys
	}
	runtime.KeepAlive(loaded)
}

func (m *recordMap) getRecord(index AccountIndex) (record, bool) {
	groups := m.getGroups(index)
	if len(groups) == 0 {
		return record{}, false
	}
	group, slot := m.probeGroups(groups, index)
	return group.getValue(slot), group.getKey(slot) != 0
}

func (m *recordMap) setRecord(index AccountIndex, value record) {
	for int(index>>partitionBits) >= len(m.partitions) {
		m.partitions = append(m.partitions, recordPartition{})
	}
	partition := &m.partitions[index>>partitionBits]
	if 4*int(partition.count) >= 3*slotsPerGroup*len(partition.groups) {
		m.growPartition(partition, index&^(partitionSize-1))
	}
	group, slot := m.probeGroups(partition.groups, index)
	// A branch here would be mispredicted for half of the accounts.
	addedCount := (uint32(group.getKey(slot)) - 1) >> 31
	partition.count, m.count = partition.count+int32(addedCount), m.count+int(addedCount)
	group.setSlot(slot, index, value)
}

// growPartition takes the partition of the accounts from start on.
func (m *recordMap) growPartition(partition *recordPartition, start AccountIndex) {
	groupCount := minPartitionGroups + rand.IntN(minPartitionGroups)
	if len(partition.groups) > 0 {
		groupCount = max(2*len(partition.groups), 100*int(partition.expectedCount)/(2*expectedLoadPercent*slotsPerGroup))
	}
	groups := make([]recordGroup, groupCount)
	for index, moved := range m.listRecords(start, start+partitionSize) {
		group, slot := m.probeGroups(groups, index)
		group.setSlot(slot, index, moved)
	}
	partition.groups = groups
}

// listRecords yields the records of the accounts from first up to end, in no order.
func (m *recordMap) listRecords(first, end AccountIndex) iter.Seq2[AccountIndex, record] {
	return func(yield func(AccountIndex, record) bool) {
		for start := first &^ (partitionSize - 1); start < end; start += partitionSize {
			groups := m.getGroups(start)
			for position := range groups {
				group := &groups[position]
				for slot := range uint(bits.Len64(group.keys)+slotKeyBits-1) / slotKeyBits {
					if index := start + AccountIndex(group.getKey(slot)-1); index >= first && index < end && !yield(index, group.getValue(slot)) {
						return
					}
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
			count += int(m.partitions[partition].count)
		}
	}
	for range m.listRecords(first, end) {
		count++
	}
	return count
}

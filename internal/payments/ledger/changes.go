package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const filterBitsPerSlot = 4

// changeSet holds the accounts that one block changed or created. Until removeUnchanged, it also holds those that the block has loaded.
type changeSet struct {
	hasher indexHasher
	// slots is a table with linear probing. A slot holds a position in indexes plus 1, or 0.
	slots []uint32
	// filter has filterBitsPerSlot bits per slot, and the bit of each index is set. Most searches
	// fail and end here, in an eighth of the memory.
	filter    []byte
	indexes   []AccountIndex
	records   []record
	isChanged []bool

	newAddresses []chain.PublicKey
	newIndexes   map[chain.PublicKey]AccountIndex
}

// resetChanges empties the set and makes room for the accounts of entryCount transfers and the treasury.
func (c *changeSet) resetChanges(entryCount int) {
	// The table is at most half full.
	slotCount := 4*entryCount + 2
	filterSize := slotCount*filterBitsPerSlot/8 + 1
	*c = changeSet{
		hasher: newIndexHasher(), slots: slices.Grow(c.slots[:0], slotCount)[:slotCount],
		filter: slices.Grow(c.filter[:0], filterSize)[:filterSize], indexes: c.indexes[:0], records: c.records[:0], isChanged: c.isChanged[:0],
	}
	clear(c.slots)
	clear(c.filter)
}

func (c *changeSet) getFilterBit(index AccountIndex) (bits *byte, mask byte) {
	position := uint(c.hasher.getFirstPosition(index, 8*len(c.filter)))
	return &c.filter[position/8], 1 << (position % 8)
}

// probeSlots returns the slot of index, or the empty slot for inserting it.
func (c *changeSet) probeSlots(index AccountIndex) *uint32 {
	for position := c.hasher.getFirstPosition(index, len(c.slots)); ; position++ {
		if position == len(c.slots) {
			position = 0
		}
		if slot := &c.slots[position]; *slot == 0 || c.indexes[*slot-1] == index {
			return slot
		}
	}
}

func (c *changeSet) getRecord(index AccountIndex) (record, bool) {
	if bits, mask := c.getFilterBit(index); *bits&mask == 0 {
		return record{}, false
	}
	if slot := *c.probeSlots(index); slot != 0 {
		return c.records[slot-1], true
	}
	return record{}, false
}

// insertAccount returns the position of index in c.indexes. A new account has a zero record.
func (c *changeSet) insertAccount(index AccountIndex) int {
	slot := c.probeSlots(index)
	if *slot == 0 {
		c.indexes, c.records, c.isChanged = append(c.indexes, index), append(c.records, record{}), append(c.isChanged, false)
		*slot = uint32(len(c.indexes))
		bits, mask := c.getFilterBit(index)
		*bits |= mask
	}
	return int(*slot - 1)
}

func (c *changeSet) setRecord(index AccountIndex, value record) {
	position := c.insertAccount(index)
	c.records[position], c.isChanged[position] = value, true
}

// removeUnchanged removes the accounts that were only loaded.
func (c *changeSet) removeUnchanged() {
	if !slices.Contains(c.isChanged, false) {
		return
	}
	loaded := *c
	c.indexes, c.records, c.isChanged = c.indexes[:0], c.records[:0], c.isChanged[:0]
	clear(c.slots)
	clear(c.filter)
	for position, isChanged := range loaded.isChanged {
		if isChanged {
			c.setRecord(loaded.indexes[position], loaded.records[position])
		}
	}
}

func (c *changeSet) createAccount(address *chain.PublicKey, index AccountIndex) {
	if c.newIndexes == nil {
		c.newIndexes = map[chain.PublicKey]AccountIndex{}
	}
	c.newAddresses, c.newIndexes[*address] = append(c.newAddresses, *address), index
	c.setRecord(index, record{})
}

// blockView is the state inside a block: its own changes, those of its speculated ancestors, and
// the table. Its methods need the table's read lock.
type blockView struct {
	ledger    *Ledger
	rules     chain.RulesVersion
	ancestors []*blockResult
	changes   *changeSet
	replay    *replay.Change
	time      chain.Timestamp
	// sealEnd is that of the parent.
	sealEnd transfer.Key
	// treasuryIndex is set from rules version 2 on. It is NoAccount if the account table was full at the activation.
	treasuryIndex AccountIndex
	// readError is set by a failed read, and invalidates changes.
	readError error
}

func (v *blockView) getAccountCount() AccountIndex {
	createdCount := len(v.changes.newAddresses)
	for _, ancestor := range v.ancestors {
		createdCount += len(ancestor.changes.newAddresses)
	}
	return v.ledger.table.accountCount + AccountIndex(createdCount)
}

func (v *blockView) createAccount(address *chain.PublicKey) AccountIndex {
	index := v.getAccountCount()
	v.changes.createAccount(address, index)
	return index
}

// resolveAccount returns index, or the index of address if index is NoAccount.
func (v *blockView) resolveAccount(index AccountIndex, address *chain.PublicKey) AccountIndex {
	if index != NoAccount {
		return index
	}
	if index, found := v.changes.newIndexes[*address]; found {
		return index
	}
	for _, ancestor := range v.ancestors {
		if index, found := ancestor.changes.newIndexes[*address]; found {
			return index
		}
	}
	index, err := v.ledger.table.findAccount(address)
	if err != nil {
		v.readError = err
		return NoAccount
	}
	return index
}

// loadRecords adds at most prefetchBatchSize accounts to v.changes, so that their cache misses overlap. It skips NoAccount.
func (v *blockView) loadRecords(indexes []AccountIndex) {
	changes, first := v.changes, len(v.changes.indexes)
	for _, index := range indexes {
		if index != NoAccount {
			changes.insertAccount(index)
		}
	}
	var reads recordReads
	for position := first; position < len(changes.indexes); position++ {
		if changed, found := v.findAncestorRecord(changes.indexes[position]); found {
			changes.records[position] = changed
		} else {
			reads.addRead(changes.indexes[position], position)
		}
	}
	if err := v.ledger.table.readRecords(changes.records, &reads); err != nil {
		v.readError = err
	}
}

func (v *blockView) findAncestorRecord(index AccountIndex) (record, bool) {
	for depth := len(v.ancestors) - 1; depth >= 0; depth-- {
		if changed, found := v.ancestors[depth].changes.getRecord(index); found {
			return changed, true
		}
	}
	return record{}, false
}

func (v *blockView) getRecord(index AccountIndex) record {
	if slot := *v.changes.probeSlots(index); slot != 0 {
		return v.changes.records[slot-1]
	}
	if changed, found := v.findAncestorRecord(index); found {
		return changed
	}
	stored, err := v.ledger.table.getRecord(index)
	if err != nil {
		v.readError = err
	}
	return stored
}

package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const filterBitsPerSlot = 4

// changeSet holds the accounts that one block changed or created.
type changeSet struct {
	hasher indexHasher
	// slots is a table with linear probing. A slot holds a position in indexes plus 1, or 0.
	slots []uint32
	// filter has filterBitsPerSlot bits per slot, and the bit of each index is set. Most searches
	// fail and end here, in an eighth of the memory.
	filter  []byte
	indexes []AccountIndex
	records []record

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
		filter: slices.Grow(c.filter[:0], filterSize)[:filterSize], indexes: c.indexes[:0], records: c.records[:0],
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

func (c *changeSet) setRecord(index AccountIndex, value record) {
	slot := c.probeSlots(index)
	if *slot == 0 {
		c.indexes, c.records = append(c.indexes, index), append(c.records, value)
		*slot = uint32(len(c.indexes))
		bits, mask := c.getFilterBit(index)
		*bits |= mask
	}
	c.records[*slot-1] = value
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

func (v *blockView) getRecord(index AccountIndex) record {
	if changed, found := v.changes.getRecord(index); found {
		return changed
	}
	for _, ancestor := range slices.Backward(v.ancestors) {
		if changed, found := ancestor.changes.getRecord(index); found {
			return changed
		}
	}
	stored, err := v.ledger.table.getRecord(index)
	if err != nil {
		v.readError = err
	}
	return stored
}

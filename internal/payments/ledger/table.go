package ledger

import (
	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	addressSize = len(chain.PublicKey{})
	// newAccountWeight is the memory of a new account's address and look-up entry, in overlay records.
	newAccountWeight = 3
)

// overlay holds the changes of consecutive blocks. It is immutable once a flush
// owns it. Go seeds each map randomly, so chosen addresses cannot cause collisions.
type overlay struct {
	records recordMap
	// newAddresses are the accounts that the blocks created, from firstNewIndex on.
	firstNewIndex AccountIndex
	newAddresses  []chain.PublicKey
	newIndexes    map[chain.PublicKey]AccountIndex

	entryCount, blockCount int
}

func newOverlay(accountCount AccountIndex) *overlay {
	return &overlay{records: newRecordMap(), firstNewIndex: accountCount, newIndexes: map[chain.PublicKey]AccountIndex{}}
}

// getFillPercent returns how close the overlay is to the nearest of its limits.
func (o *overlay) getFillPercent(limits *limits) int {
	weight := o.records.count + newAccountWeight*len(o.newAddresses)
	return max(100*weight/limits.overlayWeight, 100*o.entryCount/limits.overlayEntries, 100*o.blockCount/limits.overlayBlocks)
}

// accountTable is the state after the block at height. The zero value is a closed table without accounts.
type accountTable struct {
	base *baseState
	// overlays is ordered from oldest to newest. Only the last one changes.
	overlays     []*overlay
	height       chain.Height
	accountCount AccountIndex
	// checkpointAccountCount is accountCount after the last block that ended an era.
	checkpointAccountCount AccountIndex
}

func newAccountTable(base *baseState) accountTable {
	manifest := base.manifest
	return accountTable{
		base: base, overlays: []*overlay{newOverlay(manifest.accountCount)}, height: manifest.commit.Height,
		accountCount: manifest.accountCount, checkpointAccountCount: manifest.checkpointAccountCount,
	}
}

func (t *accountTable) isClosed() bool { return t.base == nil }

func (t *accountTable) getActiveOverlay() *overlay { return t.overlays[len(t.overlays)-1] }

func (t *accountTable) findAccount(address *chain.PublicKey) AccountIndex {
	if index := t.base.index.findAddress(t.base.addresses, address); index != NoAccount {
		return index
	}
	for _, overlay := range t.overlays {
		if index, found := overlay.newIndexes[*address]; found {
			return index
		}
	}
	return NoAccount
}

// getAddress returns a pointer that is valid only while the table lock is held.
func (t *accountTable) getAddress(index AccountIndex) *chain.PublicKey {
	for layer := len(t.overlays) - 1; layer >= 0; layer-- {
		if overlay := t.overlays[layer]; index >= overlay.firstNewIndex {
			return &overlay.newAddresses[index-overlay.firstNewIndex]
		}
	}
	return getAddressAt(t.base.addresses, index)
}

func getAddressAt(addresses []byte, index AccountIndex) *chain.PublicKey {
	return (*chain.PublicKey)(addresses[int(index)*addressSize:])
}

func (t *accountTable) getRecord(index AccountIndex) record {
	for layer := len(t.overlays) - 1; layer >= 0; layer-- {
		if record, found := t.overlays[layer].records.getRecord(index); found {
			return record
		}
	}
	return decodeRecord(t.base.records[int(index)*recordSize:])
}

// applyChanges adds one block to the active overlay.
func (t *accountTable) applyChanges(changes *changeSet, entryCount int) {
	active := t.getActiveOverlay()
	for _, address := range changes.newAddresses {
		active.newAddresses = append(active.newAddresses, address)
		active.newIndexes[address] = t.accountCount
		t.accountCount++
	}
	for position, index := range changes.indexes {
		if position%prefetchBatchSize == 0 {
			end := min(position+prefetchBatchSize, len(changes.indexes))
			active.records.prefetchSlots(changes.indexes[position:end])
		}
		active.records.setRecord(index, changes.records[position])
	}
	active.entryCount += entryCount
	active.blockCount++
}

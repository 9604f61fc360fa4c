package ledger

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
)

const (
	addressSize = len(chain.PublicKey{})
	// newAccountWeight is the memory of a new account's address and look-up entry, in overlay records.
	newAccountWeight = 3
	// An overlay whose blocks span overlayAge is full at half of limits.overlayEntries. That halves the replay of a start
	// at rates that a shared core can carry, and adds no flush at higher ones.
	overlayAge = 30 * time.Second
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
	// firstTime and lastTime are those of its first and last block.
	firstTime, lastTime chain.Timestamp
}

func newOverlay(accountCount AccountIndex) *overlay {
	return &overlay{records: newRecordMap(), firstNewIndex: accountCount, newIndexes: map[chain.PublicKey]AccountIndex{}}
}

// getFillPercent returns how close the overlay is to the nearest of its limits.
func (o *overlay) getFillPercent(limits *limits) int {
	weight := o.records.count + newAccountWeight*len(o.newAddresses)
	agePercent := min(100*2*o.entryCount/limits.overlayEntries, int(100*min(o.lastTime.Sub(o.firstTime), overlayAge)/overlayAge))
	return max(100*weight/limits.overlayWeight, 100*o.entryCount/limits.overlayEntries, 100*o.blockCount/limits.overlayBlocks, agePercent)
}

// getEarlyFillPercent returns how close the active overlay is to an early flush.
func (t *accountTable) getEarlyFillPercent(limits *limits) int {
	if limits.minEarlyFlushEntries == 0 {
		return 0
	}
	return 100 * t.getActiveOverlay().entryCount / max(limits.minEarlyFlushEntries, getLevelBytes(t.recent)/limits.earlyFlushBytesPerEntry)
}

// accountTable is the state after the block at height. The zero value is a closed table without accounts.
type accountTable struct {
	layout *layout
	// overlays is ordered from oldest to newest. Only the last one changes.
	overlays     []*overlay
	height       chain.Height
	accountCount AccountIndex
	// checkpointAccountCount is accountCount after the last block that ended an era.
	checkpointAccountCount AccountIndex
	replaySet              *replay.Set
	replayUpdateTotals     replayUpdateTotals
	// recent is nil before the first block of rules version 2.
	recent *recentChanges
	// sampledIndexes are those of the block at height, if this process has executed it.
	sampledIndexes []AccountIndex
}

// loadAccountTable reads the attachments of state, but none of its accounts.
func loadAccountTable(state *storedState, store accountproof.RunStore) (t accountTable, err error) {
	m := state.manifest
	t = accountTable{
		layout: state.layout, overlays: []*overlay{newOverlay(m.accountCount)}, height: m.commit.Height,
		accountCount: m.accountCount, checkpointAccountCount: m.checkpointAccountCount,
	}
	if t.replaySet, t.replayUpdateTotals, err = state.loadReplaySet(); err != nil {
		return t, err
	}
	t.recent, err = state.loadRecentChanges(store)
	return t, err
}

func (t *accountTable) isClosed() bool { return t.layout == nil }

func (t *accountTable) getActiveOverlay() *overlay { return t.overlays[len(t.overlays)-1] }

func (t *accountTable) findAccount(address *chain.PublicKey) (AccountIndex, error) {
	if index := t.findNewAccount(address); index != NoAccount {
		return index, nil
	}
	return t.layout.findAddress(address)
}

// findAccounts is findAccount for at most prefetchBatchSize addresses, with overlapping misses.
func (t *accountTable) findAccounts(indexes []AccountIndex, addresses []*chain.PublicKey) error {
	if err := t.layout.findAddresses(indexes, addresses); err != nil {
		return err
	}
	for position, index := range indexes {
		if index == NoAccount {
			indexes[position] = t.findNewAccount(addresses[position])
		}
	}
	return nil
}

// findNewAccount searches only the accounts that the overlays created.
func (t *accountTable) findNewAccount(address *chain.PublicKey) AccountIndex {
	for _, overlay := range t.overlays {
		if index, found := overlay.newIndexes[*address]; found {
			return index
		}
	}
	return NoAccount
}

func (t *accountTable) readAddress(index AccountIndex, address *chain.PublicKey) error {
	for _, overlay := range slices.Backward(t.overlays) {
		if index >= overlay.firstNewIndex {
			*address = overlay.newAddresses[index-overlay.firstNewIndex]
			return nil
		}
	}
	return t.layout.readAddress(index, address)
}

func (t *accountTable) getRecord(index AccountIndex) (record, error) {
	for _, overlay := range slices.Backward(t.overlays) {
		if changed, found := overlay.records.getRecord(index); found {
			return changed, nil
		}
	}
	return t.layout.getRecord(index)
}

// recordReads lists at most prefetchBatchSize existing accounts, and the position for the record of each.
type recordReads struct {
	indexes   indexBatch
	positions [prefetchBatchSize]int32
	count     int
}

// addReadUnless has no branch that depends on isSkipped. The list must not be full.
func (r *recordReads) addReadUnless(isSkipped bool, index AccountIndex, position int) {
	r.indexes[r.count], r.positions[r.count] = index, int32(position)
	increment := 1
	if isSkipped {
		increment = 0
	}
	r.count += increment
}

// readRecords is getRecord for each of reads, which it overwrites. Their cache misses overlap.
func (t *accountTable) readRecords(records []record, reads *recordReads) (err error) {
	for _, overlay := range slices.Backward(t.overlays) {
		indexes := reads.indexes[:reads.count]
		overlay.records.prefetchSlots(indexes)
		reads.count = 0
		for number, index := range indexes {
			position := reads.positions[number]
			changed, found := overlay.records.getRecord(index)
			records[position] = changed
			reads.addReadUnless(found, index, int(position))
		}
	}
	t.layout.prefetchRecords(reads.indexes[:reads.count])
	for number, index := range reads.indexes[:reads.count] {
		if records[reads.positions[number]], err = t.layout.getRecord(index); err != nil {
			return err
		}
	}
	return nil
}

// applyChanges adds one block to the active overlay.
func (t *accountTable) applyChanges(changes *changeSet, entryCount int, blockTime chain.Timestamp) {
	active := t.getActiveOverlay()
	if active.lastTime = blockTime; active.blockCount == 0 {
		active.firstTime = blockTime
	}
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
	t.sampledIndexes = changes.sampledIndexes
	active.entryCount += entryCount
	active.blockCount++
}

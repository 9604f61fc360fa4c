package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
)

// mergedView is a stored layout with the overlay that follows it.
type mergedView struct {
	layout  *layout
	overlay *overlay
	// stamp is that of the overlay's last block.
	stamp changeStamp
}

func (v mergedView) readChunk(chunk []byte, location chunkRange) error {
	if err := v.layout.readChunk(chunk, location); err != nil {
		return err
	}
	v.applyOverlay(chunk, location)
	return nil
}

// applyOverlay writes the overlay's accounts to chunk. They include every account beyond the layout.
func (v mergedView) applyOverlay(chunk []byte, location chunkRange) {
	first, end := location.getAccountRange()
	if !location.isAddresses {
		for index, changed := range v.overlay.records.listRecords(first, end) {
			changed.encodeRecord(chunk[int(index-first)*recordSize:], v.stamp)
		}
		return
	}
	for index := max(first, v.overlay.firstNewIndex); index < end; index++ {
		copy(chunk[int(index-first)*addressSize:], v.overlay.newAddresses[index-v.overlay.firstNewIndex][:])
	}
}

// layoutUpdate is the plan for storing an overlay on top of the newest state.
type layoutUpdate struct {
	store *store
	view  mergedView
	// next is view.layout if there is nothing to hash or write.
	next         *layout
	shardUpdates []shardUpdate
	cost         int
}

func (s *store) planLayoutUpdate(changes *overlay, height chain.Height) *layoutUpdate {
	isSnapshot := s.catalog.isSnapshotHeight(height)
	previous, newCount := s.getNewestLayout(), len(changes.newAddresses)
	next := previous.deriveLayout(previous.accountCount + AccountIndex(newCount))
	u := &layoutUpdate{
		store: s, view: mergedView{previous, changes, s.limits.getStamp(height)}, next: next,
		shardUpdates: s.planShardUpdates(previous, next.geometry, &changes.records),
		cost:         s.planMerge(previous.indexRuns, newCount).capacity * entryCost,
	}
	for _, update := range u.shardUpdates {
		u.cost += update.cost
	}
	for index := range next.chunkHashes {
		location := next.locateChunk(index)
		previousIndex, found := previous.findChunk(location)
		if found && (location.isAddresses || !changes.records.hasRecords(location.getAccountRange())) {
			next.chunkHashes[index] = previous.chunkHashes[previousIndex]
		}
	}
	if hasStaleChunks := isSnapshot && slices.Contains(next.chunkHashes, staleHash); !hasStaleChunks && len(u.shardUpdates) == 0 {
		u.next = previous
	}
	s.leaves.addChanges(u.view, u.next)
	for index, hash := range u.next.chunkHashes {
		if location := next.locateChunk(index); isSnapshot && hash == staleHash {
			cost, _ := s.leaves.findChunk(location, next.chunkSize).planHashing(location.size)
			u.cost += cost
		}
	}
	return u
}

// writeDataFiles writes and syncs everything that u.next refers to.
func (u *layoutUpdate) writeDataFiles(pacer *pacer) (err error) {
	if u.next == u.view.layout {
		return nil
	}
	for _, update := range u.shardUpdates {
		u.next.shards[update.shardIndex], err = u.store.updateShard(u.view, u.next.geometry, update, pacer)
		if err != nil {
			return err
		}
	}
	if err := u.appendAddresses(); err != nil {
		return err
	}
	if err := u.store.attachAddresses(u.next); err != nil {
		return err
	}
	return u.store.extendIndex(u.next, u.view.layout.accountCount, pacer)
}

func (u *layoutUpdate) appendAddresses() error {
	s, addresses := u.store, u.view.overlay.newAddresses
	if len(addresses) == 0 {
		return nil
	}
	offset, size := u.view.layout.getAddressBytes(), len(addresses)*addressSize
	writer := statefile.NewArrayWriter(s.addressFile, s.getAddressFormat(), offset, size)
	for index := range addresses {
		if err := writer.AppendContent(addresses[index][:]); err != nil {
			return err
		}
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return s.addressFile.Sync()
}

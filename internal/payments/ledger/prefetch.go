package ledger

import (
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
)

// requestStepSize is the number of accounts after whose requests a goroutine on the same processor may run.
const requestStepSize = 16

// requestAccounts starts the disk reads for the addresses of entries, so that the disk has those of a whole block in its queue.
// If includesRecords is set, a goroutine then requests their records, which arrive while the block waits for its
// vote and its signature checks. It does nothing while the page cache holds the state.
func (l *Ledger) requestAccounts(entries []Entry, includesRecords bool) {
	l.preload.waitForPreload(len(entries))
	l.refillPageCache(len(entries))
	var prefetcher statefile.Prefetcher
	needsAddresses := prefetcher.StartRequests(&l.store.missTrackers.addresses)
	needsRecords := includesRecords && l.store.missTrackers.records.HasMisses()
	if !needsAddresses && !needsRecords {
		return
	}
	indexes := make([]AccountIndex, 0, 2*len(entries))
	for index := range entries {
		indexes = append(indexes, entries[index].SenderIndex, entries[index].RecipientIndex)
	}
	for batch := range slices.Chunk(indexes, prefetchBatchSize) {
		// The read that follows reports any error.
		_ = l.readTable(func(table *accountTable) error {
			table.layout.addAddresses(&prefetcher, batch)
			return nil
		})
	}
	if needsRecords {
		go l.requestRecords(indexes)
	}
}

// requestRecords overwrites indexes.
func (l *Ledger) requestRecords(indexes []AccountIndex) {
	var prefetcher statefile.Prefetcher
	prefetcher.StartRequests(&l.store.missTrackers.records)
	for batch := range slices.Chunk(indexes, requestStepSize) {
		runtime.Gosched()
		_ = l.readTable(func(table *accountTable) error {
			table.layout.addRecords(&prefetcher, slices.DeleteFunc(batch, table.isInOverlay))
			return nil
		})
	}
}

func (t *accountTable) isInOverlay(index AccountIndex) bool {
	return index != NoAccount && slices.ContainsFunc(t.overlays, func(changes *overlay) bool {
		_, found := changes.records.getRecord(index)
		return found
	})
}

package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
)

// requestAccounts starts the disk reads for the addresses of entries, and then for their records if they will be executed.
// The disk then has a whole block's reads in its queue, and reads the records while the block waits for its votes and signature checks.
// It does nothing while the page cache holds the state.
func (l *Ledger) requestAccounts(entries []Entry, includesRecords bool) {
	var prefetcher statefile.Prefetcher
	if !prefetcher.StartRequests(&l.store.missTracker) {
		return
	}
	var buffer indexBatch
	for _, isRecords := range [...]bool{false, true} {
		for batch := range slices.Chunk(entries, readBatchSize) {
			// The read that follows reports any error.
			_ = l.readTable(func(table *accountTable) error {
				if !isRecords {
					table.layout.addAddresses(&prefetcher, buffer.listAccounts(batch))
				} else if includesRecords {
					table.layout.addRecords(&prefetcher, buffer.listAccounts(batch))
				}
				return nil
			})
		}
	}
}

package ledger

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// The kernel evicts a small state in runs of megabytes, and a load soon needs all their pages again. A page costs
// a twentieth as much in a sequential read as in one of its own (journal/decisions/follower-cost.md).
const (
	// A search for missing pages follows the last one after minRefillEntries decoded entries if that found
	// any, or if a read has missed. Otherwise the distance doubles up to maxRefillEntries.
	minRefillEntries, maxRefillEntries = 1 << 11, 1 << 16
	// Each entry adds refillBytesPerEntry to the budget of the refills, up to maxRefillBytes. That bounds their
	// waste if the state exceeds the memory.
	refillBytesPerEntry, maxRefillBytes = 1 << 10, 64 << 20
)

// cacheRefiller requests the evicted pages of a small state. The zero value has its whole budget.
type cacheRefiller struct {
	mutex sync.Mutex
	// entryCount is the number of entries since the last search, and entryLimit that before the next.
	entryCount, entryLimit int
	spentBytes             int
}

// refillPages precedes the reads for entryCount entries of y.
func (r *cacheRefiller) refillPages(s *store, y *layout, entryCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entryCount, r.spentBytes = r.entryCount+entryCount, max(0, r.spentBytes-entryCount*refillBytesPerEntry)
	addresses, records := &s.missTrackers.addresses, &s.missTrackers.records
	isDue := r.entryCount >= r.entryLimit || addresses.HasMisses() || records.HasMisses()
	if !isDue || r.entryCount < minRefillEntries || r.spentBytes > maxRefillBytes*7/8 || !s.isSmallState(y) {
		return
	}
	previousBytes := r.spentBytes
	isComplete := s.visitRanges(s.listPreferredFiles(y), func(mapping storage.Mapping, offset, length int) bool {
		r.spentBytes += mapping.RequestMissing(offset, length)
		return r.spentBytes < maxRefillBytes
	})
	if r.entryCount, r.entryLimit = 0, min(2*max(r.entryLimit, minRefillEntries), maxRefillEntries); r.spentBytes > previousBytes {
		r.entryLimit = minRefillEntries
	}
	if isComplete {
		addresses.ClearMisses()
		records.ClearMisses()
	}
}

func (l *Ledger) refillPageCache(entryCount int) {
	l.tableLock.RLock()
	y := l.table.layout
	l.tableLock.RUnlock()
	if y != nil && (l.preload.done == nil || isClosed(l.preload.done)) {
		l.refiller.refillPages(l.store, y, entryCount)
	}
}

package ledger

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A search of a whole small state for missing pages costs as much as 500 requests for cached ones. The kernel evicts
// runs of megabytes, and a page costs a tenth as much in a sequential read as in one of its own. But where
// the state does not fit, each such refill only evicts another run (journal/decisions/follower-cost.md).
const (
	// A search follows the last one after minRefillEntries decoded entries if that found missing pages, or
	// if a read has missed. Otherwise the distance doubles up to maxRefillEntries.
	minRefillEntries, maxRefillEntries = 1 << 11, 1 << 16
	// Each entry adds refillBytesPerEntry to the budget of the refills, up to maxRefillBytes.
	refillBytesPerEntry, maxRefillBytes = 32, 32 << 20
	// shortagePeriod is the time for which IsPageCacheShort is true after a search.
	shortagePeriod = 2 * time.Minute
)

// shortageEnd is a Unix time in nanoseconds.
var shortageEnd atomic.Int64

// IsPageCacheShort reports whether a ledger of this process has recently lacked pages of a small state.
// A little more page cache then saves many reads.
func IsPageCacheShort() bool { return time.Now().UnixNano() < shortageEnd.Load() }

// cacheRefiller finds the evicted pages of a small state. It requests them at once within its budget,
// and leaves the others to the reads that need them. The zero value has its whole budget.
type cacheRefiller struct {
	mutex sync.Mutex
	// entryCount is the number of entries since the last search, and entryLimit that before the next.
	entryCount, entryLimit int
	spentBytes             int
	// hasSetPages is set while the trackers have the result of a search, which a state that is no longer small must not keep.
	hasSetPages bool
}

// refillPages precedes the reads for entryCount entries of y.
func (r *cacheRefiller) refillPages(s *store, y *layout, entryCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entryCount, r.spentBytes = r.entryCount+entryCount, max(0, r.spentBytes-entryCount*refillBytesPerEntry)
	trackers := &s.missTrackers
	isDue := r.entryCount >= r.entryLimit || trackers.addresses.HasMisses() || trackers.records.HasMisses()
	if !isDue || r.entryCount < minRefillEntries {
		return
	}
	r.entryCount, r.entryLimit = 0, min(2*max(r.entryLimit, minRefillEntries), maxRefillEntries)
	var missing *statefile.PageSet
	if s.isSmallState(y) {
		missing = r.searchPages(s, y)
	} else if !r.hasSetPages {
		return
	}
	r.hasSetPages = missing != nil
	trackers.addresses.SetMissingPages(missing)
	trackers.records.SetMissingPages(missing)
}

// searchPages returns the missing pages that it has not requested, or nil if there are none.
func (r *cacheRefiller) searchPages(s *store, y *layout) (missing *statefile.PageSet) {
	s.visitRanges(s.listPreferredFiles(y), func(mapping storage.Mapping, offset, length int) {
		mapping.VisitMissing(offset, length, func(offset, length int) {
			if r.entryLimit = minRefillEntries; r.spentBytes+length <= maxRefillBytes {
				r.spentBytes += length
				mapping.StartRead(offset, length)
				return
			}
			if missing == nil {
				missing = new(statefile.PageSet)
				shortageEnd.Store(time.Now().Add(shortagePeriod).UnixNano())
			}
			missing.AddPages(mapping.GetBytes(offset + length)[offset:])
		})
	})
	return missing
}

func (l *Ledger) refillPageCache(entryCount int) {
	l.tableLock.RLock()
	y := l.table.layout
	l.tableLock.RUnlock()
	if y != nil && (l.preload.done == nil || isClosed(l.preload.done)) {
		l.refiller.refillPages(l.store, y, entryCount)
	}
}

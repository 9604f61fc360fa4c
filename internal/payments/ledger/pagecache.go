package ledger

import (
	"slices"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Where the state exceeds the memory, the records should stay in the page cache: a page has twice as many of them as of
// addresses, and each snapshot reads those that changed again (journal/decisions/large-state.md).
const (
	// maxSmallStateBytes is the size up to which the addresses are treated like the records.
	maxSmallStateBytes = 1 << 30
	// Each preferred page is marked as used once in refreshBlockCount blocks. While transfers read addresses from the
	// disk, and so displace pages, it is also marked once in refreshEntryCount transfers.
	refreshBlockCount, refreshEntryCount = 1024, 400_000
	// smallRefreshEntryCount shortens the period of a small state in large blocks, of which refreshBlockCount take minutes.
	smallRefreshEntryCount = 1 << 20
	// maxEntriesDuringPreload lets a node with few blocks to execute start before the preload ends.
	maxEntriesDuringPreload = 1024
	// cacheStepSize is the size of one range of a preload or a refresh.
	cacheStepSize = storage.HugePageSize
)

// missTrackers has separate estimates, so that one kind of file costs no requests while it is cached and another is not.
type missTrackers struct{ addresses, records, index statefile.MissTracker }

// listPreferredFiles returns the files of y that should stay in the page cache.
func (s *store) listPreferredFiles(y *layout) []*dataFile {
	files := slices.DeleteFunc(y.listDataFiles(), (*dataFile).isLargeIndex)
	if s.isSmallState(y) {
		files = append(files, &dataFile{mapping: s.addressMapping, size: s.getAddressFormat().GetStoredSize(y.getAddressBytes())})
	}
	return files
}

func (s *store) isSmallState(y *layout) bool {
	return int64(s.getAddressFormat().GetStoredSize(y.getAddressBytes()))+s.getRewriteSize(y.accountCount) <= maxSmallStateBytes
}

// preloadState describes the preload that Open starts.
type preloadState struct {
	// done is closed at its end. It is nil unless the state is small.
	done chan struct{}
	// entryCount is the number of entries that were decoded meanwhile.
	entryCount atomic.Int64
}

func (l *Ledger) startPreload() {
	opened, done := l.table.layout, make(chan struct{})
	if l.store.isSmallState(opened) {
		l.preload.done = done
	}
	files := l.store.listPreferredFiles(opened)
	go func() {
		defer close(done)
		l.store.preloadFiles(files)
		l.store.buildIndexFilters(l.flushContext, opened.indexRuns)
	}()
}

// waitForPreload precedes the reads for entryCount entries. Many of those would read most of a small state page by page,
// which takes several times as long as the preload and leaves it no huge pages.
func (p *preloadState) waitForPreload(entryCount int) {
	if p.done != nil && !isClosed(p.done) && p.entryCount.Add(int64(entryCount)) > maxEntriesDuringPreload {
		<-p.done
	}
}

// preloadFiles reads files in order, which is far cheaper than a page fault per account. Linux protects a page
// from eviction after its second use, so every other file is then evicted first.
func (s *store) preloadFiles(files []*dataFile) {
	for _, accessRange := range []func(storage.Mapping, int, int){storage.Mapping.Preload, storage.Mapping.KeepCached, storage.Mapping.KeepCached} {
		s.visitRanges(files, accessRange)
	}
}

// visitRanges calls visit for each cacheStepSize of those files that are still mapped.
func (s *store) visitRanges(files []*dataFile, visit func(mapping storage.Mapping, offset, length int)) {
	for _, f := range files {
		for offset, name := 0, f.getName(); offset < f.size; offset += cacheStepSize {
			err := s.readCatalog(func() error {
				if isAddressTable := f.prefix == ""; isAddressTable || s.mappedFiles[name] != nil {
					visit(f.mapping, offset, min(cacheStepSize, f.size-offset))
				}
				return nil
			})
			if err != nil {
				return
			}
		}
	}
}

// cacheRefresher passes over the preferred files, a part per block. It belongs to the goroutine that executes blocks.
type cacheRefresher struct {
	// files are the preferred files of layout, and totalBytes is their size.
	layout     *layout
	files      []*dataFile
	totalBytes int
	// The next range starts at offset in files[fileIndex].
	fileIndex, offset int
	// dueBytes is the size that the blocks so far have released and the ranges have not covered.
	dueBytes int
}

// refreshPages does the work of one block. The files of y must stay mapped meanwhile.
func (r *cacheRefresher) refreshPages(s *store, y *layout, entryCount int) {
	if r.layout != y {
		r.layout, r.files, r.totalBytes = y, s.listPreferredFiles(y), 0
		for _, f := range r.files {
			r.totalBytes += f.size
		}
		r.fileIndex %= len(r.files)
	}
	if s.missTrackers.addresses.HasMisses() {
		r.dueBytes += r.totalBytes / refreshEntryCount * entryCount
	}
	blockBytes := r.totalBytes / refreshBlockCount
	if r.totalBytes <= maxSmallStateBytes {
		blockBytes = max(blockBytes, r.totalBytes/smallRefreshEntryCount*entryCount)
	}
	for r.dueBytes += blockBytes; r.dueBytes > 0; {
		f := r.files[r.fileIndex]
		if size := min(cacheStepSize, f.size-r.offset); size > 0 {
			f.mapping.KeepCached(r.offset, size)
			r.offset, r.dueBytes = r.offset+size, r.dueBytes-size
		} else {
			r.fileIndex, r.offset = (r.fileIndex+1)%len(r.files), 0
		}
	}
}

func (l *Ledger) refreshPageCache(entryCount int) {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	l.refresher.refreshPages(l.store, l.table.layout, entryCount)
}

// isLargeIndex reports whether f is read only on demand. Only a node with clients searches the index, and
// where memory is short, its pages would displace the addresses and records that every block needs.
func (f *dataFile) isLargeIndex() bool { return f.prefix == indexFilePrefix && f.count > 1<<22 }

// evictLargeIndex removes the index of y, which has just been written, from the page cache. A failure changes only the speed.
func (s *store) evictLargeIndex(y *layout) {
	for _, f := range y.indexRuns {
		if f.isLargeIndex() {
			storage.EvictPath(s.fileSystem, s.getPath(f.getName()))
		}
	}
}

// uncachedFile keeps only its last write in the page cache, and nothing after a sync. Each write then reuses the
// pages of the previous one, and displaces no accounts.
type uncachedFile struct{ writebackFile }

func (f uncachedFile) WriteAt(content []byte, offset int64) (int, error) {
	storage.EvictFile(f.File)
	if err := storage.WriteUncached(f.File, content, offset); err != nil {
		return 0, err
	}
	f.finishWrite(offset, len(content))
	return len(content), nil
}

func (f uncachedFile) Sync() error {
	defer storage.EvictFile(f.File)
	return f.File.Sync()
}

package statefile

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// One read in samplePeriod asks the kernel whether its page is cached.
	samplePeriod = 256
	// quietSamplePeriod applies after another maxCachedSamples, since a sample costs as much as twenty reads.
	quietSamplePeriod = 8 * samplePeriod
	// Pages are requested until maxCachedSamples in a row were cached. A request for a cached page costs
	// about 1/200 of a wait for the disk.
	maxCachedSamples = 200
	// minPageSize is the smallest page of a supported system.
	minPageSize = 4096
)

// MissTracker estimates whether the files exceed the page cache. It reads no clock, because a preemption looks like a
// wait for the disk. It is safe for concurrent use; a lost update only delays the estimate.
type MissTracker struct {
	// remainingSamples is the number of cached samples after which requests end. It then falls to -maxCachedSamples.
	remainingSamples atomic.Int32
	allocation       sync.Once
	requests         *pageRequests
	// missing replaces the samples and requests while it is not nil.
	missing atomic.Pointer[PageSet]
}

func (t *MissTracker) recordSample(isCached bool) {
	if !isCached {
		t.remainingSamples.Store(maxCachedSamples)
	} else if count := t.remainingSamples.Load(); count > -maxCachedSamples {
		t.remainingSamples.Store(count - 1)
	}
}

// SetMissingPages replaces the estimate by the result of a search, until the next call. Only those pages are then requested.
// With nil, no page is missing, and the samples resume.
func (t *MissTracker) SetMissingPages(pages *PageSet) {
	t.remainingSamples.Store(0)
	t.missing.Store(pages)
}

// HasMisses reports whether pages should be requested before they are read.
func (t *MissTracker) HasMisses() bool {
	return t.remainingSamples.Load() > 0 || t.missing.Load() != nil
}

func (t *MissTracker) getSamplePeriod() int {
	if t.remainingSamples.Load() == -maxCachedSamples {
		return quietSamplePeriod
	}
	return samplePeriod
}

// getRequests returns nil unless the samples have missed.
func (t *MissTracker) getRequests() *pageRequests {
	if t.remainingSamples.Load() <= 0 {
		return nil
	}
	t.allocation.Do(func() { t.requests = new(pageRequests) })
	return t.requests
}

// pageRequests has the low bits of the numbers of recently requested pages. These are still cached, so busy accounts cost no system call.
type pageRequests [1 << 13]atomic.Uint32

// addRange reports whether content has a page that was not requested recently.
func (r *pageRequests) addRange(content []byte) (isNew bool) {
	for page, last := getPageRange(content); page <= last; page++ {
		if slot := &r[page%uintptr(len(r))]; slot.Load() != uint32(page) {
			slot.Store(uint32(page))
			isNew = true
		}
	}
	return isNew
}

// PageSet has one bit for each page of 2 GiB of address space. Pages that share a bit cost at most
// a needless request or a wait. It is safe for concurrent use.
type PageSet [1 << 13]atomic.Uint64

func getPageRange(content []byte) (first, last uintptr) {
	start := uintptr(unsafe.Pointer(&content[0]))
	return start / minPageSize, (start + uintptr(len(content)) - 1) / minPageSize
}

func (s *PageSet) locatePage(page uintptr) (word *atomic.Uint64, mask uint64) {
	return &s[page/64%uintptr(len(s))], 1 << (page % 64)
}

// AddPages adds the pages of content, without reading them.
func (s *PageSet) AddPages(content []byte) {
	for page, last := getPageRange(content); page <= last; page++ {
		word, mask := s.locatePage(page)
		word.Or(mask)
	}
}

// removePages reports whether s had a page of content.
func (s *PageSet) removePages(content []byte) (found bool) {
	for page, last := getPageRange(content); page <= last; page++ {
		if word, mask := s.locatePage(page); word.Load()&mask != 0 {
			word.And(^mask)
			found = true
		}
	}
	return found
}

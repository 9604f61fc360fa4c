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
}

func (t *MissTracker) recordSample(isCached bool) {
	if !isCached {
		t.remainingSamples.Store(maxCachedSamples)
	} else if count := t.remainingSamples.Load(); count > -maxCachedSamples {
		t.remainingSamples.Store(count - 1)
	}
}

// ClearMisses ends the requests, once every missing page has been requested by other means.
func (t *MissTracker) ClearMisses() { t.remainingSamples.Store(0) }

// HasMisses reports whether pages should be requested before they are read.
func (t *MissTracker) HasMisses() bool { return t.remainingSamples.Load() > 0 }

func (t *MissTracker) getSamplePeriod() int {
	if t.remainingSamples.Load() == -maxCachedSamples {
		return quietSamplePeriod
	}
	return samplePeriod
}

// getRequests returns nil unless pages should be requested.
func (t *MissTracker) getRequests() *pageRequests {
	if !t.HasMisses() {
		return nil
	}
	t.allocation.Do(func() { t.requests = new(pageRequests) })
	return t.requests
}

// pageRequests has the low bits of the numbers of recently requested pages. These are still cached, so busy accounts cost no system call.
type pageRequests [1 << 13]atomic.Uint32

// addRange reports whether content has a page that was not requested recently.
func (r *pageRequests) addRange(content []byte) (isNew bool) {
	start := uintptr(unsafe.Pointer(&content[0]))
	for page := start / minPageSize; page <= (start+uintptr(len(content))-1)/minPageSize; page++ {
		if slot := &r[page%uintptr(len(r))]; slot.Load() != uint32(page) {
			slot.Store(uint32(page))
			isNew = true
		}
	}
	return isNew
}

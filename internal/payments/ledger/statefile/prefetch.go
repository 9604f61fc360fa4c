package statefile

import (
	"math/rand/v2"
	"runtime"

	"github.com/bulrush-network/bulrush/internal/storage"
)

const cacheLineSize = 64

// Prefetcher collects addresses and loads them in one loop, whose loads do not depend on each
// other, so that the processor overlaps their cache and TLB misses. While the files exceed the page cache,
// it also requests each page as it is added, so that the disk overlaps them. It changes no result.
type Prefetcher struct {
	tracker *MissTracker
	// Pages are requested if missing has them or, while that is nil, if requests is set.
	missing  *PageSet
	requests *pageRequests
	// skipCount is the number of ranges before the next sample.
	skipCount int
	loadsNone bool

	addresses [512]*byte
	count     int
}

// Start prepares p, which must be the zero value.
func (p *Prefetcher) Start(tracker *MissTracker) {
	p.missing = tracker.missing.Load()
	p.tracker, p.requests, p.skipCount = tracker, tracker.getRequests(), rand.IntN(tracker.getSamplePeriod())
}

// StartRequests is Start for a Prefetcher that only requests pages, and so never waits for one that was added. It reports whether
// that is worthwhile.
func (p *Prefetcher) StartRequests(tracker *MissTracker) bool {
	p.Start(tracker)
	p.loadsNone = true
	return p.missing != nil || p.requests != nil
}

// addRange adds each cache line of content, which is at fileOffset in mapping.
func (p *Prefetcher) addRange(mapping storage.Mapping, fileOffset int, content []byte) {
	if p.missing != nil {
		if p.missing.removePages(content) {
			mapping.StartRead(fileOffset, len(content))
		}
	} else if p.requests == nil || p.requests.addRange(content) {
		if p.skipCount--; p.skipCount < 0 {
			p.tracker.recordSample(mapping.IsCached(fileOffset))
			p.skipCount = p.tracker.getSamplePeriod() - 1
		}
		if p.requests != nil {
			mapping.StartRead(fileOffset, len(content))
		}
	}
	if p.loadsNone {
		return
	}
	if p.count+len(content)/cacheLineSize+2 > len(p.addresses) {
		p.LoadAll()
	}
	for offset := 0; offset < len(content)-bucketSize; offset += cacheLineSize {
		p.addresses[p.count] = &content[offset]
		p.count++
	}
	p.addresses[p.count] = &content[len(content)-1]
	p.count++
}

// AddBlock adds what array.ReadBlock reads.
func (p *Prefetcher) AddBlock(array *Array, blockIndex int) {
	storedSize := array.format.BlockSize + checksumSize
	offset := blockIndex * storedSize
	p.addRange(array.mapping, array.fileOffset+offset, array.stored[offset:][:storedSize])
}

// AddBucket adds the directory entry that a search for key reads first.
func (p *Prefetcher) AddBucket(run *Run, key uint32) {
	offset := run.format.getBucket(key, run.bucketCount) * bucketSize
	p.addRange(run.blocks.mapping, offset, run.directory[offset:][:bucketSize])
}

// AddEntries adds the blocks that a search for key reads. The key's bucket should be loaded.
func (p *Prefetcher) AddEntries(run *Run, key uint32) {
	first, last := run.getCandidateBlocks(key)
	p.AddBlock(&run.blocks, first)
	if last > first {
		p.AddBlock(&run.blocks, last)
	}
}

// LoadAll loads what has been added.
func (p *Prefetcher) LoadAll() {
	var loaded byte
	for _, address := range p.addresses[:p.count] {
		loaded ^= *address
	}
	runtime.KeepAlive(loaded)
	p.count = 0
}

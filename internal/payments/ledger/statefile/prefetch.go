package statefile

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	cacheLineSize = 64
	// A batch of loads that takes longer than minDiskTime plus maxMemoryTime per load has probably
	// waited for the disk.
	minDiskTime   = 50 * time.Microsecond
	maxMemoryTime = 500 * time.Nanosecond
	// A slow batch adds slowBatchScore to the score, and a fast one subtracts 1. One slow batch, as
	// after a preemption, stays below diskScore.
	slowBatchScore = 8
	diskScore      = slowBatchScore + 1
	maxScore       = 4 * slowBatchScore
)

// MissTracker estimates whether the files exceed the page cache. It is safe for concurrent use; a
// lost update only delays the estimate.
type MissTracker struct{ score atomic.Int32 }

func (t *MissTracker) recordBatch(duration time.Duration, loadCount int) {
	if score := t.score.Load(); duration > minDiskTime+time.Duration(loadCount)*maxMemoryTime {
		t.score.Store(min(score+slowBatchScore, maxScore))
	} else if score > 0 {
		t.score.Store(score - 1)
	}
}

// Prefetcher collects addresses and loads them in one loop, whose loads do not depend on each
// other, so that the processor overlaps their cache and TLB misses. While loads wait for the disk,
// it also requests each page as it is added, so that the disk overlaps them. It changes no result.
type Prefetcher struct {
	Tracker *MissTracker

	addresses     [512]*byte
	count         int
	start         time.Time
	requestsPages bool
}

// addRange adds each cache line of content, which is at fileOffset in mapping.
func (p *Prefetcher) addRange(mapping storage.Mapping, fileOffset int, content []byte) {
	if p.count+len(content)/cacheLineSize+2 > len(p.addresses) {
		p.LoadAll()
	}
	if p.count == 0 {
		p.start, p.requestsPages = time.Now(), p.Tracker.score.Load() >= diskScore
	}
	if p.requestsPages {
		mapping.StartRead(fileOffset, len(content))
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
	if p.count == 0 {
		return
	}
	var loaded byte
	for _, address := range p.addresses[:p.count] {
		loaded ^= *address
	}
	runtime.KeepAlive(loaded)
	p.Tracker.recordBatch(time.Since(p.start), p.count)
	p.count = 0
}

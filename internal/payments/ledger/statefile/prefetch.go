package statefile

import "runtime"

const cacheLineSize = 64

// Prefetcher collects addresses and loads them in one loop, whose loads do not depend on each
// other, so that the processor overlaps their cache and TLB misses. It changes no result.
type Prefetcher struct {
	addresses [256]*byte
	count     int
}

func (p *Prefetcher) addAddress(address *byte) {
	if p.count == len(p.addresses) {
		p.LoadAll()
	}
	p.addresses[p.count] = address
	p.count++
}

func (p *Prefetcher) addBytes(content []byte) {
	for offset := 0; offset < len(content)-cacheLineSize; offset += cacheLineSize {
		p.addAddress(&content[offset])
	}
	p.addAddress(&content[len(content)-1])
}

// AddBlock adds what array.ReadBlock reads.
func (p *Prefetcher) AddBlock(array *Array, blockIndex int) {
	storedSize := array.format.BlockSize + checksumSize
	p.addBytes(array.stored[blockIndex*storedSize:][:storedSize])
}

// AddBucket adds the directory entry that a search for key reads first.
func (p *Prefetcher) AddBucket(run *Run, key uint32) {
	p.addAddress(&run.directory[run.format.getBucket(key, run.bucketCount)*bucketSize])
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

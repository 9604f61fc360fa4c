package client

import "sync"

// maxCachedScanCount is the size at which an addressScanCache is emptied.
const maxCachedScanCount = 256

// addressScan records the full chunks of the address table that are proved to lack one address. That table is append-only,
// so the record holds for every snapshot: hedged calls share the work, and a later call continues it. It is safe for concurrent use.
type addressScan struct {
	mutex      sync.Mutex
	isExcluded []bool
	// nextIndex follows the chunk that was selected last.
	nextIndex uint32
}

// searchChunks calls search for those of chunkCount chunks that may have the address, until it is found.
func (s *addressScan) searchChunks(chunkCount uint32, search func(chunkIndex uint32) (found bool, err error)) error {
	if chunkCount == 0 {
		return nil
	}
	// The last chunk can still grow, so it is never excluded.
	lastIndex := chunkCount - 1
	for {
		chunkIndex := s.selectChunk(lastIndex)
		if found, err := search(chunkIndex); found || err != nil || chunkIndex == lastIndex {
			return err
		}
		s.mutex.Lock()
		s.isExcluded[chunkIndex] = true
		s.mutex.Unlock()
	}
}

// selectChunk returns the chunks below lastIndex that are not excluded in round-robin order, or lastIndex if there is none.
func (s *addressScan) selectChunk(lastIndex uint32) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isExcluded = append(s.isExcluded, make([]bool, max(int(lastIndex)-len(s.isExcluded), 0))...)
	for offset := range lastIndex {
		if chunkIndex := (s.nextIndex + offset) % lastIndex; !s.isExcluded[chunkIndex] {
			s.nextIndex = chunkIndex + 1
			return chunkIndex
		}
	}
	return lastIndex
}

// addressScanCache holds the scans of the latest addresses. The zero value is ready to use.
type addressScanCache struct {
	mutex     sync.Mutex
	byAddress map[Address]*addressScan
}

func (c *addressScanCache) findOrAddScan(address Address) *addressScan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byAddress[address] == nil {
		if c.byAddress == nil || len(c.byAddress) >= maxCachedScanCount {
			c.byAddress = map[Address]*addressScan{}
		}
		c.byAddress[address] = new(addressScan)
	}
	return c.byAddress[address]
}

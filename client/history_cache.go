package client

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxCachedEntryCount limits a historyCache to about 40 MB, unless one segment is longer. Each segment counts as one more.
const maxCachedEntryCount = 1 << 17

// historySegment has every entry of an account from firstHeight to the height of end. It is immutable.
type historySegment struct {
	firstHeight Height
	end         accountproof.Account
	entries     []api.HistoryEntry
}

// historyCache holds the segment of each address that was verified last. The zero value is ready to use.
type historyCache struct {
	// maxSegmentLength, unless it is 0, replaces defaultMaxSegmentLength. Only tests set it.
	maxSegmentLength uint64

	mutex     sync.Mutex
	byAddress map[Address]*historySegment
	size      int
}

// findSegment returns a segment that includes height or ends just below it, or nil.
func (c *historyCache) findSegment(address Address, height Height) *historySegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if segment := c.byAddress[address]; segment != nil && segment.firstHeight <= height && height <= segment.end.Height+1 {
		return segment
	}
	return nil
}

func (c *historyCache) addSegment(address Address, segment *historySegment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced := c.byAddress[address]; replaced != nil {
		c.size -= len(replaced.entries) + 1
	}
	if c.size += len(segment.entries) + 1; c.byAddress == nil || c.size > maxCachedEntryCount {
		c.byAddress, c.size = map[Address]*historySegment{}, len(segment.entries)+1
	}
	c.byAddress[address] = segment
}

package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

// visitAddresses calls visit with consecutive parts of the addresses of g from first on.
func (g geometry) visitAddresses(first AccountIndex, readChunk chunkFiller, visit func(addresses []byte)) error {
	if first >= g.accountCount {
		return nil
	}
	buffer, firstOffset := g.newChunkBuffer(), int(first)*addressSize
	for index := firstOffset / g.chunkSize; index < g.getAddressChunkCount(); index++ {
		location := g.locateChunk(index)
		if err := readChunk(buffer[:location.size], location); err != nil {
			return err
		}
		visit(buffer[max(0, firstOffset-location.offset):location.size])
	}
	return nil
}

// addressSetCache holds the address sets that were needed since Open. Addresses are only appended,
// so the number of accounts identifies a set.
type addressSetCache struct {
	lock sync.Mutex
	sets map[AccountIndex]*cachedAddressSet
}

type cachedAddressSet struct {
	// buildLock makes concurrent callers share one computation.
	buildLock sync.Mutex
	// set is guarded by addressSetCache.lock.
	set *accountproof.AddressSet
}

// findNearest returns the entry for accountCount, and the largest complete set with at most as many accounts, or nil.
func (c *addressSetCache) findNearest(accountCount AccountIndex) (_ *cachedAddressSet, nearest *accountproof.AddressSet) {
	c.lock.Lock()
	defer c.lock.Unlock()
	for count, entry := range c.sets {
		if entry.set != nil && count <= accountCount && (nearest == nil || uint32(count) > nearest.GetAccountCount()) {
			nearest = entry.set
		}
	}
	if c.sets[accountCount] == nil {
		c.sets[accountCount] = new(cachedAddressSet)
	}
	return c.sets[accountCount], nearest
}

// countMissing returns the number of addresses that getSet would read for accountCount accounts.
func (c *addressSetCache) countMissing(accountCount AccountIndex) int {
	_, nearest := c.findNearest(accountCount)
	return int(uint32(accountCount) - accountproof.CountReusedAddresses(nearest, uint32(accountCount)))
}

// getSet returns the set of the addresses of g. It reads only those that no cached set has.
func (c *addressSetCache) getSet(g geometry, readChunk chunkFiller) (*accountproof.AddressSet, error) {
	entry, _ := c.findNearest(g.accountCount)
	entry.buildLock.Lock()
	defer entry.buildLock.Unlock()
	_, nearest := c.findNearest(g.accountCount)
	if nearest != nil && nearest.GetAccountCount() == uint32(g.accountCount) {
		return nearest, nil
	}
	set := accountproof.NewAddressSet(nearest, uint32(g.accountCount))
	if err := g.visitAddresses(AccountIndex(set.GetAccountCount()), readChunk, set.AddAddresses); err != nil {
		return nil, err
	}
	c.lock.Lock()
	defer c.lock.Unlock()
	entry.set = set
	return set, nil
}

// removeUnused keeps only the sets of states, and the one from which the next is computed.
func (c *addressSetCache) removeUnused(states []*storedState) {
	isUsed := map[AccountIndex]bool{}
	for _, state := range states {
		isUsed[state.manifest.accountCount] = true
	}
	if _, nearest := c.findNearest(states[len(states)-1].manifest.accountCount); nearest != nil {
		isUsed[AccountIndex(nearest.GetAccountCount())] = true
	}
	c.lock.Lock()
	defer c.lock.Unlock()
	maps.DeleteFunc(c.sets, func(count AccountIndex, _ *cachedAddressSet) bool { return !isUsed[count] })
}

// addressKeyCache has the high byte of each account's key in an address set. It is empty until the first
// proof of absence, so a node that serves none does not hold it.
type addressKeyCache struct {
	lock      sync.Mutex
	highBytes []byte
}

// listCandidates returns, in ascending order, the accounts of g that may belong to bucket.
func (c *addressKeyCache) listCandidates(g geometry, readChunk chunkFiller, bucket accountproof.Bucket) ([]AccountIndex, error) {
	c.lock.Lock()
	err := g.visitAddresses(AccountIndex(len(c.highBytes)), readChunk, func(addresses []byte) {
		for _, key := range accountproof.ComputeKeys(addresses) {
			c.highBytes = append(c.highBytes, byte(key>>8))
		}
	})
	highBytes := c.highBytes
	c.lock.Unlock()
	if err != nil {
		return nil, err
	}
	var candidates []AccountIndex
	for highByte := int(bucket.FirstKey >> 8); highByte <= int(bucket.LastKey>>8); highByte++ {
		for index := 0; ; index++ {
			distance := bytes.IndexByte(highBytes[index:g.accountCount], byte(highByte))
			if distance < 0 {
				break
			}
			index += distance
			candidates = append(candidates, AccountIndex(index))
		}
	}
	slices.Sort(candidates)
	return candidates, nil
}

// listBucketAddresses returns those addresses of candidates that belong to bucket.
func (l *Ledger) listBucketAddresses(candidates []AccountIndex, bucket accountproof.Bucket) (members []chain.PublicKey, _ error) {
	addresses := make([]byte, readBatchSize*addressSize)
	for batch := range slices.Chunk(candidates, readBatchSize) {
		err := l.readTable(func(table *accountTable) (err error) {
			table.layout.prefetchAddresses(batch)
			for position, index := range batch {
				err = cmp.Or(err, table.readAddress(index, (*chain.PublicKey)(addresses[position*addressSize:])))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for position, key := range accountproof.ComputeKeys(addresses[:len(batch)*addressSize]) {
			if bucket.Contains(key) {
				members = append(members, chain.PublicKey(addresses[position*addressSize:]))
			}
		}
	}
	return members, nil
}

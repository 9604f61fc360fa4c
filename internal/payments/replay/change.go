package replay

import (
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Change is the effect of one block on the set. Until Set.ApplyChange, only the changes of the
// block's descendants see it.
type Change struct {
	base *Set
	// ancestors are the changes between base and this one.
	ancestors []*Change
	// startCount is the number of ids before the block.
	startCount int

	// added has the distinct offered keys until SealExpired, and then those that the block has ordered.
	added sortedKeys
	// ranks has the index in added.keys of each offered key. isInherited and isAdded belong to added.keys.
	ranks                []uint32
	isInherited, isAdded []bool
	addedCount           int
	sorter               radixsort.Sorter
	// seal is nil if the block seals no range.
	seal *BlockSeal
}

// Reset makes c the empty change of a block that follows base and ancestors. It reuses the memory of c.
// Until SealExpired has returned, base and ancestors must not change.
func (c *Change) Reset(base *Set, ancestors []*Change) {
	c.base, c.ancestors, c.startCount = base, ancestors, base.count
	for _, ancestor := range ancestors {
		c.startCount += len(ancestor.added.keys)
		if ancestor.seal != nil {
			c.startCount -= len(ancestor.seal.Keys)
		}
	}
	c.OfferKeys(nil)
}

// OfferKeys looks up the keys of all entries of the block, which the other methods then identify by their positions.
// It reverts every AddKey. Its result for a sealed key is unspecified.
func (c *Change) OfferKeys(keys []transfer.Key) {
	c.ranks = slices.Grow(c.ranks[:0], len(keys))[:len(keys)]
	distinct, items := slices.Grow(c.added.keys[:0], len(keys)), sortKeys(&c.sorter, keys)
	for rank, item := range items {
		if key := &keys[item.Position]; rank == 0 || item.Key != items[rank-1].Key || *key != distinct[len(distinct)-1] {
			distinct = append(distinct, *key)
		}
		c.ranks[item.Position] = uint32(len(distinct) - 1)
	}
	c.added.keys, c.addedCount, c.seal = distinct, 0, nil
	c.isInherited, c.isAdded = slices.Grow(c.isInherited[:0], len(distinct))[:len(distinct)], slices.Grow(c.isAdded[:0], len(distinct))[:len(distinct)]
	clear(c.isAdded)
	c.base.findKeys(c.isInherited, distinct)
	for _, ancestor := range c.ancestors {
		ancestor.added.markContained(c.isInherited, distinct)
	}
}

// GetSetSize returns the number of ids, with those that the block has added so far.
func (c *Change) GetSetSize() int { return c.startCount + c.addedCount }

// IsOrdered reports whether this or an earlier block ordered the offered key at position.
func (c *Change) IsOrdered(position int) bool {
	rank := c.ranks[position]
	return c.isInherited[rank] || c.isAdded[rank]
}

// AddKey adds the offered key at position. It must not have expired, and IsOrdered must be false.
func (c *Change) AddKey(position int) {
	c.isAdded[c.ranks[position]] = true
	c.addedCount++
}

// removeUnadded reduces the offered keys to the added ones.
func (c *Change) removeUnadded() {
	if offered := c.added.keys; c.addedCount < len(offered) {
		c.added.keys = offered[:0]
		for rank, isAdded := range c.isAdded {
			if isAdded {
				c.added.keys = append(c.added.keys, offered[rank])
			}
		}
	}
	c.added.buildFilter()
}

// SealExpired completes the change, and sets the seal fields of commit, which follows parent. The block seals the
// expired keys from the parent's seal on, but at most maxCount. No key that it added may have expired.
func (c *Change) SealExpired(chainID chain.Hash, parent, commit *chain.Commit, maxCount int) {
	c.removeUnadded()
	end := transfer.GetSealEnd(parent)
	if firstLiveKey := (transfer.Key{ExpiresAt: commit.Time.ToSeconds() + 1}); transfer.CompareKeys(end, firstLiveKey) < 0 {
		content := c.collectExpired(transfer.KeyRange{Start: end, End: firstLiveKey}, maxCount)
		c.seal = &BlockSeal{Seal: transfer.BuildSeal(chainID, content), Height: commit.Height}
		end, commit.SealRoot = content.End, c.seal.GetRoot()
	}
	commit.SealEndTime, commit.SealEndID = end.ExpiresAt, end.ID
	c.base, c.ancestors = nil, nil
}

// collectExpired returns the longest first part of expired that has at most maxCount keys.
func (c *Change) collectExpired(expired transfer.KeyRange, maxCount int) transfer.Segment {
	var speculated []transfer.Key
	for _, ancestor := range c.ancestors {
		start, _ := slices.BinarySearchFunc(ancestor.added.keys, expired.Start, transfer.CompareKeys)
		end, _ := slices.BinarySearchFunc(ancestor.added.keys, expired.End, transfer.CompareKeys)
		speculated = append(speculated, ancestor.added.keys[start:end]...)
	}
	// One more key than maxCount is the end of a shortened range.
	keys := c.base.listRange(expired, maxCount+1, len(speculated))
	if len(speculated) > 0 {
		slices.SortFunc(speculated, transfer.CompareKeys)
		keys = mergeKeys(keys, speculated)
	}
	if len(keys) > maxCount {
		keys, expired.End = keys[:maxCount], keys[maxCount]
	}
	return transfer.Segment{KeyRange: expired, Keys: keys}
}

// mergeKeys is append for two sorted lists. The result is sorted.
func mergeKeys(keys, added []transfer.Key) []transfer.Key {
	end := len(keys)
	keys = slices.Grow(keys, len(added))[:end+len(added)]
	for index, key := range slices.Backward(added) {
		start, _ := slices.BinarySearchFunc(keys[:end], key, transfer.CompareKeys)
		copy(keys[start+index+1:], keys[start:end])
		keys[start+index], end = key, start
	}
	return keys
}

// listRange returns the first maxCount keys of keyRange, whose End has the id zero, with a capacity for spareCount more.
func (s *Set) listRange(keyRange transfer.KeyRange, maxCount, spareCount int) []transfer.Key {
	defer runtime.KeepAlive(s)
	var runs []run
	count := 0
	bucketIndex, _ := s.findBucket(keyRange.Start.ExpiresAt)
	for _, b := range s.buckets[bucketIndex:] {
		if b.expiresAt >= keyRange.End.ExpiresAt || count == maxCount {
			break
		}
		pageIndex, index := 0, 0
		if b.expiresAt == keyRange.Start.ExpiresAt {
			pageIndex, index, _ = b.findID(&keyRange.Start.ID)
		}
		for ; pageIndex < len(b.pages) && count < maxCount; pageIndex, index = pageIndex+1, 0 {
			ids := b.pages[pageIndex].ids[index:]
			ids = ids[:min(len(ids), maxCount-count)]
			runs, count = append(runs, run{expiresAt: b.expiresAt, ids: ids}), count+len(ids)
		}
	}
	keys := make([]transfer.Key, 0, count+spareCount)
	for _, r := range runs {
		for _, id := range r.ids {
			keys = append(keys, transfer.Key{ExpiresAt: r.expiresAt, ID: id})
		}
	}
	return keys
}

// run is consecutive ids of one bucket.
type run struct {
	expiresAt uint64
	ids       []chain.Hash
}

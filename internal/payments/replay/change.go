package replay

import (
	"math"
	"runtime"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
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

	added keyList
	// minExpiresAt is the earliest expiry in added.
	minExpiresAt uint64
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
	c.DiscardKeys()
}

// DiscardKeys reverts every AddKey since Reset.
func (c *Change) DiscardKeys() {
	c.added.clearKeys()
	c.minExpiresAt, c.seal = math.MaxUint64, nil
}

// GetSetSize returns the number of ids, with those that the block has added so far.
func (c *Change) GetSetSize() int { return c.startCount + len(c.added.keys) }

// FindInherited sets isFound[i] to whether an earlier block ordered keys[i], which must not have expired.
func (c *Change) FindInherited(isFound []bool, keys []transfer.Key) {
	c.base.findKeys(isFound, keys)
	for _, ancestor := range c.ancestors {
		for index := range keys {
			if ancestor.added.containsID(&keys[index].ID) {
				isFound[index] = true
			}
		}
	}
}

// HasAdded reports whether this block ordered the transfer with id.
func (c *Change) HasAdded(id *chain.Hash) bool { return c.added.containsID(id) }

// AddKey adds a key that has not expired and that neither this nor an earlier block ordered.
func (c *Change) AddKey(key transfer.Key) {
	c.added.appendKey(&key)
	c.minExpiresAt = min(c.minExpiresAt, key.ExpiresAt)
}

// SealExpired completes the change, and sets the seal fields of commit, which follows parent. The block seals the
// expired keys from the parent's seal on, but at most maxCount. No key that it added may have expired.
func (c *Change) SealExpired(chainID chain.Hash, parent, commit *chain.Commit, maxCount int) {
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
		if ancestor.minExpiresAt >= expired.End.ExpiresAt {
			continue
		}
		for _, key := range ancestor.added.keys {
			if expired.Contains(key) {
				speculated = append(speculated, key)
			}
		}
	}
	// One more key than maxCount is the end of a shortened range.
	keys := c.base.listRange(expired, maxCount+1)
	if len(speculated) > 0 {
		keys = append(keys, speculated...)
		slices.SortFunc(keys, transfer.CompareKeys)
	}
	if len(keys) > maxCount {
		keys, expired.End = keys[:maxCount], keys[maxCount]
	}
	return transfer.Segment{KeyRange: expired, Keys: keys}
}

// listRange returns the first maxCount keys of keyRange, whose End has the id zero.
func (s *Set) listRange(keyRange transfer.KeyRange, maxCount int) []transfer.Key {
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
	keys := make([]transfer.Key, 0, count)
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

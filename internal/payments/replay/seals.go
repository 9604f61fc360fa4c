package replay

import (
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// sealCacheCapacity limits the recent seals, in keys of 44 bytes. It is 6 s of expiry at 22,000 transfers a second.
	sealCacheCapacity = 1 << 17
	// sealOverhead is the size of an empty seal, in keys. An idle chain keeps its seals for about an hour.
	sealOverhead = 32
)

// BlockSeal is the seal in the commit at Height.
type BlockSeal struct {
	*transfer.Seal
	Height chain.Height
}

// sealCache holds the latest seals, in ascending order.
type sealCache struct {
	seals []*BlockSeal
	size  int
}

func (c *sealCache) addSeal(seal *BlockSeal) {
	c.seals, c.size = append(c.seals, seal), c.size+len(seal.Keys)+sealOverhead
	for c.size > sealCacheCapacity {
		c.size -= len(c.seals[0].Keys) + sealOverhead
		c.seals[0], c.seals = nil, c.seals[1:]
	}
}

// FindSeal returns the seal that covers key, or nil unless it is among the latest seals that this set has applied.
func (s *Set) FindSeal(key transfer.Key) *BlockSeal {
	seals := s.recentSeals.seals
	index := sort.Search(len(seals), func(index int) bool { return transfer.CompareKeys(key, seals[index].End) < 0 })
	if index == len(seals) || !seals[index].Contains(key) {
		return nil
	}
	return seals[index]
}

// Status is what a set knows of one transfer.
type Status uint8

const (
	// Unordered means that no executed block has ordered the transfer.
	Unordered Status = iota
	// Ordered means that an executed block has.
	Ordered
	// Forgotten means that the transfer's key is sealed, and that only stored blocks have the answer.
	Forgotten
)

// GetStatuses returns the status of each key. sealEnd is that of the last block that the set has applied.
func (s *Set) GetStatuses(keys []transfer.Key, sealEnd transfer.Key) []Status {
	statuses, isOrdered := make([]Status, len(keys)), make([]bool, len(keys))
	s.findKeys(isOrdered, keys)
	for index, key := range keys {
		if transfer.CompareKeys(key, sealEnd) < 0 {
			if seal := s.FindSeal(key); seal != nil {
				_, isOrdered[index] = slices.BinarySearchFunc(seal.Keys, key, transfer.CompareKeys)
			} else {
				statuses[index] = Forgotten
			}
		}
		if isOrdered[index] {
			statuses[index] = Ordered
		}
	}
	return statuses
}

package client

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// maxCachedAccountCount is the size at which an accountCache is emptied.
	maxCachedAccountCount = 16384
	// maxCachedEffectCount limits a replayCache to 32 MB: 1,536 blocks of 260 transfers. Each block counts as one more.
	maxCachedEffectCount = 400_000
)

// accountCache holds the last proved state of each address, so that a repeated query needs no snapshot.
// The zero value is ready to use.
type accountCache struct {
	mutex     sync.Mutex
	byAddress map[Address]Account
}

func (c *accountCache) findAccount(address Address) (Account, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account, found := c.byAddress[address]
	return account, found
}

func (c *accountCache) addAccount(address Address, account Account) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byAddress == nil || len(c.byAddress) >= maxCachedAccountCount {
		c.byAddress = map[Address]Account{}
	}
	c.byAddress[address] = account
}

// replayCache holds the effects of the highest proved blocks that were replayed, for the queries of other addresses.
type replayCache struct {
	// turn admits the replay of one proof at a time.
	turn *semaphore.Weighted

	mutex    sync.Mutex
	byHeight map[Height][]transferEffect
	size     int
}

func newReplayCache() *replayCache {
	return &replayCache{turn: semaphore.NewWeighted(1), byHeight: map[Height][]transferEffect{}}
}

func (c *replayCache) findEffects(height Height) ([]transferEffect, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	effects, found := c.byHeight[height]
	return effects, found
}

func (c *replayCache) addEffects(height Height, effects []transferEffect) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.byHeight[height]; found {
		return
	}
	c.byHeight[height], c.size = effects, c.size+len(effects)+1
	if c.size <= maxCachedEffectCount {
		return
	}
	// An eighth is evicted at once, so that the heights are rarely sorted.
	for heights := slices.Sorted(maps.Keys(c.byHeight)); c.size > maxCachedEffectCount/8*7; heights = heights[1:] {
		c.size -= len(c.byHeight[heights[0]]) + 1
		delete(c.byHeight, heights[0])
	}
}

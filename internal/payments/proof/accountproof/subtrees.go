package accountproof

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// maxCachedSubtreeCount limits a SubtreeCache to about 4 MiB.
const maxCachedSubtreeCount = 1 << 15

// subtreeKey names a part of a chunk by the chunk's hash, so that it is valid in every state with that chunk.
type subtreeKey struct {
	chunkHash chain.Hash
	byteRange
}

// SubtreeCache holds the chaining values of parts of chunks. Without it, each proof reads and hashes up to two
// whole chunks. The zero value is ready to use, and is safe for concurrent use.
type SubtreeCache struct {
	mutex  sync.Mutex
	values map[subtreeKey]chain.Hash
}

func (c *SubtreeCache) findValue(key subtreeKey) (value chain.Hash, found bool) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		value, found = c.values[key]
	}
	return value, found
}

func (c *SubtreeCache) addValue(key subtreeKey, value chain.Hash) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil || len(c.values) == maxCachedSubtreeCount {
		c.values = map[subtreeKey]chain.Hash{}
	}
	c.values[key] = value
}

// hashSubtree returns the chaining value of a part of a chunk.
func (s *State) hashSubtree(chunkIndex uint32, part byteRange) (chain.Hash, error) {
	key := subtreeKey{s.ChunkHashes[chunkIndex], part}
	if value, found := s.Subtrees.findValue(key); found {
		return value, nil
	}
	content, err := s.Source.ReadChunk(int(chunkIndex), part.start, part.end)
	if err != nil {
		return chain.Hash{}, err
	}
	value := encodeChainingValue(computeSubtree(content, part.start/leafSize))
	s.Subtrees.addValue(key, value)
	return value, nil
}

package replay

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// keyList holds keys in the order of insertion, with a hash table that is at most a third full.
type keyList struct {
	keys []transfer.Key
	// slots uses linear probing, and its length is 0 or a power of 2.
	slots []keySlot
}

type keySlot struct {
	hash uint32
	// number is an index in keys plus 1, or 0 in an empty slot.
	number uint32
}

// hashSeeds are secret, so that senders cannot choose ids that collide.
var hashSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func hashID(id *chain.Hash) uint32 {
	high, low := bits.Mul64(getPrefix(id)^hashSeeds[0], binary.BigEndian.Uint64(id[8:])^hashSeeds[1])
	return uint32((high ^ low) >> 32)
}

func (l *keyList) clearKeys() {
	if len(l.keys) > 0 {
		clear(l.slots)
	}
	l.keys = l.keys[:0]
}

func (l *keyList) containsID(id *chain.Hash) bool {
	if len(l.keys) == 0 {
		return false
	}
	hash, mask := hashID(id), uint32(len(l.slots)-1)
	for position := hash; ; position++ {
		if slot := l.slots[position&mask]; slot.number == 0 {
			return false
		} else if slot.hash == hash && l.keys[slot.number-1].ID == *id {
			return true
		}
	}
}

func (l *keyList) appendKey(key *transfer.Key) {
	if l.keys = append(l.keys, *key); 3*len(l.keys) > len(l.slots) {
		previous := l.slots
		l.slots = make([]keySlot, max(16, 2*len(previous)))
		for _, slot := range previous {
			if slot.number != 0 {
				l.insertSlot(slot)
			}
		}
	}
	l.insertSlot(keySlot{hash: hashID(&key.ID), number: uint32(len(l.keys))})
}

func (l *keyList) insertSlot(slot keySlot) {
	position, mask := slot.hash, uint32(len(l.slots)-1)
	for l.slots[position&mask].number != 0 {
		position++
	}
	l.slots[position&mask] = slot
}

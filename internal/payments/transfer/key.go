package transfer

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// KeySize is the size of an encoded Key.
const KeySize = 8 + len(chain.Hash{})

// Key orders transfers by expiry and then by id, which is the order in which they are sealed.
type Key struct {
	// ExpiresAt is in Unix seconds.
	ExpiresAt uint64
	ID        chain.Hash
}

// CompareKeys returns -1, 0 or 1, like cmp.Compare.
func CompareKeys(a, b Key) int {
	if a.ExpiresAt != b.ExpiresAt {
		return cmp.Compare(a.ExpiresAt, b.ExpiresAt)
	}
	return bytes.Compare(a.ID[:], b.ID[:])
}

// Append appends the canonical encoding.
func (k *Key) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, k.ExpiresAt), k.ID[:]...)
}

// ReadKey reads one key.
func ReadKey(reader *codec.Reader) Key {
	return Key{ExpiresAt: reader.ReadUint64(), ID: chain.ReadHash(reader)}
}

// GetSealEnd returns the lowest key that no block up to commit has sealed.
func GetSealEnd(commit *chain.Commit) Key {
	return Key{ExpiresAt: commit.SealEndTime, ID: commit.SealEndID}
}

// KeyRange is the keys from Start up to End, without End.
type KeyRange struct {
	Start, End Key
}

// Contains reports whether key is in the range.
func (r *KeyRange) Contains(key Key) bool {
	return CompareKeys(r.Start, key) <= 0 && CompareKeys(key, r.End) < 0
}

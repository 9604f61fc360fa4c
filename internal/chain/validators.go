package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// MaxValidators limits the size of the validator set.
	MaxValidators = 1024
	// MaxTotalWeight keeps all threshold arithmetic inside 64 bits.
	MaxTotalWeight Weight = 1 << 48
)

// VacantKey is the key of an index that a validator has left. It is no point of the curve, so no signature is valid for it.
var VacantKey = PublicKey{2}

// ValidatorSet holds the keys and weights of one epoch. A validator keeps its index, and no set is shorter than
// the one before it. A vacant index has VacantKey and weight 0 until a later validator takes it.
type ValidatorSet struct {
	Keys        []PublicKey
	Weights     []Weight
	TotalWeight Weight
	// Hash covers the keys and weights in order.
	Hash       Hash
	indexByKey map[PublicKey]ValidatorIndex
}

// NewValidatorSet rejects an empty or oversized set, duplicate keys, and zero weights at indexes that are not vacant.
func NewValidatorSet(keys []PublicKey, weights []Weight) (*ValidatorSet, error) {
	if len(keys) == 0 || len(keys) > MaxValidators || len(keys) != len(weights) {
		return nil, fmt.Errorf("validator set has %d keys and %d weights, expected 1 to %d of each", len(keys), len(weights), MaxValidators)
	}
	set := &ValidatorSet{Keys: keys, Weights: weights, indexByKey: make(map[PublicKey]ValidatorIndex, len(keys))}
	var encoded []byte
	for index, key := range keys {
		encoded = binary.BigEndian.AppendUint64(append(encoded, key[:]...), uint64(weights[index]))
		if key == VacantKey && weights[index] == 0 {
			continue
		}
		if first, found := set.indexByKey[key]; found {
			return nil, fmt.Errorf("validators %d and %d have the same key %s", first, index, key)
		}
		if weights[index] == 0 || weights[index] > MaxTotalWeight-set.TotalWeight {
			return nil, fmt.Errorf("validator %d has weight %d, expected at least 1 and a total of at most %d", index, weights[index], MaxTotalWeight)
		}
		set.indexByKey[key] = ValidatorIndex(index)
		set.TotalWeight += weights[index]
	}
	if set.TotalWeight == 0 {
		return nil, fmt.Errorf("all %d indexes of the validator set are vacant", len(keys))
	}
	set.Hash = HashParts(DomainValidatorSet, encoded)
	return set, nil
}

// Len returns the number of indexes, vacant ones included.
func (s *ValidatorSet) Len() int { return len(s.Keys) }

// IsVacant reports whether no validator has index.
func (s *ValidatorSet) IsVacant(index ValidatorIndex) bool { return s.Weights[index] == 0 }

// GetKey returns the key at index, which is VacantKey beyond the set.
func (s *ValidatorSet) GetKey(index ValidatorIndex) *PublicKey {
	if int(index) >= s.Len() {
		return &VacantKey
	}
	return &s.Keys[index]
}

// FindIndex returns the index of the validator with key.
func (s *ValidatorSet) FindIndex(key PublicKey) (ValidatorIndex, bool) {
	index, found := s.indexByKey[key]
	return index, found
}

// ReadIndex reads a 16-bit validator index and fails if it is out of range.
func (s *ValidatorSet) ReadIndex(reader *codec.Reader) ValidatorIndex {
	index := reader.ReadUint16()
	if int(index) >= s.Len() {
		reader.Failf("validator index %d in a set of %d", index, s.Len())
		return 0
	}
	return ValidatorIndex(index)
}

// IsQuorum reports whether weight is more than two-thirds of the total.
func (s *ValidatorSet) IsQuorum(weight Weight) bool { return 3*weight > 2*s.TotalWeight }

// GetSupermajority returns five-sixths of unbannedWeight, and at least a quorum. It activates rules versions and adopts governance keys.
func (s *ValidatorSet) GetSupermajority(unbannedWeight Weight) Weight {
	return max((5*unbannedWeight+5)/6, 2*s.TotalWeight/3+1)
}

// ExceedsOneThird reports whether weight is more than one-third of the total.
func (s *ValidatorSet) ExceedsOneThird(weight Weight) bool { return 3*weight > s.TotalWeight }

// ToPercent returns weight as a percentage of the total, rounded down.
func (s *ValidatorSet) ToPercent(weight Weight) Percent { return Percent(100 * weight / s.TotalWeight) }

// GetQuorumThreshold returns weight minus one-third of the total as a
// percentage, rounded down, or 0 if weight is not a quorum. It is the threshold
// of a certificate and the cap on the threshold of a summit.
func (s *ValidatorSet) GetQuorumThreshold(weight Weight) Percent {
	if !s.IsQuorum(weight) {
		return 0
	}
	return Percent(100 * (3*weight - s.TotalWeight) / (3 * s.TotalWeight))
}

// SumWeights returns the total weight of indexes, which must be distinct.
func (s *ValidatorSet) SumWeights(indexes []ValidatorIndex) (weight Weight) {
	for _, index := range indexes {
		weight += s.Weights[index]
	}
	return weight
}

package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// A seal lists every ordered transfer of a key range that no later block can order:
//
//  1. The sorted keys are cut into segments of segmentKeyCount. A seal without keys has one empty segment.
//  2. The segments divide the range: each but the first starts at its own first key.
//  3. A leaf is SHA-256(0x83, chain id, start, end, keys). The tree above the leaves is that of the outcomes.
//
// So one leaf and its path prove that a key of the range was never ordered.
const (
	segmentPrefix   = rootPrefix + 1
	segmentKeyCount = 16

	// MaxAbsenceSize is the largest size of an encoded Absence.
	MaxAbsenceSize = (2+segmentKeyCount)*KeySize + 1 + 4 + 4 + 1 + MaxPathLength*sha256.Size
)

// Segment is a key range and, in ascending order, the keys of the transfers that were ordered in it.
type Segment struct {
	KeyRange
	Keys []Key
}

func (s *Segment) hashLeaf(chainID *chain.Hash) chain.Hash {
	var buffer [1 + sha256.Size + (2+segmentKeyCount)*KeySize]byte
	preimage := s.End.Append(s.Start.Append(append(append(buffer[:0], segmentPrefix), chainID[:]...)))
	for index := range s.Keys {
		preimage = s.Keys[index].Append(preimage)
	}
	return sha256.Sum256(preimage)
}

// Seal is a Segment of any length with its Merkle tree. It is immutable.
type Seal struct {
	Segment
	tree *Tree
}

// BuildSeal returns the seal of content, whose keys it retains.
func BuildSeal(chainID chain.Hash, content Segment) *Seal {
	seal := &Seal{Segment: content}
	leaves := make([]chain.Hash, seal.getSegmentCount())
	for index := range leaves {
		segment := seal.getSegment(index)
		leaves[index] = segment.hashLeaf(&chainID)
	}
	seal.tree = BuildTree(leaves)
	return seal
}

func (s *Seal) getSegmentCount() int {
	return max(1, (len(s.Keys)+segmentKeyCount-1)/segmentKeyCount)
}

func (s *Seal) getSegment(index int) Segment {
	first := index * segmentKeyCount
	end := min(first+segmentKeyCount, len(s.Keys))
	segment := Segment{KeyRange: s.KeyRange, Keys: s.Keys[first:end]}
	if first > 0 {
		segment.Start = s.Keys[first]
	}
	if end < len(s.Keys) {
		segment.End = s.Keys[end]
	}
	return segment
}

// GetRoot returns the value of chain.Commit.SealRoot.
func (s *Seal) GetRoot() chain.Hash { return s.tree.GetRoot() }

// ProveAbsence returns the proof for key, which must be in the seal's range. isAbsent is false if
// the transfer was ordered.
func (s *Seal) ProveAbsence(key Key) (_ *Absence, isAbsent bool) {
	position, found := slices.BinarySearchFunc(s.Keys, key, CompareKeys)
	if found {
		return nil, false
	}
	index := max(position-1, 0) / segmentKeyCount
	segment := s.getSegment(index)
	segment.Keys = append([]Key{}, segment.Keys...)
	return &Absence{Segment: segment, Index: uint32(index), Count: uint32(s.getSegmentCount()), Path: s.tree.GetPath(index)}, true
}

// Absence is the segment at Index among the Count segments of a seal, with its Merkle path.
type Absence struct {
	Segment
	Index, Count uint32
	Path         []chain.Hash
}

// Verify checks that the seal with sealRoot covers key and does not list it. Errors wrap chain.ErrInvalid.
func (a *Absence) Verify(chainID, sealRoot chain.Hash, key Key) error {
	switch {
	case !VerifyPath(sealRoot, a.hashLeaf(&chainID), a.Index, a.Count, a.Path):
		return fmt.Errorf("%w: the Merkle path does not lead to the seal root %s of chain %s", chain.ErrInvalid, sealRoot, chainID)
	case !a.Contains(key):
		return fmt.Errorf("%w: the sealed range does not cover transfer %s with expires_at %d", chain.ErrInvalid, key.ID, key.ExpiresAt)
	case slices.Contains(a.Keys, key):
		return fmt.Errorf("%w: the seal lists transfer %s as ordered", chain.ErrInvalid, key.ID)
	}
	return nil
}

// Append appends the canonical encoding: Start, End, the number of keys as a varint, Keys, Index and
// Count as 4 bytes each, the length of the path as a varint, and Path.
func (a *Absence) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(a.End.Append(a.Start.Append(buffer)), len(a.Keys))
	for index := range a.Keys {
		buffer = a.Keys[index].Append(buffer)
	}
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, a.Index), a.Count)
	return AppendPath(buffer, a.Path)
}

// DecodeAbsence parses the canonical encoding. The caller must Verify the result.
func DecodeAbsence(encoded []byte) (*Absence, error) {
	reader, absence := codec.NewReader(encoded), new(Absence)
	absence.Start, absence.End = ReadKey(reader), ReadKey(reader)
	absence.Keys = make([]Key, reader.ReadCount(segmentKeyCount, KeySize))
	for index := range absence.Keys {
		absence.Keys[index] = ReadKey(reader)
	}
	absence.Index, absence.Count = reader.ReadUint32(), reader.ReadUint32()
	absence.Path = ReadPath(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("absence proof: %w", err)
	}
	return absence, nil
}

// MaxKey is above the key of every transfer. The last seal of a chain ends there.
var MaxKey = Key{ExpiresAt: math.MaxUint64}

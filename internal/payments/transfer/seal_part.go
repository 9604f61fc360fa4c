package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// partSegmentCount is the number of leaves of a SealPart. A power of two makes them a subtree.
const partSegmentCount = 8

// SealPart is a subtree of a seal with its Merkle path. It gives the seal's proofs for the keys of its range.
type SealPart struct {
	Segment
	// firstIndex is the index of the first leaf among the segmentCount leaves of the seal.
	firstIndex, segmentCount uint32
	path                     []chain.Hash
}

// GetSubtreePath returns the part of GetPath above the subtree of leafCount leaves from first on.
// leafCount is a power of two that divides first. The last subtree may have fewer leaves.
func (t *Tree) GetSubtreePath(first, leafCount int) []chain.Hash {
	return t.GetPath(first)[bits.Len(uint(min(leafCount, len(t.levels[0])-first)-1)):]
}

// AppendPath appends the length of path as a varint, and its hashes.
func AppendPath(buffer []byte, path []chain.Hash) []byte {
	buffer = codec.AppendCount(buffer, len(path))
	for index := range path {
		buffer = append(buffer, path[index][:]...)
	}
	return buffer
}

// ReadPath reads the result of AppendPath.
func ReadPath(reader *codec.Reader) []chain.Hash {
	path := make([]chain.Hash, reader.ReadCount(MaxPathLength, sha256.Size))
	for index := range path {
		path[index] = chain.ReadHash(reader)
	}
	return path
}

// GetPartCount returns the number of parts, which divide the seal's range.
func (s *Seal) GetPartCount() int {
	return (s.getSegmentCount() + partSegmentCount - 1) / partSegmentCount
}

// GetPartStart returns the start of the range of the part at index.
func (s *Seal) GetPartStart(index int) Key { return s.getSegment(index * partSegmentCount).Start }

// AppendPart appends the encoding of the part at index. Each expiry is a varint, relative to the previous key.
func (s *Seal) AppendPart(buffer []byte, index int) []byte {
	first := index * partSegmentCount
	start, end := s.GetPartStart(index), s.getSegment(min(first+partSegmentCount, s.getSegmentCount())-1).End
	keys := s.Keys[first*segmentKeyCount : min((first+partSegmentCount)*segmentKeyCount, len(s.Keys))]
	buffer = codec.AppendCount(end.Append(start.Append(buffer)), len(keys))
	for position, expiresAt := 0, start.ExpiresAt; position < len(keys); position++ {
		key := &keys[position]
		buffer, expiresAt = append(binary.AppendUvarint(buffer, key.ExpiresAt-expiresAt), key.ID[:]...), key.ExpiresAt
	}
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(first)), uint32(s.getSegmentCount()))
	return AppendPath(buffer, s.tree.GetSubtreePath(first, partSegmentCount))
}

// DecodeSealPart parses the result of AppendPart.
func DecodeSealPart(encoded []byte) (*SealPart, error) {
	reader, part := codec.NewReader(encoded), new(SealPart)
	part.Start, part.End = ReadKey(reader), ReadKey(reader)
	part.Keys = make([]Key, reader.ReadCount(partSegmentCount*segmentKeyCount, 1+sha256.Size))
	for position, expiresAt := 0, part.Start.ExpiresAt; position < len(part.Keys); position++ {
		expiresAt += reader.ReadUvarint(math.MaxUint64 - expiresAt)
		part.Keys[position] = Key{ExpiresAt: expiresAt, ID: chain.ReadHash(reader)}
	}
	part.firstIndex, part.segmentCount, part.path = reader.ReadUint32(), reader.ReadUint32(), ReadPath(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("seal part: %w", err)
	}
	return part, nil
}

// ProveAbsence is Seal.ProveAbsence for a key in the part's range.
func (p *SealPart) ProveAbsence(chainID chain.Hash, key Key) (_ *Absence, isAbsent bool) {
	absence, isAbsent := BuildSeal(chainID, p.Segment).ProveAbsence(key)
	if isAbsent {
		absence.Index, absence.Count, absence.Path = p.firstIndex+absence.Index, p.segmentCount, append(absence.Path, p.path...)
	}
	return absence, isAbsent
}

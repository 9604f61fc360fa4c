package samplestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A file is a log of records. A sealed file continues with an index and a trailer:
//
//	record  = header  proof
//	header  = height:8  address:32  proof size:4
//	index   = (header  proof offset:8)...
//	trailer = last height:8  entry count:8
//
// Each header, proof, index entry and trailer is a frame, which ends in the CRC-32C of the chain id, the file's name,
// the frame's offset and its content. A record with an empty proof is a mark: the file is complete up to its height.
// The index is sorted by address and height, and omits the marks.
const (
	checksumSize = 4
	headerSize   = 8 + len(chain.PublicKey{}) + 4
	entrySize    = headerSize + 8
	trailerSize  = 8 + 8
	// maxProofSize bounds the memory of one read.
	maxProofSize = 1 << 20
)

var errDamaged = errors.New("damaged sample file")

// entry locates one record's proof.
type entry struct {
	address chain.PublicKey
	height  chain.Height
	offset  int64
	size    int
}

func compareEntries(a, b entry) int {
	return cmp.Or(bytes.Compare(a.address[:], b.address[:]), cmp.Compare(a.height, b.height))
}

func (e *entry) encodeHeader() []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, uint64(e.height)), e.address[:]...)
	return binary.BigEndian.AppendUint32(encoded, uint32(e.size))
}

func decodeHeader(encoded []byte, offset int64) entry {
	return entry{
		height: chain.Height(binary.BigEndian.Uint64(encoded)), address: chain.PublicKey(encoded[8:]),
		size: int(binary.BigEndian.Uint32(encoded[headerSize-4:])), offset: offset,
	}
}

// checksumSeed binds frames to one file of one chain.
type checksumSeed uint32

func (s checksumSeed) computeChecksum(content []byte, offset int64) uint32 {
	return storage.UpdateChecksum(uint32(s)^uint32(offset), content)
}

// appendFrame appends content and its checksum to buffer, which begins at bufferOffset of its file.
func (s checksumSeed) appendFrame(buffer []byte, bufferOffset int64, content []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, content...), s.computeChecksum(content, bufferOffset+int64(len(buffer))))
}

// appendRecord is appendFrame for the record of sample.
func (s checksumSeed) appendRecord(buffer []byte, bufferOffset int64, sample *Sample) ([]byte, entry) {
	added := entry{address: sample.Address, height: sample.Height, size: len(sample.Proof)}
	buffer = s.appendFrame(buffer, bufferOffset, added.encodeHeader())
	added.offset = bufferOffset + int64(len(buffer))
	return s.appendFrame(buffer, bufferOffset, sample.Proof), added
}

// writeIndex durably appends the index of entries and the trailer to a file of size bytes, whose records must be durable.
func (s checksumSeed) writeIndex(handle storage.File, size int64, entries []entry, last chain.Height) error {
	var index []byte
	for _, sorted := range slices.SortedFunc(slices.Values(entries), compareEntries) {
		index = s.appendFrame(index, size, binary.BigEndian.AppendUint64(sorted.encodeHeader(), uint64(sorted.offset)))
	}
	trailer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(last)), uint64(len(entries)))
	// The first sync makes a valid trailer imply a complete index.
	for _, part := range [][]byte{index, s.appendFrame(nil, size+int64(len(index)), trailer)} {
		if _, err := handle.WriteAt(part, size); err != nil {
			return err
		} else if err := handle.Sync(); err != nil {
			return err
		}
		size += int64(len(part))
	}
	return nil
}

type frameReader struct {
	source io.ReaderAt
	seed   checksumSeed
}

func (r frameReader) readFrame(offset int64, size int) ([]byte, error) {
	if offset < 0 || size > maxProofSize {
		return nil, fmt.Errorf("%w: a frame has the offset %d and the size %d", errDamaged, offset, size)
	}
	frame := make([]byte, size+checksumSize)
	readSize, err := r.source.ReadAt(frame, offset)
	if readSize < len(frame) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if readSize < len(frame) || r.seed.computeChecksum(frame[:size], offset) != binary.BigEndian.Uint32(frame[size:]) {
		return nil, fmt.Errorf("%w: the frame at offset %d does not match its checksum", errDamaged, offset)
	}
	return frame[:size], nil
}

// sealedIndex locates the index of a sealed file.
type sealedIndex struct {
	offset     int64
	entryCount int
}

func (r frameReader) readTrailer(fileSize int64) (index sealedIndex, last chain.Height, _ error) {
	offset := fileSize - trailerSize - checksumSize
	trailer, err := r.readFrame(offset, trailerSize)
	if err != nil {
		return index, 0, err
	}
	entryCount := binary.BigEndian.Uint64(trailer[8:])
	if entryCount > uint64(offset)/uint64(entrySize+checksumSize) {
		return index, 0, fmt.Errorf("%w: %d index entries exceed its size of %d bytes", errDamaged, entryCount, fileSize)
	}
	index = sealedIndex{offset: offset - int64(entryCount)*int64(entrySize+checksumSize), entryCount: int(entryCount)}
	return index, chain.Height(binary.BigEndian.Uint64(trailer)), nil
}

// scanRecords returns the entries before the last mark that precedes all damage, and the height of that mark or 0.
func (r frameReader) scanRecords() (entries []entry, last chain.Height, _ error) {
	for offset, markedCount := int64(0), 0; ; {
		header, err := r.readFrame(offset, headerSize)
		var scanned entry
		if err == nil {
			scanned = decodeHeader(header, offset+int64(headerSize+checksumSize))
			_, err = r.readFrame(scanned.offset, scanned.size)
		}
		switch {
		case errors.Is(err, errDamaged):
			return entries[:markedCount], last, nil
		case err != nil:
			return nil, 0, err
		case scanned.size == 0:
			markedCount, last = len(entries), scanned.height
		default:
			entries = append(entries, scanned)
		}
		offset = scanned.offset + int64(scanned.size+checksumSize)
	}
}

// findNeighbors returns the last entry below key and the first one at or above it, as far as they exist.
func (r frameReader) findNeighbors(index sealedIndex, key entry) (neighbors []entry, err error) {
	readEntry := func(position int) entry {
		encoded, readErr := r.readFrame(index.offset+int64(position*(entrySize+checksumSize)), entrySize)
		if err = cmp.Or(err, readErr); readErr != nil {
			return key
		}
		return decodeHeader(encoded, int64(binary.BigEndian.Uint64(encoded[headerSize:])))
	}
	next := sort.Search(index.entryCount, func(position int) bool { return compareEntries(readEntry(position), key) >= 0 })
	for position := max(next-1, 0); position < min(next+1, index.entryCount); position++ {
		neighbors = append(neighbors, readEntry(position))
	}
	return neighbors, err
}

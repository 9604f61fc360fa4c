package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A file is a header, a table with a fixed number of slots, and the bodies of the records:
//
//	header = version:1  record count:4
//	slot   = height:8  commit hash:32  start key:40  end key:40  chunk count:4  index offset:4  index size:4
//	body   = chunk...  index
//	index  = the offset of each chunk:4...  directory
//
// Each header, slot, chunk and index is a frame, which ends in the CRC-32C of the chain id, the file's name, the
// frame's offset and its content. The record count is 0 until the file is complete and synced.
const (
	formatVersion = 1
	checksumSize  = 4
	offsetSize    = 4
	headerSize    = 1 + 4 + checksumSize
	slotSize      = 8 + len(chain.Hash{}) + 2*transfer.KeySize + 3*4 + checksumSize
	// maxFrameSize bounds the memory of one read.
	maxFrameSize = 1 << 20
)

// ErrDamaged reports a file that fails its checks.
var ErrDamaged = errors.New("damaged record")

// Record is the data of one block.
type Record struct {
	Height     chain.Height
	CommitHash chain.Hash
	// Keys is zero unless the store is read by key. The ranges then ascend with the heights.
	Keys transfer.KeyRange
	// Directory tells a reader which chunk it needs.
	Directory  []byte
	ChunkCount int
	// AppendChunk appends the chunk at index to buffer.
	AppendChunk func(buffer []byte, index int) []byte
}

// slot describes a stored record.
type slot struct {
	height                             chain.Height
	commitHash                         chain.Hash
	keys                               transfer.KeyRange
	chunkCount, indexOffset, indexSize uint32
}

func getSlotOffset(index int) int64 { return int64(headerSize + index*slotSize) }

// checksumSeed binds frames to one file of one chain.
type checksumSeed uint32

func (s checksumSeed) computeChecksum(content []byte, offset int64) uint32 {
	return storage.UpdateChecksum(uint32(s)^uint32(offset), content)
}

// endFrame appends the checksum of buffer[start:]. buffer begins at bufferOffset of its file.
func (s checksumSeed) endFrame(buffer []byte, start int, bufferOffset int64) []byte {
	return binary.BigEndian.AppendUint32(buffer, s.computeChecksum(buffer[start:], bufferOffset+int64(start)))
}

func (s checksumSeed) encodeHeader(recordCount int) []byte {
	return s.endFrame(binary.BigEndian.AppendUint32([]byte{formatVersion}, uint32(recordCount)), 0, 0)
}

func (s checksumSeed) encodeSlot(encoded *slot, index int) []byte {
	buffer := append(binary.BigEndian.AppendUint64(make([]byte, 0, slotSize), uint64(encoded.height)), encoded.commitHash[:]...)
	buffer = encoded.keys.End.Append(encoded.keys.Start.Append(buffer))
	for _, value := range [...]uint32{encoded.chunkCount, encoded.indexOffset, encoded.indexSize} {
		buffer = binary.BigEndian.AppendUint32(buffer, value)
	}
	return s.endFrame(buffer, 0, getSlotOffset(index))
}

// encodeBody returns the body of record for offset, in the memory of buffer, and its slot.
func (s checksumSeed) encodeBody(buffer []byte, record *Record, offset int64) ([]byte, slot) {
	buffer = buffer[:0]
	chunkOffsets := make([]byte, 0, offsetSize*record.ChunkCount)
	for index := range record.ChunkCount {
		start := len(buffer)
		chunkOffsets = binary.BigEndian.AppendUint32(chunkOffsets, uint32(offset)+uint32(start))
		buffer = s.endFrame(record.AppendChunk(buffer, index), start, offset)
	}
	start := len(buffer)
	buffer = s.endFrame(append(append(buffer, chunkOffsets...), record.Directory...), start, offset)
	return buffer, slot{
		height: record.Height, commitHash: record.CommitHash, keys: record.Keys,
		chunkCount: uint32(record.ChunkCount), indexOffset: uint32(offset) + uint32(start), indexSize: uint32(len(buffer) - start),
	}
}

// frameReader reads the frames of one open file.
type frameReader struct {
	source io.ReaderAt
	seed   checksumSeed
}

// readFrame returns the checked content of the frame at offset. size includes the checksum.
func (r frameReader) readFrame(offset, size int64) ([]byte, error) {
	if size < checksumSize || size > maxFrameSize {
		return nil, fmt.Errorf("%w: the frame at offset %d has %d bytes, expected %d to %d", ErrDamaged, offset, size, checksumSize, maxFrameSize)
	}
	frame := make([]byte, size)
	count, err := r.source.ReadAt(frame, offset)
	if count < len(frame) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	content := frame[:size-checksumSize]
	if count < len(frame) || binary.BigEndian.Uint32(frame[len(content):]) != r.seed.computeChecksum(content, offset) {
		return nil, fmt.Errorf("%w: the frame at offset %d is truncated or has a wrong checksum", ErrDamaged, offset)
	}
	return content, nil
}

func (r frameReader) readRecordCount() (int, error) {
	content, err := r.readFrame(0, headerSize)
	if err != nil {
		return 0, err
	} else if content[0] != formatVersion {
		return 0, fmt.Errorf("%w: format version is %d, expected %d", ErrDamaged, content[0], formatVersion)
	}
	return int(binary.BigEndian.Uint32(content[1:])), nil
}

func (r frameReader) readSlot(index int) (slot, error) {
	content, err := r.readFrame(getSlotOffset(index), int64(slotSize))
	if err != nil {
		return slot{}, err
	}
	reader := codec.NewReader(content)
	return slot{
		height: chain.Height(reader.ReadUint64()), commitHash: chain.ReadHash(reader),
		keys:       transfer.KeyRange{Start: transfer.ReadKey(reader), End: transfer.ReadKey(reader)},
		chunkCount: reader.ReadUint32(), indexOffset: reader.ReadUint32(), indexSize: reader.ReadUint32(),
	}, nil
}

// Reader reads one stored record.
type Reader struct {
	Height    chain.Height
	Keys      transfer.KeyRange
	Directory []byte

	frames       frameReader
	chunkOffsets []byte
	indexOffset  uint32
}

func (r frameReader) openRecord(stored *slot) (*Reader, error) {
	index, err := r.readFrame(int64(stored.indexOffset), int64(stored.indexSize))
	if err != nil {
		return nil, err
	}
	tableSize := offsetSize * int64(stored.chunkCount)
	if tableSize > int64(len(index)) {
		return nil, fmt.Errorf("%w: the index of %d chunks has %d bytes", ErrDamaged, stored.chunkCount, len(index))
	}
	return &Reader{
		Height: stored.height, Keys: stored.keys, Directory: index[tableSize:],
		frames: r, chunkOffsets: index[:tableSize], indexOffset: stored.indexOffset,
	}, nil
}

// GetChunkCount returns Record.ChunkCount.
func (r *Reader) GetChunkCount() int { return len(r.chunkOffsets) / offsetSize }

// ReadChunk returns the chunk at index, with one read of the file.
func (r *Reader) ReadChunk(index int) ([]byte, error) {
	if index >= r.GetChunkCount() {
		return nil, fmt.Errorf("%w: chunk index is %d, expected one below %d", ErrDamaged, index, r.GetChunkCount())
	}
	start, end := binary.BigEndian.Uint32(r.chunkOffsets[index*offsetSize:]), r.indexOffset
	if index+1 < r.GetChunkCount() {
		end = binary.BigEndian.Uint32(r.chunkOffsets[(index+1)*offsetSize:])
	}
	return r.frames.readFrame(int64(start), int64(end)-int64(start))
}

// checkRecord reads every frame of the record in the slot at index.
func (r frameReader) checkRecord(index int) error {
	stored, err := r.readSlot(index)
	if err != nil {
		return err
	}
	record, err := r.openRecord(&stored)
	for chunkIndex := 0; err == nil && chunkIndex < record.GetChunkCount(); chunkIndex++ {
		_, err = record.ReadChunk(chunkIndex)
	}
	return err
}

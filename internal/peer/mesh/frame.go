package mesh

import (
	"encoding/binary"
	"errors"
	"io"
)

// frameType is the first byte of a frame header. The other three bytes are a big-endian size.
type frameType uint8

// The values are part of the peer protocol.
const (
	frameHello frameType = iota + 1
	framePing
	framePong
	// frameLive is followed by a whole message of the stated size.
	frameLive
	// frameBulkStart states the size of a message and is followed by its first chunk.
	frameBulkStart
	// frameBulkChunk has size 0 and is followed by the next chunk. Other frames may come between chunks.
	frameBulkChunk
	// frameRole has roleFlags in place of a size.
	frameRole
)

const (
	frameHeaderSize = 4
	// bulkChunkSize is the size of every chunk but a message's last. With its
	// header, a chunk fills a whole number of TLS records.
	bulkChunkSize = 3*(16<<10) - frameHeaderSize
	laneCount     = 2
)

// errProtocol is wrapped by errors about bytes that no correct peer sends.
var errProtocol = errors.New("peer protocol violation")

func appendFrameHeader(buffer []byte, kind frameType, size int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(kind)<<24|uint32(size))
}

func readFrameHeader(source io.Reader, scratch *[frameHeaderSize]byte) (frameType, int, error) {
	_, err := io.ReadFull(source, scratch[:])
	return frameType(scratch[0]), int(binary.BigEndian.Uint32(scratch[:]) & (1<<24 - 1)), err
}

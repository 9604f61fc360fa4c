// Package statefile implements the two file formats of the account store: an array of bytes, and
// a sorted run of keys and values.
//
// Both are sequences of small blocks, each followed by its CRC-32C. They are read through
// mappings, whose content can change at any time, so every read copies a block and then checks
// it. The checksum starts from the file's salt plus the block's index, so a block from another
// file or position fails too.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// ErrCorrupt reports a damaged file.
var ErrCorrupt = errors.New("ledger files are corrupt")

const checksumSize = 4

// ArrayFormat describes how content is divided into blocks.
type ArrayFormat struct {
	// BlockSize is the number of content bytes per checksum.
	BlockSize int
	Salt      uint32
}

// GetStoredSize returns the size of contentSize bytes with their padding and checksums.
func (f ArrayFormat) GetStoredSize(contentSize int) int {
	return (contentSize + f.BlockSize - 1) / f.BlockSize * (f.BlockSize + checksumSize)
}

func (f ArrayFormat) computeChecksum(blockIndex int, block []byte) uint32 {
	if hasChecksumKernel && len(block)%4 == 0 {
		return updateWordChecksum(f.Salt+uint32(blockIndex), block)
	}
	return storage.UpdateChecksum(f.Salt+uint32(blockIndex), block)
}

// AppendBlocks appends the stored form of the content at offset, which is a multiple of
// BlockSize. It pads the last block with zeros.
func (f ArrayFormat) AppendBlocks(stored, content []byte, offset int) []byte {
	stored = slices.Grow(stored, f.GetStoredSize(len(content)))
	blockIndex := offset / f.BlockSize
	for block := range slices.Chunk(content, f.BlockSize) {
		stored = append(append(stored, block...), make([]byte, f.BlockSize-len(block))...)
		checksum := f.computeChecksum(blockIndex, stored[len(stored)-f.BlockSize:])
		stored = binary.BigEndian.AppendUint32(stored, checksum)
		blockIndex++
	}
	return stored
}

// StripChecksums fills content from stored blocks. The caller must check it by other means.
func (f ArrayFormat) StripChecksums(content, stored []byte) {
	for block := range slices.Chunk(content, f.BlockSize) {
		copy(block, stored)
		stored = stored[f.BlockSize+checksumSize:]
	}
}

// Array reads the blocks of a mapped file.
type Array struct {
	format  ArrayFormat
	name    string
	mapping storage.Mapping
	// stored is the file from fileOffset on.
	stored     []byte
	fileOffset int
}

// NewArray returns the first contentSize bytes of content of the file called name.
func NewArray(format ArrayFormat, name string, mapping storage.Mapping, contentSize int) Array {
	stored := mapping.GetBytes(format.GetStoredSize(contentSize))
	return Array{format: format, name: name, mapping: mapping, stored: stored}
}

// ChecksumError is the ErrCorrupt of one block of an Array.
type ChecksumError struct {
	FileName     string
	offset, size int
}

func (e *ChecksumError) Error() string {
	return fmt.Sprintf("%v: the %d bytes at offset %d of %s do not match their checksum", ErrCorrupt, e.size, e.offset, e.FileName)
}

func (e *ChecksumError) Unwrap() error { return ErrCorrupt }

// ReadBlock copies the content of one block, from offset on, to destination.
func (a *Array) ReadBlock(destination []byte, blockIndex, offset int) error {
	blockSize := a.format.BlockSize
	start := blockIndex * (blockSize + checksumSize)
	block := a.stored[start : start+blockSize+checksumSize]
	copy(destination, block[offset:blockSize])
	if a.format.computeChecksum(blockIndex, block[:blockSize]) != binary.BigEndian.Uint32(block[blockSize:]) {
		return &ChecksumError{FileName: a.name, offset: a.fileOffset + start, size: blockSize}
	}
	return nil
}

// ReadRange fills destination with the content at offset, which is a multiple of BlockSize.
func (a *Array) ReadRange(destination []byte, offset int) error {
	if len(destination) == 0 {
		return nil
	}
	blockIndex := offset / a.format.BlockSize
	if len(destination) > minPageSize {
		a.startRead(blockIndex, len(destination)/a.format.BlockSize)
	}
	for block := range slices.Chunk(destination, a.format.BlockSize) {
		if err := a.ReadBlock(block, blockIndex, 0); err != nil {
			return err
		}
		blockIndex++
	}
	return nil
}

func (a *Array) startRead(blockIndex, blockCount int) {
	storedSize := a.format.BlockSize + checksumSize
	a.mapping.StartRead(a.fileOffset+blockIndex*storedSize, blockCount*storedSize)
}

// CatchFaults calls read, and returns ErrCorrupt if it accesses a mapped page that is unreadable.
func CatchFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		recovered := recover()
		if _, isFault := recovered.(interface{ Addr() uintptr }); isFault {
			err = fmt.Errorf("%w: a file was truncated, or the disk failed to read it", ErrCorrupt)
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	return read()
}

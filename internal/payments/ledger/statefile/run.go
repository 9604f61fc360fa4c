package statefile

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// A run is a directory followed by blocks of entries in key order:
//
//	directory: for each bucket of keys, and one more, the index of the first block that reaches it
//	block:     the previous block's last key plus 1, entries, checksum
//	entry:     key (4 bytes), value
//
// The last block ends with at least one entry of EndKey. Each block thus proves the range of keys
// that it covers, and the directory is only a hint that needs no checksum.
const (
	// EndKey is the key of a Source that has no more entries.
	EndKey = math.MaxUint32
	// KeySize is the size of an entry's big-endian key.
	KeySize = 4

	bucketSize      = 4
	bucketsPerBlock = 2
	storedBlockSize = 2 * cacheLineSize
	readAheadBlocks = 1024
	runBlockSize    = storedBlockSize - checksumSize
)

// RunFormat describes one run.
type RunFormat struct {
	// KeyBits is at most 31. KeySize + ValueSize must divide 120.
	KeyBits, ValueSize int
	// Capacity is the upper bound on the entry count from which the directory was sized.
	Capacity int
	Salt     uint32
}

func (f *RunFormat) getEntrySize() int { return KeySize + f.ValueSize }

func (f *RunFormat) getBlockCount(entryCount int) int {
	return entryCount*f.getEntrySize()/(runBlockSize-KeySize) + 1
}

func (f *RunFormat) getBucketCount() int { return bucketsPerBlock * f.getBlockCount(f.Capacity) }

func (f *RunFormat) getBucket(key uint32, bucketCount int) int {
	return int(uint64(key) * uint64(bucketCount) >> f.KeyBits)
}

func (f *RunFormat) getDirectorySize() int {
	return (f.getBucketCount()*bucketSize/storedBlockSize + 1) * storedBlockSize
}

func (f *RunFormat) getBlockFormat() ArrayFormat {
	return ArrayFormat{BlockSize: runBlockSize, Salt: f.Salt}
}

// GetStoredSize returns the size of a run with entryCount entries.
func (f *RunFormat) GetStoredSize(entryCount int) int {
	return f.getDirectorySize() + f.getBlockCount(entryCount)*storedBlockSize
}

// Run reads a mapped run.
type Run struct {
	format                  RunFormat
	directory               []byte
	blocks                  Array
	bucketCount, blockCount int
}

// NewRun returns the run of entryCount entries in the file called name.
func NewRun(format RunFormat, name string, mapping storage.Mapping, entryCount int) Run {
	stored, directorySize := mapping.GetBytes(format.GetStoredSize(entryCount)), format.getDirectorySize()
	return Run{
		format: format, directory: stored[:directorySize],
		blocks:      Array{format.getBlockFormat(), name, mapping, stored[directorySize:], directorySize},
		bucketCount: format.getBucketCount(), blockCount: format.getBlockCount(entryCount),
	}
}

// getCandidateBlocks returns the indexes between which the directory locates key.
func (r *Run) getCandidateBlocks(key uint32) (first, last int) {
	buckets := r.directory[r.format.getBucket(key, r.bucketCount)*bucketSize:]
	first, last = int(binary.BigEndian.Uint32(buckets)), int(binary.BigEndian.Uint32(buckets[bucketSize:]))
	return min(first, r.blockCount-1), min(last, r.blockCount-1)
}

// Cursor is a Source over a run. It holds a checked copy of one block.
type Cursor struct {
	run                *Run
	blockIndex, offset int
	block              [runBlockSize]byte
}

// SeekKey moves to the first entry of run whose key is at least key.
func (c *Cursor) SeekKey(run *Run, key uint32) error {
	entrySize := run.format.getEntrySize()
	lastKeyOffset := runBlockSize - entrySize
	first, last := run.getCandidateBlocks(key)
	for first < last {
		middle := (first + last) / 2
		if binary.BigEndian.Uint32(run.blocks.stored[middle*storedBlockSize+lastKeyOffset:]) < key {
			first = middle + 1
		} else {
			last = middle
		}
	}
	c.run = run
	if err := c.loadBlock(first); err != nil {
		return err
	}
	if key < binary.BigEndian.Uint32(c.block[:]) || key > binary.BigEndian.Uint32(c.block[lastKeyOffset:]) {
		return fmt.Errorf("%w: the search for key %d in %s ends at block %d, which does not cover it",
			ErrCorrupt, key, run.blocks.name, first)
	}
	for c.GetKey() < key {
		c.offset += entrySize
	}
	return nil
}

func (c *Cursor) loadBlock(blockIndex int) error {
	c.blockIndex, c.offset = blockIndex, KeySize
	return c.run.blocks.ReadBlock(c.block[:], blockIndex, 0)
}

// GetKey implements Source.
func (c *Cursor) GetKey() uint32 { return binary.BigEndian.Uint32(c.block[c.offset:]) }

// GetValue implements Source.
func (c *Cursor) GetValue() []byte { return c.block[c.offset+KeySize:][:c.run.format.ValueSize] }

// SkipEntry implements Source.
func (c *Cursor) SkipEntry() error {
	c.offset += c.run.format.getEntrySize()
	if c.offset < runBlockSize {
		return nil
	}
	next := c.blockIndex + 1
	if next%(readAheadBlocks/4) == 0 {
		c.run.blocks.startRead(next, min(readAheadBlocks, c.run.blockCount-next))
	}
	return c.loadBlock(next)
}

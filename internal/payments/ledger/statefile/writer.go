package statefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// hugePageSize is the size of an aligned write that Linux can cache and map as one page, which
// shortens the TLB miss of each access to a random account.
const hugePageSize = storage.HugePageSize

// pageWriter buffers sequential writes and ends each at a multiple of hugePageSize. It keeps its
// first error.
type pageWriter struct {
	file   io.WriterAt
	offset int
	buffer []byte
	err    error
}

// pageBuffers spares each large file the page faults of a new buffer.
var pageBuffers = sync.Pool{New: func() any { return new([hugePageSize]byte) }}

func newPageWriter(file io.WriterAt, offset, expectedSize int) pageWriter {
	if expectedSize < hugePageSize/8 {
		return pageWriter{file: file, offset: offset, buffer: make([]byte, 0, expectedSize)}
	}
	return pageWriter{file: file, offset: offset, buffer: pageBuffers.Get().(*[hugePageSize]byte)[:0]}
}

// finishWriting writes what is buffered and releases the buffer.
func (w *pageWriter) finishWriting() error {
	w.flushBuffer()
	if cap(w.buffer) == hugePageSize {
		pageBuffers.Put((*[hugePageSize]byte)(w.buffer[:hugePageSize]))
	}
	w.buffer = nil
	return w.err
}

func (w *pageWriter) appendBytes(content []byte) {
	for {
		freeSize := hugePageSize - (w.offset+len(w.buffer))%hugePageSize
		if len(content) < freeSize {
			w.buffer = append(w.buffer, content...)
			return
		}
		w.buffer, content = append(w.buffer, content[:freeSize]...), content[freeSize:]
		w.flushBuffer()
	}
}

func (w *pageWriter) flushBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.WriteAt(w.buffer, int64(w.offset))
	}
	w.offset, w.buffer = w.offset+len(w.buffer), w.buffer[:0]
}

// ArrayWriter appends content to an array.
type ArrayWriter struct {
	format        ArrayFormat
	pages         pageWriter
	contentOffset int
	stored        []byte
}

// NewArrayWriter returns a writer for contentSize bytes from contentOffset on.
func NewArrayWriter(file io.WriterAt, format ArrayFormat, contentOffset, contentSize int) *ArrayWriter {
	pages := newPageWriter(file, format.GetStoredSize(contentOffset), format.GetStoredSize(contentSize))
	return &ArrayWriter{format: format, pages: pages, contentOffset: contentOffset}
}

// AppendContent appends whole blocks. Only the last call may end with a partial one.
func (w *ArrayWriter) AppendContent(content []byte) error {
	const blocksPerStep = 128
	for blocks := range slices.Chunk(content, blocksPerStep*w.format.BlockSize) {
		w.stored = w.format.AppendBlocks(w.stored[:0], blocks, w.contentOffset)
		w.contentOffset += len(blocks)
		w.pages.appendBytes(w.stored)
	}
	return w.pages.err
}

// Flush writes what is buffered, after the last content. It does not sync.
func (w *ArrayWriter) Flush() error { return w.pages.finishWriting() }

// RunWriter writes a run to an empty file.
type RunWriter struct {
	format    RunFormat
	directory pageWriter
	blocks    ArrayWriter
	block     []byte

	blockIndex, nextBucket int
}

// NewRunWriter returns a writer for at most format.Capacity entries.
func NewRunWriter(file io.WriterAt, format RunFormat) *RunWriter {
	directorySize := format.getDirectorySize()
	blockPages := newPageWriter(file, directorySize, format.getBlockCount(format.Capacity)*storedBlockSize)
	return &RunWriter{
		format: format, directory: newPageWriter(file, 0, directorySize),
		blocks: ArrayWriter{format: format.getBlockFormat(), pages: blockPages},
		block:  make([]byte, KeySize, runBlockSize),
	}
}

// AppendEntry appends an entry whose key is at least the previous one. It stores the first format.ValueSize bytes of value.
func (w *RunWriter) AppendEntry(key uint32, value []byte) error {
	w.block = append(binary.BigEndian.AppendUint32(w.block, key), value[:w.format.ValueSize]...)
	if len(w.block) < runBlockSize {
		return nil
	}
	err := w.finishBlock(w.format.getBucket(key, w.format.getBucketCount()))
	w.block = binary.BigEndian.AppendUint32(w.block[:0], key+1)
	return err
}

func (w *RunWriter) finishBlock(lastBucket int) error {
	var encoded [bucketSize]byte
	binary.BigEndian.PutUint32(encoded[:], uint32(w.blockIndex))
	for ; w.nextBucket <= lastBucket; w.nextBucket++ {
		w.directory.appendBytes(encoded[:])
	}
	w.blockIndex++
	return w.blocks.AppendContent(w.block)
}

// FinishRun writes the last block and what is buffered. It does not sync.
func (w *RunWriter) FinishRun() error {
	w.block = append(w.block, bytes.Repeat([]byte{0xff}, runBlockSize-len(w.block))...)
	if err := w.finishBlock(w.format.getBucketCount()); err != nil {
		return err
	}
	return errors.Join(w.directory.finishWriting(), w.blocks.Flush())
}

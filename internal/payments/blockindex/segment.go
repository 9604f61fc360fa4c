package blockindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"path/filepath"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A segment file is a sequence of pages. Each ends in the CRC-32C of the chain id,
// its page number and its other bytes. Page 0 holds the header. The other pages
// hold the entries in ascending order, big-endian; the last one is padded with zeros.
const (
	formatVersion = 1
	// In boundVersion the checksum of a data page also covers the header, so no page is valid in another file.
	boundVersion    = 2
	pageSize        = 4096
	checksumOffset  = pageSize - 4
	entrySize       = 8
	entriesPerPage  = checksumOffset / entrySize
	segmentSuffix   = ".index"
	writeBufferSize = 64 * pageSize
)

type page [pageSize]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

func (p *page) getEntry(index int) uint64 { return binary.BigEndian.Uint64(p[index*entrySize:]) }

func (p *page) computeChecksum(seed uint32, pageNumber int64) uint32 {
	return storage.UpdateChecksum(seed^uint32(pageNumber), p[:checksumOffset])
}

func (p *page) sealPage(seed uint32, pageNumber int64) {
	binary.BigEndian.PutUint32(p[checksumOffset:], p.computeChecksum(seed, pageNumber))
}

type segmentHeader struct {
	heightRange
	// level is the number of merges that the entries went through.
	level      uint8
	key        hashKey
	entryCount int64
	// isBound selects boundVersion.
	isBound bool
}

func (h *segmentHeader) appendHeader(buffer []byte) []byte {
	version := byte(formatVersion)
	if h.isBound {
		version = boundVersion
	}
	buffer = append(append(buffer, version, h.level), h.key[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.first))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.end))
	return binary.BigEndian.AppendUint64(buffer, uint64(h.entryCount))
}

func decodeSegmentHeader(encoded []byte) (header segmentHeader, err error) {
	reader := codec.NewReader(encoded)
	version := reader.ReadUint8()
	if header.isBound = version == boundVersion; version != formatVersion && !header.isBound {
		reader.Failf("index format version is %d, expected %d or %d", version, formatVersion, boundVersion)
	}
	header.level = reader.ReadUint8()
	reader.ReadInto(header.key[:])
	header.first, header.end = chain.Height(reader.ReadUint64()), chain.Height(reader.ReadUint64())
	header.entryCount = int64(reader.ReadUint64())
	if header.end <= header.first || header.end-header.first > offsetMask || header.entryCount < 0 || header.entryCount > 1<<48 {
		reader.Failf("index segment has heights [%d, %d) and %d entries", header.first, header.end, header.entryCount)
	}
	return header, reader.Err()
}

func (h *segmentHeader) getDataPageCount() int64 {
	return (h.entryCount + entriesPerPage - 1) / entriesPerPage
}

func (h *segmentHeader) getFileSize() int64 { return (1 + h.getDataPageCount()) * pageSize }

// segment is an immutable file with the entries of consecutive blocks. It is open only while
// a cursor reads it, because the number of segments has no bound.
type segment struct {
	segmentHeader
	path         string
	fileSystem   storage.FS
	checksumSeed uint32
	// isDamaged is set by the first failed read. The segment is then rebuilt.
	isDamaged atomic.Bool
}

func openSegment(fileSystem storage.FS, path string, checksumSeed uint32) (*segment, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opened := &segment{path: path, fileSystem: fileSystem, checksumSeed: checksumSeed}
	var headerPage page
	if _, err = opened.readPage(file, 0, &headerPage); err == nil {
		opened.segmentHeader, err = decodeSegmentHeader(headerPage[:])
	}
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// computeSeed returns the seed of the checksum of a page.
func (s *segment) computeSeed(pageNumber int64) uint32 {
	if pageNumber == 0 || !s.isBound {
		return s.checksumSeed
	}
	return storage.UpdateChecksum(s.checksumSeed, s.appendHeader(make([]byte, 0, 64)))
}

// readPage reads and checks a page. It returns the number of entries in a data page.
func (s *segment) readPage(file storage.File, pageNumber int64, destination *page) (int, error) {
	size, err := file.ReadAt(destination[:], pageNumber*pageSize)
	if size == pageSize {
		if destination.computeChecksum(s.computeSeed(pageNumber), pageNumber) == binary.BigEndian.Uint32(destination[checksumOffset:]) {
			return int(min(entriesPerPage, s.entryCount-(pageNumber-1)*entriesPerPage)), nil
		}
		err = errors.New("checksum mismatch")
	}
	s.isDamaged.Store(true)
	return 0, fmt.Errorf("read page %d of %s: %w", pageNumber, s.path, err)
}

// segmentCursor reads the entries of a segment in order.
type segmentCursor struct {
	segment    *segment
	file       storage.File
	page       *page
	pageNumber int64
	// page holds entryCount entries, of which entryIndex is the next.
	entryIndex, entryCount int
}

// openCursor returns a cursor whose file the caller must close.
func (s *segment) openCursor(buffer *page) (segmentCursor, error) {
	file, err := s.fileSystem.Open(s.path)
	// A lack of descriptors is no damage.
	if err != nil && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		s.isDamaged.Store(true)
	}
	return segmentCursor{segment: s, file: file, page: buffer}, err
}

// seekToKey positions the cursor at the first entry that is at least target. Hashes
// are uniform, so interpolation finds the page in two or three reads. A key with
// very many entries defeats it, so later steps bisect.
func (c *segmentCursor) seekToKey(target uint64) (err error) {
	const interpolationSteps = 6
	lowPage, endPage := int64(1), 1+c.segment.getDataPageCount()
	lowEntry, highEntry := uint64(0), uint64(math.MaxUint64)
	for step := 0; lowPage < endPage; step++ {
		fraction := 0.5
		if step < interpolationSteps {
			fraction = float64(target-lowEntry) / (float64(highEntry-lowEntry) + 1)
		}
		c.pageNumber = min(lowPage+int64(fraction*float64(endPage-lowPage)), endPage-1)
		if c.entryCount, err = c.segment.readPage(c.file, c.pageNumber, c.page); err != nil {
			return err
		}
		switch first, last := c.page.getEntry(0), c.page.getEntry(c.entryCount-1); {
		case target < first:
			endPage, highEntry = c.pageNumber, first
		case target > last:
			lowPage, lowEntry = c.pageNumber+1, last
		default:
			c.entryIndex = sort.Search(c.entryCount, func(index int) bool { return c.page.getEntry(index) >= target })
			return nil
		}
	}
	c.pageNumber, c.entryIndex, c.entryCount = lowPage-1, 0, 0
	return nil
}

// readEntry returns the next entry, or false after the last one.
func (c *segmentCursor) readEntry() (entry uint64, found bool, err error) {
	if c.entryIndex == c.entryCount {
		if c.pageNumber == c.segment.getDataPageCount() {
			return 0, false, nil
		}
		c.pageNumber, c.entryIndex = c.pageNumber+1, 0
		if c.entryCount, err = c.segment.readPage(c.file, c.pageNumber, c.page); err != nil {
			return 0, false, err
		}
	}
	c.entryIndex++
	return c.page.getEntry(c.entryIndex - 1), true, nil
}

// appendHeights appends, in ascending order, the heights of hash at or above
// from, until heights has limit elements. from must be below s.end.
func (s *segment) appendHeights(heights []chain.Height, hash uint64, from chain.Height, limit int) ([]chain.Height, error) {
	cursor, err := s.openCursor(pagePool.Get().(*page))
	defer pagePool.Put(cursor.page)
	if err != nil {
		return heights, err
	}
	defer cursor.file.Close()
	if err := cursor.seekToKey(hash | uint64(max(from, s.first)-s.first)); err != nil {
		return heights, err
	}
	for len(heights) < limit {
		entry, found, err := cursor.readEntry()
		if !found || entry&^offsetMask != hash {
			return heights, err
		}
		heights = append(heights, s.first+chain.Height(entry&offsetMask))
	}
	return heights, nil
}

// iterateMerged yields the entries of adjacent segments in ascending order, with
// offsets from the first height of segments[0].
func iterateMerged(segments []*segment) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		// No entry equals exhausted, because an offset is below offsetMask.
		const exhausted = math.MaxUint64
		cursors, heads := make([]segmentCursor, len(segments)), make([]uint64, len(segments))
		advanceCursor := func(index int) bool {
			entry, found, err := cursors[index].readEntry()
			if err != nil {
				yield(0, err)
				return false
			}
			heads[index] = exhausted
			if found {
				heads[index] = entry + uint64(segments[index].first-segments[0].first)
			}
			return true
		}
		for index, input := range segments {
			var err error
			if cursors[index], err = input.openCursor(new(page)); err != nil {
				yield(0, err)
				return
			}
			defer cursors[index].file.Close()
			if !advanceCursor(index) {
				return
			}
		}
		for {
			lowestIndex, lowest := 0, uint64(exhausted)
			for index, head := range heads {
				if head < lowest {
					lowestIndex, lowest = index, head
				}
			}
			if lowest == exhausted || !yield(lowest, nil) || !advanceCursor(lowestIndex) {
				return
			}
		}
	}
}

// writeSegment durably creates the segment with header and its header.entryCount
// sorted entries. It calls afterWrite after each buffer and stops at its error.
func writeSegment(fileSystem storage.FS, directory string, checksumSeed uint32, header segmentHeader, entries iter.Seq2[uint64, error], afterWrite func() error) (*segment, error) {
	path := filepath.Join(directory, fmt.Sprintf("%020d-%020d%s", header.first, header.end-1, segmentSuffix))
	temporaryPath := path + ".tmp"
	// An operator may have removed the directory of a running node.
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return nil, err
	}
	written := &segment{segmentHeader: header, path: path, fileSystem: fileSystem, checksumSeed: checksumSeed}
	if err = written.writePages(file, entries, afterWrite); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), fileSystem.Remove(temporaryPath))
	}
	if err := errors.Join(file.Close(), fileSystem.SyncDirectory(directory)); err != nil {
		return nil, errors.Join(err, fileSystem.Remove(path))
	}
	return written, nil
}

func (s *segment) writePages(file storage.File, entries iter.Seq2[uint64, error], afterWrite func() error) error {
	buffer := s.appendHeader(make([]byte, 0, min(writeBufferSize, s.getFileSize())))
	var offset int64
	// finishPage pads and seals the last page of buffer, and writes a full or final buffer.
	finishPage := func() error {
		pageStart := len(buffer) / pageSize * pageSize
		clear(buffer[len(buffer) : pageStart+pageSize])
		buffer = buffer[:pageStart+pageSize]
		pageNumber := (offset + int64(pageStart)) / pageSize
		(*page)(buffer[pageStart:]).sealPage(s.computeSeed(pageNumber), pageNumber)
		if len(buffer) < cap(buffer) && offset+int64(len(buffer)) < s.getFileSize() {
			return nil
		}
		if _, err := file.WriteAt(buffer, offset); err != nil {
			return err
		}
		file.StartWriteback(offset, int64(len(buffer)))
		offset, buffer = offset+int64(len(buffer)), buffer[:0]
		return afterWrite()
	}
	if err := finishPage(); err != nil {
		return err
	}
	for entry, err := range entries {
		if err != nil {
			return err
		}
		buffer = binary.BigEndian.AppendUint64(buffer, entry)
		if len(buffer)%pageSize == entriesPerPage*entrySize {
			if err := finishPage(); err != nil {
				return err
			}
		}
	}
	if len(buffer)%pageSize == 0 {
		return nil
	}
	return finishPage()
}

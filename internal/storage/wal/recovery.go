package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// maxScanBuffer limits the memory of recovery, apart from the record being replayed.
const maxScanBuffer = 256 << 10

// logScanner reads the files of a Log that is being opened.
type logScanner struct {
	*Log
	// source is the file that holds the batch at the end offset, in its first sourceSize bytes.
	source     storage.File
	sourceSize int64
	buffer     []byte
	reader     *bufio.Reader
}

func (l *Log) newScanner(source storage.File, sourceSize int64) *logScanner {
	bufferSize := int(min(max(sourceSize, batchHeaderSize), maxScanBuffer))
	return &logScanner{
		Log: l, source: source, sourceSize: sourceSize,
		buffer: make([]byte, bufferSize), reader: bufio.NewReaderSize(nil, bufferSize),
	}
}

// recoverRecords replays the valid batches and repairs the tail. A crash at any
// point of the repair leaves files that the same steps recover.
func (l *Log) recoverRecords(headFile storage.File, replay func(record []byte) error) error {
	version, err := l.readFileHeader(headFile)
	if err != nil {
		return err
	}
	headSize, err := headFile.GetSize()
	if err != nil {
		return err
	}
	scanner := l.newScanner(headFile, headSize)
	firstBody, err := scanner.readFirstBatch()
	if err != nil {
		return err
	}
	if version == logVersion {
		if err := l.openBatchFile(headFile); err != nil {
			return err
		}
		scanner = l.newScanner(l.file, l.recordedSize)
		if l.firstReplayedOffset, err = scanner.findSupersedingBatch(); err != nil {
			return err
		}
	}
	if l.firstReplayedOffset == 0 {
		if err := scanner.replayBody(firstBody, replay); err != nil {
			return err
		}
	}
	lastBatchOffset, err := scanner.replayLaterBatches(replay)
	if err != nil {
		return err
	}
	if version == singleFileVersion {
		err = scanner.migrateBatches()
	} else if err = scanner.checkSyncMarker(); err == nil {
		err = scanner.syncLastBatch(lastBatchOffset)
	}
	if err == nil {
		err = l.readSaltStamps()
	}
	if err == nil {
		err = l.checkEndOffsetFile()
	}
	if err == nil {
		err = l.trimBatchFile()
	}
	// Without a batch, a new marker would hide an overwritten file from the next start.
	if err != nil || !l.hasLaterBatches() {
		return err
	}
	return l.writeSyncMarker()
}

// readFirstBatch returns the body of the head file's batch.
func (s *logScanner) readFirstBatch() (*io.SectionReader, error) {
	s.endOffset = fileHeaderSize
	body, err := s.findValidBody()
	if err != nil {
		return nil, err
	}
	if body == nil {
		return nil, fmt.Errorf("%w: the first batch is invalid", ErrLogDamaged)
	}
	s.firstBatch = make([]byte, batchHeaderSize+body.Size())
	_, err = s.source.ReadAt(s.firstBatch, s.endOffset)
	s.endOffset += int64(len(s.firstBatch))
	return body, err
}

// replayLaterBatches returns the offset of the last batch, or the end offset if there is none.
func (s *logScanner) replayLaterBatches(replay func(record []byte) error) (int64, error) {
	for lastBatchOffset := s.endOffset; ; {
		body, err := s.findValidBody()
		if err != nil {
			return 0, err
		}
		if body == nil || body.Size() == 0 {
			return lastBatchOffset, s.checkTail()
		}
		if s.endOffset == s.firstReplayedOffset {
			err = s.replayBody(io.NewSectionReader(body, 4, body.Size()-4), replay)
		} else if s.endOffset > s.firstReplayedOffset {
			err = s.replayBody(body, replay)
		}
		if err != nil {
			return 0, err
		}
		lastBatchOffset, s.endOffset = s.endOffset, s.endOffset+batchHeaderSize+body.Size()
	}
}

// parseBatchHeader returns the body length and checksum of a header that belongs at offset.
func (l *Log) parseBatchHeader(header []byte, offset int64) (length int64, checksum uint32, isValid bool) {
	reader := codec.NewReader(header)
	isValid = reader.ReadUint64() == l.salt && reader.ReadUint64() == uint64(offset)
	length, checksum = int64(reader.ReadUint32()), reader.ReadUint32()
	return length, checksum, isValid && reader.ReadUint32() == storage.UpdateChecksum(0, header[:batchHeaderSize-4])
}

// findValidBody returns the body of the batch at the end offset, or nil if that batch is invalid.
func (s *logScanner) findValidBody() (*io.SectionReader, error) {
	bodyOffset := s.endOffset + batchHeaderSize
	if bodyOffset > s.sourceSize {
		return nil, nil
	}
	header := s.buffer[:batchHeaderSize]
	if _, err := s.source.ReadAt(header, s.endOffset); err != nil {
		return nil, err
	}
	length, expectedChecksum, isValid := s.parseBatchHeader(header, s.endOffset)
	if !isValid || bodyOffset+length > s.sourceSize {
		return nil, nil
	}
	checksum := storage.NewChecksum()
	if _, err := io.CopyBuffer(checksum, io.NewSectionReader(s.source, bodyOffset, length), s.buffer); err != nil || checksum.Sum32() != expectedChecksum {
		return nil, err
	}
	return io.NewSectionReader(s.source, bodyOffset, length), nil
}

func (s *logScanner) replayBody(body *io.SectionReader, replay func(record []byte) error) error {
	s.reader.Reset(body)
	for remaining := body.Size(); remaining > 0; {
		var prefix [4]byte
		if _, err := io.ReadFull(s.reader, prefix[:min(remaining, 4)]); err != nil {
			return err
		}
		size := int64(binary.BigEndian.Uint32(prefix[:]))
		remaining -= 4 + size
		if remaining < 0 || size > MaxRecordSize {
			return fmt.Errorf("%w: record of %d bytes does not fit the batch at offset %d", ErrLogDamaged, size, s.endOffset)
		}
		record := make([]byte, size)
		if _, err := io.ReadFull(s.reader, record); err != nil {
			return err
		}
		if err := replay(record); err != nil {
			return err
		}
	}
	return nil
}

// checkTail fails if a valid batch header starts anywhere after the end offset (invariant I1).
func (s *logScanner) checkTail() error {
	salt := binary.BigEndian.AppendUint64(nil, s.salt)
	for offset := s.endOffset + 1; offset+batchHeaderSize <= s.sourceSize; {
		window := s.buffer[:min(int64(len(s.buffer)), s.sourceSize-offset)]
		if _, err := s.source.ReadAt(window, offset); err != nil {
			return err
		}
		candidateCount := len(window) - batchHeaderSize + 1
		for index := 0; ; index++ {
			distance := bytes.Index(window[index:], salt)
			index += distance
			if distance < 0 || index >= candidateCount {
				break
			}
			if _, _, isValid := s.parseBatchHeader(window[index:], offset+int64(index)); isValid {
				return fmt.Errorf("%w: the batch at offset %d is invalid, but the header at offset %d shows that it was synced",
					ErrLogDamaged, s.endOffset, offset+int64(index))
			}
		}
		offset += int64(candidateCount)
		// The next reads reuse these pages, which cost less than those that have long been free.
		if evicter, isSupported := s.source.(storage.RangeEvicter); isSupported {
			evicter.EvictRange(s.endOffset+pageSize, offset-s.endOffset)
		}
	}
	return nil
}

// checkSyncMarker fails if the sync marker is above the end offset (invariant I1).
func (s *logScanner) checkSyncMarker() error {
	marker := s.buffer[:syncMarkerSize]
	if _, err := s.source.ReadAt(marker, 0); err != nil {
		return err
	}
	isIntact := binary.BigEndian.Uint32(marker[syncMarkerSize-4:]) == storage.UpdateChecksum(0, marker[:syncMarkerSize-4])
	s.wasOverwritten = !isIntact && !s.hasLaterBatches()
	if offset, isAbove := s.isMarkerAboveEnd(marker); isAbove {
		return fmt.Errorf("%w: the batches end at offset %d, but were synced up to offset %d", ErrLogDamaged, s.endOffset, offset)
	}
	return nil
}

// copyBatches writes the source's bytes from offset to the end offset into the batch file.
func (s *logScanner) copyBatches(offset int64) error {
	batches := io.NewSectionReader(s.source, offset, s.endOffset-offset)
	_, err := io.CopyBuffer(io.NewOffsetWriter(s.file, offset), batches, s.buffer)
	return err
}

// syncLastBatch makes the replayed records durable. The last batch may exist only in the page
// cache, and after a failed fdatasync Linux marks such pages clean, so it is written again.
func (s *logScanner) syncLastBatch(offset int64) error {
	if err := s.copyBatches(offset); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(s.directory)
}

// migrateBatches moves the later batches of singleFileVersion to a batch file, at the same offsets.
func (s *logScanner) migrateBatches() error {
	if err := s.createBatchFile(); err != nil {
		return err
	}
	if err := s.copyBatches(fileHeaderSize + int64(len(s.firstBatch))); err != nil {
		return err
	}
	if err := s.writeSaltStamps(s.salt); err != nil {
		return err
	}
	return s.writeHeadFile(s.computeFileSize(s.endOffset))
}

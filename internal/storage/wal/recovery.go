package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// maxScanBuffer limits the memory of recovery, apart from the record being replayed.
const maxScanBuffer = 256 << 10

// logScanner reads the file of a Log that is being opened.
type logScanner struct {
	*Log
	fileSize int64
	buffer   []byte
	reader   *bufio.Reader
}

// recoverRecords replays the valid batches and repairs the tail. A crash at any
// point of the repair leaves a file that the same steps recover.
func (l *Log) recoverRecords(replay func(record []byte) error) error {
	fileSize, err := l.file.GetSize()
	if err != nil {
		return err
	}
	if err := l.readFileHeader(); err != nil {
		return err
	}
	bufferSize := int(min(fileSize, maxScanBuffer))
	scanner := &logScanner{Log: l, fileSize: fileSize, buffer: make([]byte, bufferSize), reader: bufio.NewReaderSize(nil, bufferSize)}
	l.endOffset = fileHeaderSize
	lastBatchOffset := l.endOffset
	for {
		body, err := scanner.findValidBody()
		if err != nil {
			return err
		}
		isFirstBatch := l.endOffset == fileHeaderSize
		if body == nil && isFirstBatch {
			return fmt.Errorf("%w: the first batch is invalid", ErrLogDamaged)
		}
		if body == nil || (body.Size() == 0 && !isFirstBatch) {
			break
		}
		if err := scanner.replayBody(body, replay); err != nil {
			return err
		}
		lastBatchOffset, l.endOffset = l.endOffset, l.endOffset+batchHeaderSize+body.Size()
	}
	if err := scanner.checkTail(); err != nil {
		return err
	}
	return scanner.repairTail(lastBatchOffset)
}

func (l *Log) readFileHeader() error {
	header := make([]byte, fileHeaderSize)
	if _, err := l.file.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	reader := codec.NewReader(header)
	magic, version := reader.ReadBytes(len(logMagic)), reader.ReadUint8()
	l.salt = reader.ReadUint64()
	if string(magic) != logMagic || reader.ReadUint32() != storage.UpdateChecksum(0, header[:fileHeaderSize-4]) {
		return fmt.Errorf("%w: the file header is invalid", ErrLogDamaged)
	}
	if version != logVersion {
		return fmt.Errorf("write-ahead log has format version %d, expected %d", version, logVersion)
	}
	return nil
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
	if bodyOffset > s.fileSize {
		return nil, nil
	}
	header := s.buffer[:batchHeaderSize]
	if _, err := s.file.ReadAt(header, s.endOffset); err != nil {
		return nil, err
	}
	length, expectedChecksum, isValid := s.parseBatchHeader(header, s.endOffset)
	if !isValid || bodyOffset+length > s.fileSize {
		return nil, nil
	}
	checksum := storage.NewChecksum()
	if _, err := io.CopyBuffer(checksum, io.NewSectionReader(s.file, bodyOffset, length), s.buffer); err != nil || checksum.Sum32() != expectedChecksum {
		return nil, err
	}
	return io.NewSectionReader(s.file, bodyOffset, length), nil
}

func (s *logScanner) replayBody(body *io.SectionReader, replay func(record []byte) error) error {
	s.reader.Reset(body)
	for remaining := body.Size(); remaining > 0; {
		var prefix [4]byte
		if _, err := io.ReadFull(s.reader, prefix[:min(remaining, 4)]); err != nil {
			return err
		}
		size := int64(binary.BigEndian.Uint32(prefix[:]))
		if remaining -= 4 + size; remaining < 0 || size > MaxRecordSize {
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
	for offset := s.endOffset + 1; offset+batchHeaderSize <= s.fileSize; {
		window := s.buffer[:min(int64(len(s.buffer)), s.fileSize-offset)]
		if _, err := s.file.ReadAt(window, offset); err != nil {
			return err
		}
		candidateCount := len(window) - batchHeaderSize + 1
		for index := range candidateCount {
			if !bytes.HasPrefix(window[index:], salt) {
				continue
			}
			if _, _, isValid := s.parseBatchHeader(window[index:], offset+int64(index)); isValid {
				return fmt.Errorf("%w: the batch at offset %d is invalid, but the header at offset %d shows that it was synced",
					ErrLogDamaged, s.endOffset, offset+int64(index))
			}
		}
		offset += int64(candidateCount)
	}
	return nil
}

// repairTail removes everything after the end offset and makes the rest durable.
// The last batch may exist only in the page cache, and after a failed fdatasync
// Linux marks such pages clean, so it is written again.
func (s *logScanner) repairTail(lastBatchOffset int64) error {
	size := s.endOffset - lastBatchOffset
	if _, err := io.CopyBuffer(io.NewOffsetWriter(s.file, lastBatchOffset), io.NewSectionReader(s.file, lastBatchOffset, size), s.buffer); err != nil {
		return err
	}
	if err := s.file.Truncate(s.endOffset); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(filepath.Dir(s.path)); err != nil {
		return err
	}
	return s.writeSyncMarker()
}

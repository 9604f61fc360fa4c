// Package wal implements the write-ahead log.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// MaxRecordSize limits one log record.
const MaxRecordSize = 8 << 20

const (
	logFileName = "log"
	logMagic    = "BRWAL"
	logVersion  = 1
	// The file header holds the magic, the version, the salt and a checksum.
	fileHeaderSize = 5 + 1 + 8 + 4
	// A batch header holds the salt, its own offset, the length and checksum of the body, and a checksum.
	batchHeaderSize = 8 + 8 + 4 + 4 + 4
	// maxRetainedBuffer limits the batch buffer that is kept between calls to Sync.
	maxRetainedBuffer = 1 << 20
	// cachedLogBytes covers the page that the next batch continues. Only a start reads the log.
	cachedLogBytes = 64 << 10
)

var (
	// ErrLogMissing reports that the directory holds no log.
	ErrLogMissing = errors.New("write-ahead log is missing")
	// ErrLogDamaged reports that data which had been synced is unreadable.
	ErrLogDamaged = errors.New("write-ahead log is damaged")
)

// Log is a write-ahead log of opaque records. It is not safe for concurrent use.
//
// The log is one file: a header and then batches, one for each Sync. Sync
//
//  1. writes the batch at the end offset, in one call,
//  2. calls fdatasync,
//  3. writes the header of an empty batch, the sync marker, at the new end offset.
//     The marker is not synced, and the next batch overwrites it.
//
// Invariants:
//
//   - I1. A batch header at offset x is written only after all bytes below x are
//     durable. So an invalid batch is damage if a valid header follows it
//     anywhere, and otherwise a torn tail.
//   - I2. A batch header contains its offset and the secret salt of the file, so
//     neither record content nor blocks of an older file can imitate one.
//   - I3. The first batch is durable before the file gets its name, so it is never torn.
//   - I4. After a failed write or sync, every later Sync and Rotate fails.
type Log struct {
	fileSystem storage.FS
	path       string
	file       storage.File
	salt       uint64
	endOffset  int64
	// batch is space for a batch header, followed by the unsynced records.
	batch []byte
	err   error
}

func newLog(fileSystem storage.FS, directory string) *Log {
	return &Log{fileSystem: fileSystem, path: filepath.Join(directory, logFileName), batch: make([]byte, batchHeaderSize)}
}

// CreateLog atomically replaces any log in directory by one that holds firstRecord.
func CreateLog(fileSystem storage.FS, directory string, firstRecord []byte) error {
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return fmt.Errorf("create write-ahead log directory: %w", err)
	}
	log := newLog(fileSystem, directory)
	if err := log.Rotate(firstRecord); err != nil {
		return err
	}
	return log.Close()
}

// OpenLog calls replay with each record, oldest first, truncates a torn tail and
// makes all replayed records durable. The records of one Sync are replayed
// entirely or not at all, and replay may retain them. If the error wraps
// ErrLogDamaged, the records that were replayed before it must be discarded.
func OpenLog(fileSystem storage.FS, directory string, replay func(record []byte) error) (*Log, error) {
	log := newLog(fileSystem, directory)
	var err error
	if log.file, err = fileSystem.Open(log.path); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", ErrLogMissing, log.path)
	} else if err != nil {
		return nil, err
	}
	if err := log.recoverRecords(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", log.path, err), log.file.Close())
	}
	return log, nil
}

// Append copies the concatenation of parts into the next batch, as one record. If it exceeds MaxRecordSize, the next Sync fails.
func (l *Log) Append(parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if l.err == nil && (size > MaxRecordSize || len(l.batch) > math.MaxInt32) {
		l.err = fmt.Errorf("write-ahead log record of %d bytes after %d unsynced bytes exceeds the limit of %d a record or %d a batch",
			size, len(l.batch), MaxRecordSize, math.MaxInt32)
	}
	if l.err == nil {
		l.batch = binary.BigEndian.AppendUint32(l.batch, uint32(size))
		for _, part := range parts {
			l.batch = append(l.batch, part...)
		}
	}
}

// Sync makes the appended records durable, atomically. It does no I/O if there are none.
func (l *Log) Sync() error {
	if l.err != nil || len(l.batch) == batchHeaderSize {
		return l.err
	}
	l.sealBatch(l.batch, l.endOffset)
	_, err := l.file.WriteAt(l.batch, l.endOffset)
	if err == nil {
		err = l.file.Sync()
	}
	if err == nil {
		storage.TrimCache(l.file, l.endOffset, l.endOffset+int64(len(l.batch)), cachedLogBytes)
		l.endOffset += int64(len(l.batch))
		err = l.writeSyncMarker()
	}
	return l.finishWrite("sync", err)
}

// Rotate atomically and durably replaces the whole log, including unsynced
// records, by records. The blocks of the old file are freed in the background.
func (l *Log) Rotate(records ...[]byte) error {
	l.batch = l.batch[:batchHeaderSize]
	for _, record := range records {
		l.Append(record)
	}
	if l.err != nil {
		return l.err
	}
	l.salt = l.fileSystem.GenerateSalt()
	l.sealBatch(l.batch, fileHeaderSize)
	content := append(encodeFileHeader(l.salt), l.batch...)
	file, err := storage.ReplaceFile(l.fileSystem, l.path, content)
	if err == nil {
		if l.file != nil {
			l.file.CloseInBackground()
		}
		l.file, l.endOffset = file, int64(len(content))
	}
	return l.finishWrite("rotate", err)
}

// GetSize returns the size of the log in bytes, including unsynced records.
func (l *Log) GetSize() int64 { return l.endOffset + int64(len(l.batch)) }

// Close releases the file and discards unsynced records.
func (l *Log) Close() error {
	if l.err == nil {
		l.err = fmt.Errorf("write-ahead log %s: %w", l.path, fs.ErrClosed)
	}
	return l.file.Close()
}

func (l *Log) finishWrite(operationName string, err error) error {
	if l.batch = l.batch[:batchHeaderSize]; cap(l.batch) > maxRetainedBuffer {
		l.batch = make([]byte, batchHeaderSize)
	}
	if err != nil {
		l.err = fmt.Errorf("%s write-ahead log: %w", operationName, err)
	}
	return l.err
}

func (l *Log) writeSyncMarker() error {
	marker := l.batch[:batchHeaderSize]
	l.sealBatch(marker, l.endOffset)
	_, err := l.file.WriteAt(marker, l.endOffset)
	return err
}

// sealBatch fills in the header at the start of batch.
func (l *Log) sealBatch(batch []byte, offset int64) {
	body := batch[batchHeaderSize:]
	header := binary.BigEndian.AppendUint64(batch[:0], l.salt)
	header = binary.BigEndian.AppendUint64(header, uint64(offset))
	header = binary.BigEndian.AppendUint32(header, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, storage.UpdateChecksum(0, body))
	binary.BigEndian.PutUint32(batch[len(header):], storage.UpdateChecksum(0, header))
}

func encodeFileHeader(salt uint64) []byte {
	header := binary.BigEndian.AppendUint64(append([]byte(logMagic), logVersion), salt)
	return binary.BigEndian.AppendUint32(header, storage.UpdateChecksum(0, header))
}

package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// MaxRecordSize limits one log record.
const MaxRecordSize = 8 << 20

const (
	headFileName  = "log"
	batchFileName = "log.batches"
	logMagic      = "BRWAL"
	logVersion    = 2
	// singleFileVersion has all batches in the head file, and no trailer. OpenLog migrates it.
	singleFileVersion = 1
	// The trailer holds the size of the batch file and a checksum.
	trailerSize = 8 + 4
	// The file header holds the magic, the version, the salt and a checksum.
	fileHeaderSize = 5 + 1 + 8 + 4
	// A batch header holds the salt, its own offset, the length and checksum of the body, and a checksum.
	batchHeaderSize = 8 + 8 + 4 + 4 + 4
	syncMarkerSize  = 8 + 4 + 4
	// maxRetainedBuffer limits the batch buffer that is kept between calls to Sync. It covers the largest payload.
	maxRetainedBuffer = 3 << 20
	// cachedLogBytes covers the page that the next batch continues. Only a start reads the log.
	cachedLogBytes = 64 << 10
	// A write ends at a multiple of pageSize, because the kernel reads a page that is partly overwritten.
	pageSize = 4096
	// The batch file grows by up to half of its size, within these bounds. Each step rewrites the head file before a unit can leave.
	minGrowthBytes = 8 << 10
	maxGrowthBytes = 16 << 20
	// shrinkDelayRotations short eras after a long one leave the file's size unchanged, because its regrowth would delay rounds.
	shrinkDelayRotations = 8
)

var (
	// ErrLogMissing reports that the directory holds no log.
	ErrLogMissing = errors.New("write-ahead log is missing")
	// ErrLogDamaged reports that data which had been synced is unreadable.
	ErrLogDamaged = errors.New("write-ahead log is damaged")
)

// Log is a write-ahead log of opaque records. It is not safe for concurrent use.
//
// The head file holds a header, the first batch and the size of the batch file, and is only ever
// replaced atomically. The batch file holds one batch for each Sync, from the offset at which the
// first batch ends. Rotate changes the salt, which invalidates those batches. Their disk blocks are
// then overwritten in place, so a sync changes no metadata (journal/decisions/signing-state.md). Sync
//
//  1. writes the batch at the end offset, in one call,
//  2. calls fdatasync,
//  3. writes the new end offset, the sync marker, at offset 0, which no batch uses. The next Sync
//     makes it durable. It reveals damage that covers the whole end of the file,
//  4. copies the sync marker to the file endOffsetFileName.
//
// Invariants:
//
//   - I1. A batch header at offset x is written only after all bytes below x are
//     durable. So an invalid batch is damage if a valid header follows it
//     anywhere or the sync marker is above it, and otherwise a torn tail.
//   - I2. A batch header contains its offset and the secret salt of the file, so
//     neither record content nor a batch from before a rotation can imitate one.
//   - I3. The first batch is durable before the file gets its name, so it is never torn.
//   - I4. After a failed write or sync, every later Sync and Rotate fails.
//   - I5. The batch file is never shorter than its recorded size, and no write exceeds that size.
//     So a power loss cannot shorten the file, and a shorter file is damage.
//   - I6. A salt stamp of the batch file durably holds a salt before the head file does. Earlier releases wrote no stamp.
type Log struct {
	fileSystem storage.FS
	directory  string
	// file is the batch file, and recordedSize its size according to the head file.
	file         storage.File
	recordedSize int64
	// endOffsetFile is nil before the first Sync.
	endOffsetFile storage.File
	// firstBatch is the sealed batch of the head file.
	firstBatch []byte
	salt       uint64
	endOffset  int64
	// firstReplayedOffset is that of the batch of Supersede, or 0 if there is none.
	firstReplayedOffset int64
	// liveBatches has the synced bodies from that batch on. It is nil if an earlier process wrote the batch, or if they exceed maxCompactedBytes.
	liveBatches [][]byte
	// rotationsUntilShrink counts down from shrinkDelayRotations.
	rotationsUntilShrink int
	// wasOverwritten is the result of WasOverwritten.
	wasOverwritten bool
	// stampedSalts has the salt of each salt stamp, or 0 for an invalid one.
	stampedSalts [2]uint64
	// batch is space for a batch header, followed by the unsynced records.
	batch []byte
	err   error
}

func newLog(fileSystem storage.FS, directory string) *Log {
	return &Log{fileSystem: fileSystem, directory: directory, batch: make([]byte, batchHeaderSize)}
}

func (l *Log) getPath(name string) string { return filepath.Join(l.directory, name) }

// CreateLog replaces any log in directory by one that holds records.
// After a crash, the directory has the old log, the new one or none.
func CreateLog(fileSystem storage.FS, directory string, records ...[]byte) error {
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return fmt.Errorf("create write-ahead log directory: %w", err)
	}
	// An old head file beside an empty batch file would be a valid log without its batches.
	log := newLog(fileSystem, directory)
	if err := fileSystem.Remove(log.getPath(headFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return err
	}
	if err := log.createBatchFile(); err != nil {
		return err
	}
	return errors.Join(log.Rotate(records...), log.Close())
}

// OpenLog calls replay with each record, oldest first, discards a torn tail and
// makes all replayed records durable. The records of one Sync are replayed
// entirely or not at all, and replay may retain them. If the error wraps
// ErrLogDamaged, the records that were replayed before it must be discarded.
func OpenLog(fileSystem storage.FS, directory string, replay func(record []byte) error) (*Log, error) {
	log := newLog(fileSystem, directory)
	headFile, err := fileSystem.Open(log.getPath(headFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", ErrLogMissing, log.getPath(headFileName))
	} else if err != nil {
		return nil, err
	}
	defer headFile.Close()
	if err := log.recoverRecords(headFile, replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", log.getPath(headFileName), err), log.Close())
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
	l.retainBatch()
	return l.syncBatch()
}

func (l *Log) syncBatch() error {
	if l.err != nil || len(l.batch) == batchHeaderSize {
		return l.err
	}
	l.sealBatch(l.batch, l.endOffset)
	batchEnd := l.endOffset + int64(len(l.batch))
	writeEnd := roundUpToPage(batchEnd + batchHeaderSize)
	l.batch = append(l.batch, make([]byte, writeEnd-batchEnd)...)
	var err error
	if writeEnd > l.recordedSize {
		err = l.writeHeadFile(l.computeFileSize(writeEnd))
	}
	if err == nil {
		err = storage.WriteUncached(l.file, l.batch, l.endOffset)
	}
	if err == nil {
		err = l.file.Sync()
	}
	if err == nil {
		storage.TrimCache(l.file, l.endOffset, batchEnd, cachedLogBytes)
		l.endOffset = batchEnd
		err = l.writeSyncMarker()
	}
	if err == nil {
		err = l.writeEndOffsetFile()
	}
	return l.finishWrite("sync", err)
}

// Rotate atomically and durably replaces the whole log, including unsynced
// records, by records. It halves a batch file of which less than a third was used recently.
func (l *Log) Rotate(records ...[]byte) error {
	if l.replaceBatch(records); l.err != nil {
		return l.err
	}
	return l.finishWrite("rotate", l.rotateToBatch(l.batch[batchHeaderSize:]))
}

func (l *Log) replaceBatch(records [][]byte) {
	l.batch = l.batch[:batchHeaderSize]
	for _, record := range records {
		l.Append(record)
	}
}

// rotateToBatch makes the records of bodies the whole log.
func (l *Log) rotateToBatch(bodies ...[]byte) error {
	nextSalt := l.fileSystem.GenerateSalt()
	if err := l.writeSaltStamps(nextSalt); err != nil {
		return err
	}
	l.firstBatch = slices.Concat(append([][]byte{make([]byte, batchHeaderSize)}, bodies...)...)
	l.salt, l.firstReplayedOffset, l.liveBatches = nextSalt, 0, nil
	l.sealBatch(l.firstBatch, fileHeaderSize)
	fileSize := l.recordedSize
	switch {
	case 3*l.endOffset >= fileSize:
		l.rotationsUntilShrink = shrinkDelayRotations
	case l.rotationsUntilShrink > 0:
		l.rotationsUntilShrink--
	default:
		fileSize = roundUpToPage(fileSize / 2)
	}
	l.endOffset = fileHeaderSize + int64(len(l.firstBatch))
	return l.writeHeadFile(max(fileSize, l.computeFileSize(l.endOffset)))
}

// GetSize returns the size of the log's files in bytes.
func (l *Log) GetSize() int64 {
	return fileHeaderSize + int64(len(l.firstBatch)) + trailerSize + l.recordedSize
}

// GetBatchFileIdentity returns the identity of the batch file, which only CreateLog replaces.
func (l *Log) GetBatchFileIdentity() (storage.FileIdentity, error) {
	return l.fileSystem.GetIdentity(l.getPath(batchFileName))
}

// WasOverwritten reports whether OpenLog found neither a batch nor any sync marker in the batch file.
// That is normal only if no Sync with a marker has ever completed.
func (l *Log) WasOverwritten() bool { return l.wasOverwritten }

// Close releases the file and discards unsynced records.
func (l *Log) Close() error {
	err := l.closeEndOffsetFile()
	if l.err == nil {
		l.err = fmt.Errorf("write-ahead log %s: %w", l.directory, fs.ErrClosed)
	}
	if l.file == nil {
		return err
	}
	return errors.Join(err, l.file.Close())
}

func (l *Log) finishWrite(operationName string, err error) error {
	l.batch = l.batch[:batchHeaderSize]
	if cap(l.batch) > maxRetainedBuffer {
		l.batch = make([]byte, batchHeaderSize)
	}
	return l.recordError(operationName, err)
}

func (l *Log) recordError(operationName string, err error) error {
	if err != nil {
		l.err = fmt.Errorf("%s write-ahead log: %w", operationName, err)
	}
	return l.err
}

// encodeSyncMarker returns endOffset, a checksum that also covers the salt, and one that stays valid after a rotation.
func (l *Log) encodeSyncMarker(endOffset int64) []byte {
	salted := appendChecksum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.salt), uint64(endOffset)))
	return appendChecksum(salted[8:])
}

func (l *Log) hasLaterBatches() bool { return l.endOffset > fileHeaderSize+int64(len(l.firstBatch)) }

func (l *Log) writeSyncMarker() error {
	_, err := l.file.WriteAt(l.encodeSyncMarker(l.endOffset), 0)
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

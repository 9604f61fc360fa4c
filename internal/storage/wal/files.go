package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// IsLogMissing reports whether directory is readable and has no head file, as after a failed CreateLog.
func IsLogMissing(fileSystem storage.FS, directory string) bool {
	names, err := fileSystem.List(directory)
	return err == nil && !slices.Contains(names, headFileName)
}

// HasSingleFileVersion reports whether directory has a log in the format of the first release. It changes nothing.
func HasSingleFileVersion(fileSystem storage.FS, directory string) bool {
	log := newLog(fileSystem, directory)
	headFile, err := fileSystem.Open(log.getPath(headFileName))
	if err != nil {
		return false
	}
	defer headFile.Close()
	version, err := log.readFileHeader(headFile)
	return err == nil && version == singleFileVersion
}

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) / pageSize * pageSize }

// computeFileSize returns the size of a batch file that holds usedBytes and has space for more. The logs of
// all validators are equally long, so the salt varies that space, or all would grow in the same round.
func (l *Log) computeFileSize(usedBytes int64) int64 {
	growthBytes := min(usedBytes/2, maxGrowthBytes) * int64(9+l.salt%8) / 16
	return roundUpToPage(usedBytes + max(growthBytes, minGrowthBytes))
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, storage.UpdateChecksum(0, content))
}

func encodeFileHeader(version byte, salt uint64) []byte {
	return appendChecksum(binary.BigEndian.AppendUint64(append([]byte(logMagic), version), salt))
}

// readChecksummed returns a reader of the size bytes at offset, which end with their checksum.
func readChecksummed(file storage.File, offset int64, size int, name string) (*codec.Reader, error) {
	content := make([]byte, size)
	count, err := file.ReadAt(content, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if count < size || binary.BigEndian.Uint32(content[size-4:]) != storage.UpdateChecksum(0, content[:size-4]) {
		return nil, fmt.Errorf("%w: the %s is invalid", ErrLogDamaged, name)
	}
	return codec.NewReader(content), nil
}

// readFileHeader sets the salt and returns the format version.
func (l *Log) readFileHeader(headFile storage.File) (version uint8, err error) {
	reader, err := readChecksummed(headFile, 0, fileHeaderSize, "file header")
	if err != nil {
		return 0, err
	}
	if magic := reader.ReadBytes(len(logMagic)); string(magic) != logMagic {
		return 0, fmt.Errorf("%w: the file starts with %q, expected %q", ErrLogDamaged, magic, logMagic)
	}
	version, l.salt = reader.ReadUint8(), reader.ReadUint64()
	if version != logVersion && version != singleFileVersion {
		return 0, fmt.Errorf("write-ahead log has format version %d, expected %d or %d",
			version, singleFileVersion, logVersion)
	}
	return version, nil
}

// createBatchFile durably creates an empty batch file. No head file of logVersion may exist.
func (l *Log) createBatchFile() error {
	file, err := l.fileSystem.Create(l.getPath(batchFileName))
	if err != nil {
		return err
	}
	if err := l.fileSystem.SyncDirectory(l.directory); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file = file
	return nil
}

// openBatchFile checks invariant I5 against the trailer, which is at the end offset of headFile.
func (l *Log) openBatchFile(headFile storage.File) error {
	trailer, err := readChecksummed(headFile, l.endOffset, trailerSize, "trailer")
	if err != nil {
		return err
	}
	l.recordedSize = int64(trailer.ReadUint64())
	l.file, err = l.fileSystem.Open(l.getPath(batchFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrLogDamaged, batchFileName)
	} else if err != nil {
		return err
	}
	size, err := l.file.GetSize()
	if err == nil && size < l.recordedSize {
		return fmt.Errorf("%w: %s was truncated from %d to %d bytes", ErrLogDamaged, batchFileName, l.recordedSize, size)
	}
	return err
}

// trimBatchFile repeats a truncation of writeHeadFile that a power loss has undone.
func (l *Log) trimBatchFile() error {
	size, err := l.file.GetSize()
	if err != nil || size <= l.recordedSize {
		return err
	}
	return l.file.Truncate(l.recordedSize)
}

// writeHeadFile replaces the head file and resizes the batch file, in the order that invariant I5 requires.
func (l *Log) writeHeadFile(fileSize int64) error {
	previousSize := l.recordedSize
	if fileSize > previousSize {
		if err := l.file.Truncate(fileSize); err != nil {
			return err
		}
		if err := l.file.Sync(); err != nil {
			return err
		}
	}
	trailer := appendChecksum(binary.BigEndian.AppendUint64(nil, uint64(fileSize)))
	content := slices.Concat(encodeFileHeader(logVersion, l.salt), l.firstBatch, trailer)
	if err := storage.WriteFile(l.fileSystem, l.getPath(headFileName), content); err != nil {
		return err
	}
	l.recordedSize = fileSize
	if fileSize < previousSize {
		return l.file.Truncate(fileSize)
	}
	return nil
}

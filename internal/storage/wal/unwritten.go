package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// Two salt stamps, each the complement of a salt and its checksum, follow the sync marker, below the lowest offset of a batch.
// They have the salts from before and after the last Rotate, since a crash can leave either head file.
// The complement ensures that a search for the salt finds only batch headers.
const saltStampSize = 8 + 4

// writeSaltStamps durably adds nextSalt. The stamp of the current salt keeps its bytes, so a torn write cannot destroy it.
func (l *Log) writeSaltStamps(nextSalt uint64) error {
	currentIndex := max(slices.Index(l.stampedSalts[:], l.salt), 0)
	l.stampedSalts[currentIndex], l.stampedSalts[1-currentIndex] = l.salt, nextSalt
	var stamps []byte
	for _, salt := range l.stampedSalts {
		stamps = append(stamps, appendChecksum(binary.BigEndian.AppendUint64(nil, ^salt))...)
	}
	if _, err := l.file.WriteAt(stamps, syncMarkerSize); err != nil {
		return err
	}
	return l.file.Sync()
}

func (l *Log) readSaltStamps() error {
	for index := range l.stampedSalts {
		reader, err := readChecksummed(l.file, int64(syncMarkerSize+index*saltStampSize), saltStampSize, "salt stamp")
		if err == nil {
			l.stampedSalts[index] = ^reader.ReadUint64()
		} else if !errors.Is(err, ErrLogDamaged) {
			return err
		}
	}
	return nil
}

// CheckBatchFile directly follows OpenLog. Its error wraps ErrLogDamaged if the batch file has no batch
// of the head file and may have lost some: it is from before the last Rotate, or may have been overwritten.
func (l *Log) CheckBatchFile() error {
	switch {
	case l.hasLaterBatches() || slices.Contains(l.stampedSalts[:], l.salt):
		return nil
	case l.stampedSalts != [2]uint64{}:
		return fmt.Errorf("%w: %s does not belong to the head file %s", ErrLogDamaged, batchFileName, l.getPath(headFileName))
	case !l.wasOverwritten:
		return nil
	}
	if isIntact, err := l.HasProofOfNoSync(); isIntact || err != nil {
		return err
	}
	return fmt.Errorf("%w: %s was overwritten, or an earlier release has never written to it", ErrLogDamaged, l.getPath(batchFileName))
}

// HasProofOfNoSync reports whether the batch file proves that no Sync wrote at the end offset. Such a write replaces at least
// the rest of that page, so an intact batch of any salt with a nonzero byte there is proof. An earlier release left
// only those after Rotate, and no sync marker at offset 0. It reads the whole file and writes nothing.
func (l *Log) HasProofOfNoSync() (bool, error) {
	content, err := storage.ReadFile(l.fileSystem, l.getPath(batchFileName))
	if err != nil {
		return false, err
	}
	size, writeEnd := int64(len(content)), roundUpToPage(l.endOffset+2*batchHeaderSize)
	for offset := int64(0); offset < writeEnd && offset+batchHeaderSize <= size; offset++ {
		writer := Log{salt: binary.BigEndian.Uint64(content[offset:])}
		length, checksum, isValid := writer.parseBatchHeader(content[offset:], offset)
		batchEnd := offset + batchHeaderSize + length
		if !isValid || batchEnd <= l.endOffset || batchEnd > size || storage.UpdateChecksum(0, content[offset+batchHeaderSize:batchEnd]) != checksum {
			continue
		}
		if slices.ContainsFunc(content[max(offset, l.endOffset):min(batchEnd, writeEnd)], func(value byte) bool { return value != 0 }) {
			return true, nil
		}
	}
	return false, nil
}

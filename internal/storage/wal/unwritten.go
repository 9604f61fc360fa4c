package wal

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/storage"
)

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

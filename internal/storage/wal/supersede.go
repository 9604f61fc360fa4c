package wal

import (
	"encoding/binary"
	"math"
	"slices"
)

// supersedingPrefix stands in place of a record's size at the start of a batch that replaces all earlier ones.
const supersedingPrefix = math.MaxUint32

// maxCompactedBytes limits the records that Compact copies to the head file.
const maxCompactedBytes = 8 << 20

// Supersede has the effect of Rotate for one sync without metadata, instead of three. It frees no space
// until Compact. Without that, the next call is a Rotate.
func (l *Log) Supersede(records ...[]byte) error {
	if l.firstReplayedOffset != 0 {
		return l.Rotate(records...)
	}
	l.replaceBatch(records)
	l.firstReplayedOffset, l.liveBatches = l.endOffset, [][]byte{slices.Clone(l.batch[batchHeaderSize:])}
	l.batch = slices.Insert(l.batch, batchHeaderSize, binary.BigEndian.AppendUint32(nil, supersedingPrefix)...)
	return l.syncBatch()
}

// retainBatch adds the unsynced records to liveBatches, unless Compact has nothing to do.
func (l *Log) retainBatch() {
	if body := l.batch[batchHeaderSize:]; l.liveBatches == nil || l.CountCompactableBytes()+len(body) > maxCompactedBytes {
		l.liveBatches = nil
	} else if len(body) != 0 {
		l.liveBatches = append(l.liveBatches, slices.Clone(body))
	}
}

// CountCompactableBytes returns the size of the records that Compact would copy, or 0 if it would do nothing.
func (l *Log) CountCompactableBytes() (byteCount int) {
	for _, body := range l.liveBatches {
		byteCount += len(body)
	}
	return byteCount
}

// Compact frees the space of the records that this process has superseded, by a rotation that keeps all later ones.
// Unsynced records stay unsynced.
func (l *Log) Compact() error {
	if l.liveBatches == nil || l.err != nil {
		return l.err
	}
	return l.recordError("rotate", l.rotateToBatch(l.liveBatches...))
}

// findSupersedingBatch returns the offset of the valid batch of Supersede from the end offset on, or 0.
// It checks no other body, and leaves all damage to the replay.
func (s *logScanner) findSupersedingBatch() (int64, error) {
	defer func(offset int64) { s.endOffset = offset }(s.endOffset)
	var start [batchHeaderSize + 4]byte
	for s.endOffset+int64(len(start)) <= s.sourceSize {
		if _, err := s.source.ReadAt(start[:], s.endOffset); err != nil {
			return 0, err
		}
		length, _, isValid := s.parseBatchHeader(start[:], s.endOffset)
		if !isValid || length < 4 {
			break
		}
		if binary.BigEndian.Uint32(start[batchHeaderSize:]) == supersedingPrefix {
			if body, err := s.findValidBody(); body == nil {
				return 0, err
			}
			return s.endOffset, nil
		}
		s.endOffset += batchHeaderSize + length
	}
	return 0, nil
}

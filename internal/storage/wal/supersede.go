package wal

import (
	"encoding/binary"
	"math"
)

// supersedingPrefix stands in place of a record's size at the start of a batch that replaces all earlier ones.
const supersedingPrefix = math.MaxUint32

// Supersede has the effect of Rotate for one sync without metadata, instead of three. It frees no space,
// so every second call is a Rotate.
func (l *Log) Supersede(records ...[]byte) error {
	if l.firstReplayedOffset != 0 {
		return l.Rotate(records...)
	}
	l.batch = binary.BigEndian.AppendUint32(l.batch[:batchHeaderSize], supersedingPrefix)
	for _, record := range records {
		l.Append(record)
	}
	l.firstReplayedOffset = l.endOffset
	return l.Sync()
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

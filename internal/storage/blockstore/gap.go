package blockstore

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// HasEraGap reports whether the last block may belong to a later era than the
// one after the latest checkpoint. Catch-up must then fetch a newer checkpoint.
func (s *Store) HasEraGap() bool {
	start := s.config.Network.GetEraStart(s.checkpoint)
	return s.lastCommit != start.Commit && (s.GetEarliestHeight() > s.lastCommit.Height || s.lastEra > start.Era)
}

// GetGap returns the highest range of missing blocks. It is empty, with last < first, if there is none.
func (s *Store) GetGap() (first, last chain.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	first = 1
	if position := s.findSegment(s.earliest); position > 0 {
		first = s.segments[position-1].last + 1
	}
	return first, s.earliest - 1
}

// Prepend durably stores verified, ascending records that end at the top of the
// gap, and a certificate for one of them, which may be nil.
func (s *Store) Prepend(records []*Record, certificate *chain.Certificate) error {
	added := &segment{first: records[0].Commit.Height, last: records[len(records)-1].Commit.Height, isSealed: true}
	if first, last := s.GetGap(); added.first < first || added.last != last {
		return fmt.Errorf("blocks %d to %d do not end the gap from %d to %d", added.first, added.last, first, last)
	}
	content := encodeFileHeader(s.config.Network)
	for _, record := range records {
		content, _ = appendFrame(content, 0, record.Commit.Height, 0, record.Append)
	}
	if certificate != nil {
		content, _ = appendFrame(content, 0, certificate.Commit.Height, s.getThreshold(certificate), certificate.Append)
	}
	added.size = int64(len(content))
	if err := storage.WriteFile(s.config.FS, s.getPath(added.getName()), content); err != nil {
		return fmt.Errorf("write segment %s: %w", added.getName(), err)
	}
	s.mutex.Lock()
	s.segments = slices.Insert(s.segments, s.findSegment(s.earliest), added)
	s.updateEarliest()
	s.mutex.Unlock()
	if s.config.Observer != nil {
		s.config.Observer.OnAppend(records[0])
	}
	return nil
}

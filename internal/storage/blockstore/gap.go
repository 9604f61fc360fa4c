package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// HasBlock reports whether the block at height is stored. It may be above the last commit.
func (s *Store) HasBlock(height chain.Height) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findSegment(height) != nil
}

// FindStoredHeight returns the lowest stored block at or above height. It may be above the last commit.
func (s *Store) FindStoredHeight(height chain.Height) (stored chain.Height, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	next, found := s.ranges.FindNext(height)
	return max(next.First, height), found
}

// GetKnownHeight returns the highest block that is stored, or that a certificate in the store's files named at Open.
func (s *Store) GetKnownHeight() chain.Height {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.ranges) == 0 {
		return s.loadedCertificateHeight
	}
	return max(s.loadedCertificateHeight, s.ranges[len(s.ranges)-1].Last)
}

// ListRanges returns the heights of the stored blocks that are executed.
func (s *Store) ListRanges() chain.HeightRanges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ranges.Clip(1, s.lastCommit.Height)
}

// ListGaps returns the heights up to GetAnchoredHeight whose blocks are not stored.
func (s *Store) ListGaps() chain.HeightRanges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ranges.ListGaps(s.findAnchoredHeight())
}

// GetGap returns the highest range of missing blocks. It is empty, with last < first, if there is none.
func (s *Store) GetGap() (first, last chain.Height) {
	gaps := s.ListGaps()
	if len(gaps) == 0 {
		return 1, 0
	}
	return gaps[len(gaps)-1].First, gaps[len(gaps)-1].Last
}

// Prepend durably stores verified, ascending records of one gap, and certificates for some of them.
// The error wraps ErrNoGap unless the last record is the top of the gap or has a certificate.
// If the records contradict the block before them, it becomes unproven and the store fails, because only a start drops its index entries.
func (s *Store) Prepend(records []*Record, certificates ...*chain.Certificate) error {
	err := s.withholdContradictedTail(&records[0].Commit)
	if errors.Is(err, errContradicted) {
		return s.recordFailure(errors.Join(err, s.writeGapSegment(records, certificates)))
	} else if err != nil {
		return err
	}
	defer s.updateWindowMargin()
	return s.writeGapSegment(records, certificates)
}

var errContradicted = errors.New("not in the final chain")

// withholdContradictedTail moves the result of findContradictedTail to unproven files. If there is one, the error wraps errContradicted.
func (s *Store) withholdContradictedTail(successor *chain.Commit) error {
	tail, err := s.findContradictedTail(successor)
	if tail == nil {
		return err
	}
	err = fmt.Errorf("the stored block %d is %w; start the node again to replace it", tail.last, errContradicted)
	if writeErr := s.excludeBlocks(tail); writeErr != nil {
		return s.recordFailure(errors.Join(err, writeErr))
	}
	return err
}

// findContradictedTail returns nil unless the stored block before the final commit successor is not its parent.
// The result then selects that block and those before it, up to the last one with a certificate. It is nil if that is the block itself.
func (s *Store) findContradictedTail(successor *chain.Commit) (*exclusion, error) {
	tail := &exclusion{first: successor.Height, last: successor.Height - 1, isRetained: true}
	if !s.HasBlock(tail.last) {
		return nil, nil
	}
	if stored, err := s.readRepairedRecord(tail.last); isMissing(err) || (err == nil && stored.Commit.ComputeHash() == successor.Previous) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for ; s.HasBlock(tail.first - 1); tail.first-- {
		certificate, err := s.FindCertificate(tail.first-1, 1)
		if err != nil && !isMissing(err) {
			return nil, err
		} else if err == nil && s.certifiesStoredBlock(certificate, tail.first-1) {
			break
		}
	}
	if tail.first > tail.last {
		return nil, nil
	}
	return tail, nil
}

// certifiesStoredBlock reports whether certificate, which may be nil, is a valid one of the stored block at height.
func (s *Store) certifiesStoredBlock(certificate *chain.Certificate, height chain.Height) bool {
	if certificate == nil || certificate.Commit.Height != height {
		return false
	}
	stored, err := s.ReadCommit(height)
	return err == nil && stored == certificate.Commit && s.isValidCertificate(certificate)
}

func (s *Store) writeGapSegment(records []*Record, certificates []*chain.Certificate) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.recordFailure(nil); err != nil {
		return err
	}
	added := &segment{first: records[0].Commit.Height, last: records[len(records)-1].Commit.Height, isSealed: true}
	gap, _ := s.ListGaps().FindNext(added.last)
	isCertified := slices.ContainsFunc(certificates, func(certificate *chain.Certificate) bool { return certificate.Commit.Height == added.last })
	if added.first < gap.First || added.last > gap.Last || (added.last < gap.Last && !isCertified) {
		return fmt.Errorf("prepend blocks %d to %d: %w", added.first, added.last, ErrNoGap)
	}
	content, marker := s.encodeSegmentHeader()
	for _, record := range records {
		content, _ = appendFrame(append(content, marker...), 0, record.Commit.Height, 0, record.Append)
	}
	for _, certificate := range certificates {
		content, _ = appendFrame(append(content, marker...), 0, certificate.Commit.Height, s.getThreshold(certificate), certificate.Append)
	}
	added.size = int64(len(content))
	if err := storage.WriteFile(s.config.FS, s.getPath(added.getName()), content); err != nil {
		return fmt.Errorf("write segment %s: %w", added.getName(), err)
	}
	s.setSegments(append(slices.Clone(s.segments), added))
	if s.observer != nil {
		s.observer.OnAppend(records[0])
	}
	return nil
}

// logGaps warns of the blocks that an archive lacks, and of those that another node lacks between two segments.
func (s *Store) logGaps() {
	gaps := s.ListGaps()
	if missing := s.ListMissingHeights(); len(missing) != 0 {
		s.logWarning("the archive lacks blocks and requests them from its peers", "heights", missing.String())
	} else if stored := s.ListRanges(); len(stored) > 1 && !s.config.Archive {
		s.logWarning("blocks are missing between two block files, because of a snapshot restore or a lost file",
			"heights", gaps.Clip(stored[0].First, stored[len(stored)-1].Last).String())
	}
}

// WithholdUnprovenTail directly precedes the ContinueFrom of a restore. It moves the blocks above reportedHeight
// and above the last certificate to an unproven file, because the gap separates them from every later certificate.
func (s *Store) WithholdUnprovenTail(reportedHeight chain.Height) error {
	last := s.GetLastCommit().Height
	// A store that has known later blocks may have reported all of these before it lost its log.
	if s.GetKnownHeight() > last {
		return nil
	}
	first := max(reportedHeight+1, s.GetEarliestHeight())
	for first <= last {
		certificate, err := s.FindCertificate(first, 1)
		if isMissing(err) || (err == nil && certificate.Commit.Height > last) {
			break
		} else if err != nil {
			return err
		}
		first = certificate.Commit.Height + 1
	}
	if first > last {
		return nil
	}
	return s.excludeBlocks(&exclusion{first: first, last: last, isRetained: true})
}

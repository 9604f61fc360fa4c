package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// verifiedFileName is an empty file that shows that verifyVersion1Segments has completed.
const verifiedFileName = "version1-verified"

// verifyVersion1Segments checks the sealed segments of earlier releases once. The repair of those releases
// copied frames out of payloads, but only to sealed segments. So this must precede the sealing of the active one.
func (s *Store) verifyVersion1Segments() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil || slices.Contains(names, verifiedFileName) {
		return err
	}
	var listed []*segment
	hasVersion1 := false
	for _, name := range names {
		found := parseSegmentName(name)
		if found == nil {
			continue
		}
		listed = append(listed, found)
		// The marker is read only for a segment that is not sealed.
		probe := new(segment)
		file, err := s.openSegmentPath(s.getPath(name), probe)
		if err == nil {
			hasVersion1, err = hasVersion1 || probe.marker == nil, file.Close()
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("load %s: %w", s.getPath(name), err)
		}
	}
	if !hasVersion1 {
		return nil
	}
	if s.config.Logger != nil {
		s.config.Logger.Info("verifying the block files of an earlier release", "file_count", len(listed))
	}
	proven, err := s.listCertifiedCommits()
	if err != nil {
		return err
	}
	getUpperBound := func(source *segment) chain.Height { return cmp.Or(getSealedLast(source), maxHeight) }
	slices.SortStableFunc(listed, func(a, b *segment) int { return cmp.Compare(getUpperBound(b), getUpperBound(a)) })
	for _, source := range listed {
		maps.DeleteFunc(proven, func(height chain.Height, _ chain.Hash) bool { return height > getUpperBound(source) })
		if err := s.verifySegment(source, proven); err != nil {
			return fmt.Errorf("verify %s: %w", s.getPath(source.getName()), err)
		}
	}
	return storage.WriteFile(s.config.FS, s.getPath(verifiedFileName), nil)
}

// verifySegment adds the commits of source to proven, and moves the frames without a proof to an unproven file.
func (s *Store) verifySegment(source *segment, proven provenCommits) error {
	name := source.getName()
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	if err != nil {
		return err
	}
	marker := findMarker(content)
	prefix, intactSize := s.decodePrefix(content)
	isOwnFile, lastCommit := !source.isSealed || marker != nil, new(chain.Commit)
	// The replay compares the outcomes of the blocks above the ledger, which may lack their accounts.
	skipsOutcomeCheck := map[int64]bool{}
	for _, next := range prefix {
		if next.record != nil {
			lastCommit, skipsOutcomeCheck[next.offset] = &next.record.Commit, next.height > s.lastCommit.Height
		}
	}
	// An earlier repair wrote an intact file. Later damage cuts the hash chain, but is no sign of an adopted frame.
	if isOwnFile || lastCommit.Height < source.last {
		proven.addCommit(lastCommit)
	}
	selected := s.selectProvenFrames(content, slices.Concat(prefix, s.findIntactFrames(content, intactSize, marker)), proven)
	if isOwnFile {
		return nil
	}
	isExecuted := func(next decodedFrame) bool {
		return next.record != nil && next.record.Commit.BlockID == s.lastCommit.BlockID
	}
	if slices.ContainsFunc(prefix, isExecuted) && !slices.ContainsFunc(selected, isExecuted) && !proven.extendChain(&s.lastCommit) {
		return fmt.Errorf("the ledger has executed block %d, which no certificate proves; %s", s.lastCommit.Height, LedgerRepair)
	}
	if selected, err = s.removeWrongOutcomes(selected, skipsOutcomeCheck); err != nil {
		return err
	}
	// The repair at the first read checks the frames after prefix.
	if count := len(prefix); count == 0 || (len(selected) >= count && selected[count-1].frame == prefix[count-1].frame) {
		return nil
	}
	s.recordDamage(name, errors.New("an earlier release stored frames that no certificate proves"))
	header, _ := s.encodeSegmentHeader()
	_, err = s.replaceFile(name, header, content, selected, true)
	return err
}

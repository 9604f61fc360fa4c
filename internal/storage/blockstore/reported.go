package blockstore

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The third release's upgrade has removed the evidence of some anchors, and that release has reported those blocks.
// So a block that it served counts as anchored, unless a certificate or the ledger contradicts it. That is no proof:
//
//   - It does not apply to a block that another segment shadows, which no read has returned.
//   - It does not permit the execution of a block before a gap, as in a rebuild of the ledger.

// reportedFileName is a ranges file with the heights of such blocks before a gap.
const reportedFileName = "version1-reported"

// findShadowedHeight returns the height up to which findSegment prefers other segments to source.
func (u *upgradeState) findShadowedHeight(source *segment) (height chain.Height) {
	for _, other := range u.sources {
		if other.first < source.first || (other.first == source.first && source.isSealed && other.last > source.last) {
			height = max(height, other.last)
		}
	}
	return height
}

// anchorReportedRecord reports whether the third release has served record, from this frame if wasServed is set, or from a copy.
func (u *upgradeState) anchorReportedRecord(record *Record, wasServed bool) bool {
	key := computeRecordKey(record)
	if wasServed && !u.reported[key] {
		u.reported[key] = true
		if u.unanchored[key] {
			// verifySegment has read a shadowed copy first.
			delete(u.unanchored, key)
			delete(u.rejected, key)
		}
	}
	return u.reported[key]
}

// storeReportedRanges writes reportedFileName during an upgrade.
func (s *Store) storeReportedRanges() error {
	if s.upgrade == nil || !s.upgrade.hasOutdatedUpgrade {
		return nil
	}
	var heights []chain.Height
	for key := range s.upgrade.reported {
		if !s.upgrade.rejected[key] {
			heights = append(heights, key.commit.Height)
		}
	}
	return s.writeReportedRanges(groupHeights(heights))
}

// restoreReportedRanges replaces a lost or damaged reportedFileName. The new file lists all blocks between a gap and the last certificate before it.
func (s *Store) restoreReportedRanges() error {
	if hasOutdatedUpgrade, err := s.hasFile(outdatedVerifiedFileName); !hasOutdatedUpgrade {
		return err
	}
	if _, body, err := s.readSingleFrame(reportedFileName); err != nil || body != nil {
		return err
	}
	s.logWarning("a file is missing or damaged, and is rebuilt from the segments", "file", s.getPath(reportedFileName))
	// The new file omits the blocks that are lost too, which an index may still cover.
	if err := s.addReplacedRanges(allHeights); err != nil {
		return err
	}
	var heights []chain.Height
	reader := s.NewReader()
	for _, stored := range slices.Clone(s.ranges) {
		for height := stored.Last; height >= stored.First; height-- {
			// A read error leaves the block at height without a proof.
			if certificate, err := reader.findStoredCertificate(height, 1, stored.Last); err == nil && s.certifiesStoredBlock(certificate, height) {
				break
			}
			heights = append(heights, height)
		}
	}
	return s.writeReportedRanges(groupHeights(heights))
}

// writeReportedRanges writes those of ranges that end below the highest known block to reportedFileName.
func (s *Store) writeReportedRanges(ranges chain.HeightRanges) error {
	knownHeight := max(s.lastCommit.Height, s.GetKnownHeight())
	return s.writeRangesFile(reportedFileName, slices.DeleteFunc(ranges, func(next chain.HeightRange) bool { return next.Last >= knownHeight }))
}

// withholdReportedBlocks precedes the replay. It moves the blocks of reportedFileName that are above the ledger
// to unproven files, unless their successor is stored. From there, only proven blocks are executed.
// A successor that the upgrade rejects proves nothing, and the blocks before it are moved below the ledger too.
func (s *Store) withholdReportedBlocks() error {
	ranges, err := s.readRangesFile(reportedFileName)
	if err != nil {
		return err
	}
	ledgerHeight := s.lastCommit.Height
	for _, next := range ranges {
		if next.Last < ledgerHeight && s.hasUntrustedBlock(next.Last+1) {
			if err := s.withholdIndexedBlocks(next); err != nil {
				return err
			}
		}
	}
	s.indexedReportedRanges = slices.DeleteFunc(slices.Clone(ranges), func(next chain.HeightRange) bool { return next.Last >= ledgerHeight })
	s.initialGaps = s.ListGaps()
	for _, next := range ranges.Clip(ledgerHeight, maxHeight) {
		// An error of ReadCommits leaves the range without a proof.
		if commits, err := s.ReadCommits(next.Last, next.Last+1); err == nil && commits[1].Previous == commits[0].ComputeHash() && !s.hasUntrustedBlock(next.Last+1) {
			continue
		}
		if next.First == ledgerHeight {
			// The third release has rebuilt the ledger up to the gap.
			s.unanchoredHeight, next.First = ledgerHeight, ledgerHeight+1
		}
		if next.First > next.Last {
			continue
		}
		if err := s.withholdIndexedBlocks(next); err != nil {
			return err
		}
		s.upgrade.revokeReportedAnchors(next)
	}
	if remaining := ranges.Clip(1, ledgerHeight); !slices.Equal(remaining, ranges) {
		return s.writeRangesFile(reportedFileName, remaining)
	}
	return nil
}

// hasUntrustedBlock reports whether finishUpgrade will remove the block that a read at height returns.
func (s *Store) hasUntrustedBlock(height chain.Height) bool {
	if s.upgrade == nil {
		return false
	}
	record, err := s.readRepairedRecord(height)
	return err == nil && s.isUntrustedRecord(record)
}

// revokeReportedAnchors keeps deferUncheckedRecords from listing the reported records in heights. u may be nil.
func (u *upgradeState) revokeReportedAnchors(heights chain.HeightRange) {
	if u == nil {
		return
	}
	for key := range u.reported {
		if heights.First <= key.commit.Height && key.commit.Height <= heights.Last {
			delete(u.unchecked, key)
		}
	}
}

package blockstore

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// The third release's upgrade has removed the evidence of some anchors, and that release has reported those blocks.
// So a block that it served counts as anchored, unless a certificate or the ledger contradicts it. That is no proof:
//
//   - It does not apply to a block that another segment shadows, which no read has returned.
//   - It does not permit the execution of a block before a gap, as in a rebuild of the ledger.

// reportedFileName has one frame with the first and last height of each range of such blocks before a gap.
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
	slices.Sort(heights)
	var ranges chain.HeightRanges
	for index, height := range heights {
		if index == 0 || height > heights[index-1]+1 {
			ranges = append(ranges, chain.HeightRange{First: height})
		}
		ranges[len(ranges)-1].Last = height
	}
	knownHeight := max(s.lastCommit.Height, s.GetKnownHeight())
	return s.writeReportedRanges(slices.DeleteFunc(ranges, func(next chain.HeightRange) bool { return next.Last >= knownHeight }))
}

func (s *Store) writeReportedRanges(ranges chain.HeightRanges) error {
	content, _ := appendFrame(encodeFileHeader(s.config.Network), 0, 0, 0, func(buffer []byte) []byte {
		for _, next := range ranges {
			buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(next.First)), uint64(next.Last))
		}
		return buffer
	})
	return storage.WriteFile(s.config.FS, s.getPath(reportedFileName), content)
}

// decodeReportedRanges omits invalid ranges.
func decodeReportedRanges(body []byte) (ranges chain.HeightRanges) {
	for ; len(body) >= 16; body = body[16:] {
		ranges = append(ranges, chain.HeightRange{First: chain.Height(binary.BigEndian.Uint64(body)), Last: chain.Height(binary.BigEndian.Uint64(body[8:]))})
	}
	return ranges.Clip(1, maxHeight-1)
}

// withholdReportedBlocks precedes the replay. It moves the blocks of reportedFileName that are above the ledger
// to unproven files, unless their successor is stored. From there, only proven blocks are executed.
func (s *Store) withholdReportedBlocks() error {
	_, body, err := s.readSingleFrame(reportedFileName)
	if err != nil {
		return err
	}
	ranges, ledgerHeight := decodeReportedRanges(body), s.lastCommit.Height
	for _, next := range ranges.Clip(ledgerHeight, maxHeight) {
		// An error of ReadCommits leaves the range without a proof.
		if commits, err := s.ReadCommits(next.Last, next.Last+1); err == nil && commits[1].Previous == commits[0].ComputeHash() {
			continue
		}
		if next.First == ledgerHeight {
			// The third release has rebuilt the ledger up to the gap.
			s.unanchoredHeight, next.First = ledgerHeight, ledgerHeight+1
		}
		if next.First > next.Last {
			continue
		}
		if err := s.excludeBlocks(&exclusion{first: next.First, last: next.Last, isRetained: true}); err != nil {
			return err
		}
		s.upgrade.revokeReportedAnchors(next)
	}
	if remaining := ranges.Clip(1, ledgerHeight); !slices.Equal(remaining, ranges) {
		return s.writeReportedRanges(remaining)
	}
	return nil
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

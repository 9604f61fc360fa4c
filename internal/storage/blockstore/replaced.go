package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// replacedFileName is a ranges file with the heights of the withheld blocks that an index may still cover.
// Their unproven file is no such record, because a merge can replace them and remove it before the indexes are opened.
const replacedFileName = "replaced-heights"

// allHeights is the replaced range that invalidates every index file.
var allHeights = chain.HeightRange{First: 1, Last: maxHeight - 1}

// loadReplacedRanges treats a damaged replacedFileName as allHeights.
func (s *Store) loadReplacedRanges() error {
	exists, err := s.hasFile(replacedFileName)
	if !exists {
		return err
	}
	if s.replacedRanges, err = s.readRangesFile(replacedFileName); len(s.replacedRanges) == 0 {
		s.replacedRanges = chain.HeightRanges{allHeights}
	}
	return err
}

// addReplacedRanges precedes the removal of the blocks in ranges from the segments. It requires writeMutex.
func (s *Store) addReplacedRanges(ranges ...chain.HeightRange) error {
	if len(ranges) == 0 {
		return nil
	}
	s.replacedRanges = append(s.replacedRanges, ranges...)
	return s.writeRangesFile(replacedFileName, s.replacedRanges)
}

// invalidateIndexBeforeImport precedes the write of a block of file to a segment, and adds allHeights if file is imported.
// The import hides a loss of blocks from the indexes, and that loss may include adopted blocks outside file and every record of them.
// It does nothing after FinishRecovery, because the indexes were opened while the block was missing.
func (s *Store) invalidateIndexBeforeImport(file *segment) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.certificateFile != nil || strings.HasSuffix(file.getName(), unprovenSuffix) || slices.Contains(s.replacedRanges, allHeights) {
		return nil
	}
	return s.addReplacedRanges(allHeights)
}

// withholdIndexedBlocks moves the blocks in heights, which an index may cover, to unproven files.
func (s *Store) withholdIndexedBlocks(heights chain.HeightRange) error {
	s.writeMutex.Lock()
	err := s.addReplacedRanges(heights)
	s.writeMutex.Unlock()
	if err != nil {
		return err
	}
	return s.excludeBlocks(&exclusion{first: heights.First, last: heights.Last, isRetained: true})
}

// OverlapsReplacedBlocks reports whether an index of an earlier process may describe other blocks in heights than the final ones.
func (s *Store) OverlapsReplacedBlocks(heights chain.HeightRange) bool {
	s.writeMutex.Lock()
	ranges := slices.Clone(s.replacedRanges)
	s.writeMutex.Unlock()
	return len(ranges.Clip(heights.First, heights.Last)) != 0 || s.OverlapsUnprovenBlocks(heights) ||
		slices.ContainsFunc(s.indexedReportedRanges.Clip(heights.First, heights.Last), func(reported chain.HeightRange) bool {
			return len(s.initialGaps.Clip(reported.First, reported.Last)) != 0
		})
}

// invalidateReplacedIndex precedes the write of records to a gap. If one replaces a block of reportedFileName that was lost
// after Open, the index may describe an adopted block at its height, and the error wraps errIndexOutdated.
func (s *Store) invalidateReplacedIndex(records []*Record) error {
	heights := chain.HeightRange{First: records[0].Commit.Height, Last: records[len(records)-1].Commit.Height}
	for height := heights.First; height <= heights.Last; height++ {
		if !s.indexedReportedRanges.Contains(height) || s.initialGaps.Contains(height) || s.HasBlock(height) {
			continue
		}
		s.writeMutex.Lock()
		err := s.addReplacedRanges(heights)
		s.writeMutex.Unlock()
		return cmp.Or(err, fmt.Errorf("the lost block %d of an earlier release had no proof, so %w; start the node again to rebuild it", height, errIndexOutdated))
	}
	return nil
}

var errIndexOutdated = errors.New("its index may be outdated")

// ClearReplacedRanges follows the durable removal of the index files for which OverlapsReplacedBlocks is true.
func (s *Store) ClearReplacedRanges() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.replacedRanges) == 0 {
		return nil
	}
	s.replacedRanges = nil
	return s.config.FS.Remove(s.getPath(replacedFileName))
}

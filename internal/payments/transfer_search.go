package payments

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// recentBlockCount is the number of blocks that a search tries first, usually without a read of the index's files.
	recentBlockCount = 64
	// windowBlockCount is the number that it tries next. They cover about one default expiry window, in few files.
	windowBlockCount = 2048
	// maxCandidateHeights is far above the number of 40-bit hash collisions that one id can have.
	maxCandidateHeights = 64
	// maxSearchesPerStep bounds the time of one step of the caller's CPU budget.
	maxSearchesPerStep = 256
)

// transferSearch is the search for one id in the stored blocks.
type transferSearch struct {
	id            chain.Hash
	withInclusion bool
	// result has no threshold. It stays zero if no searched block has the id.
	result api.Result
	// err applies to a zero result. It is an *api.PrunedError if the index names a block that is lost.
	err error
}

func (t *transferSearch) isFound() bool { return t.result.Status == api.StatusFinal }

// needsIndex reports whether the search may succeed once the index is complete.
func (t *transferSearch) needsIndex() bool {
	return !t.isFound() && errors.Is(t.err, errIndexIncomplete)
}

func failSearches(searches []*transferSearch, err error) {
	for _, search := range searches {
		search.err = cmp.Or(search.err, err)
	}
}

// findTransfers searches the executed blocks up to through, without waiting for the index, and loads each block at most
// once. It calls beginStep before each read of the index or of a block, and stops at that function's first error.
func (s *Service) findTransfers(searches []*transferSearch, through chain.Height, beginStep func() error) error {
	searches = slices.Clone(searches)
	for _, search := range searches {
		search.err = nil
	}
	if searches = s.searchLatestBlocks(searches, through); len(searches) == 0 {
		return nil
	}
	indexedHeight := min(through, s.transferIndex.GetIndexedHeight())
	last := indexedHeight
	for _, blockCount := range [...]chain.Height{recentBlockCount, windowBlockCount, indexedHeight} {
		searched := chain.HeightRange{First: last - min(last, blockCount) + 1, Last: last}
		if err := s.searchIndexedBlocks(searches, searched, beginStep); err != nil {
			return err
		}
		if searches = slices.DeleteFunc(searches, (*transferSearch).isFound); last == indexedHeight && len(searches) > 0 {
			s.searchUnindexedBlocks(searches, chain.HeightRange{First: indexedHeight + 1, Last: through})
			searches = slices.DeleteFunc(searches, (*transferSearch).isFound)
		}
		if last = searched.First - 1; last == 0 {
			break
		}
	}
	return nil
}

// searchLatestBlocks returns the searches that the cached blocks with a tree do not complete. They have most resends after a timeout.
func (s *Service) searchLatestBlocks(searches []*transferSearch, through chain.Height) []*transferSearch {
	storedHeight := s.store.GetLastCommit().Height
	for height := min(through, storedHeight); height > 0 && height+minTreeBlocks > storedHeight && len(searches) > 0; height-- {
		if block := s.recentBlocks.getBlock(height); block != nil {
			block.searchIDs(searches)
			searches = slices.DeleteFunc(searches, (*transferSearch).isFound)
		}
	}
	return searches
}

// searchUnindexedBlocks uses only the cache, which holds those blocks unless the index is far behind.
func (s *Service) searchUnindexedBlocks(searches []*transferSearch, heights chain.HeightRange) {
	if storedHeight := s.store.GetLastCommit().Height; storedHeight < heights.Last {
		failSearches(searches, errIndexIncomplete)
		heights.Last = storedHeight
	}
	for height := heights.Last; height >= heights.First; height-- {
		block := s.recentBlocks.getBlock(height)
		if block == nil {
			if len(s.store.ListRanges().Clip(heights.First, height)) > 0 {
				failSearches(searches, errIndexIncomplete)
			}
			return
		}
		block.searchIDs(searches)
	}
}

func (s *Service) searchIndexedBlocks(searches []*transferSearch, searched chain.HeightRange, beginStep func() error) error {
	candidates := map[chain.Height][]*transferSearch{}
	for _, search := range searches {
		if err := beginStep(); err != nil {
			return err
		}
		heights, isComplete := s.transferIndex.FindHeights((*blockindex.Key)(&search.id), searched.First, searched.Last, maxCandidateHeights)
		for _, height := range heights {
			candidates[height] = append(candidates[height], search)
		}
		if !isComplete {
			search.err = errIndexIncomplete
		}
	}
	for _, height := range slices.Sorted(maps.Keys(candidates)) {
		for batch := range slices.Chunk(candidates[height], maxSearchesPerStep) {
			if err := beginStep(); err != nil {
				return err
			}
			s.searchBlock(height, batch)
		}
	}
	return nil
}

func (s *Service) searchBlock(height chain.Height, searches []*transferSearch) {
	if s.searchOutcomeRecord(height, searches) {
		return
	}
	if block, err := s.loadBlock(height); err != nil {
		failSearches(searches, err)
	} else {
		block.searchIDs(searches)
	}
}

func (b *orderedBlock) searchIDs(searches []*transferSearch) {
	b.fingerprintsOnce.Do(func() { b.fingerprints = appendFingerprints(make([]byte, 0, fingerprintSize*len(b.ids)), b.ids) })
	for _, search := range searches {
		for index := 0; !search.isFound(); index++ {
			if index = findFingerprint(b.fingerprints, &search.id, index); index < 0 {
				break
			} else if b.ids[index] == search.id {
				search.result = b.buildResult(uint32(index), search.withInclusion)
			}
		}
	}
}

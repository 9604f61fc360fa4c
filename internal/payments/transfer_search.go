package payments

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// recentBlockCount is the number of blocks that a search tries first, usually without a read of the index's files.
	recentBlockCount = 64
	// maxCandidateHeights is far above the number of 40-bit hash collisions that one id can have.
	maxCandidateHeights = 64
)

// transferSearch is the search for one id in the stored blocks.
type transferSearch struct {
	id chain.Hash
	// result has no threshold. It stays zero if no searched block has the id.
	result api.Result
	// err applies to a zero result. It is an *api.PrunedError if the index names a block that is lost.
	err error
}

func (t *transferSearch) isFound() bool { return t.result.Status == api.StatusFinal }

func (t *transferSearch) compareID(id *chain.Hash) int { return bytes.Compare(t.id[:], id[:]) }

// findTransfers searches the stored blocks up to through, and loads each block once. It calls
// beginStep before each read of the index or of a block, and stops at that function's first error.
func (s *Service) findTransfers(searches []*transferSearch, through chain.Height, withInclusion bool, beginStep func() error) error {
	searches = slices.SortedFunc(slices.Values(searches), func(a, b *transferSearch) int { return a.compareID(&b.id) })
	recentHeight := through - min(through, recentBlockCount)
	for _, searched := range [...]chain.HeightRange{{First: recentHeight + 1, Last: through}, {First: 1, Last: recentHeight}} {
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
			if err := beginStep(); err != nil {
				return err
			}
			s.searchBlock(height, candidates[height], withInclusion)
		}
		searches = slices.DeleteFunc(searches, (*transferSearch).isFound)
	}
	return nil
}

// searchBlock takes searches in the order of their ids.
func (s *Service) searchBlock(height chain.Height, searches []*transferSearch, withInclusion bool) {
	block, err := s.loadBlock(height)
	if err != nil {
		for _, search := range searches {
			search.err = cmp.Or(search.err, err)
		}
		return
	}
	for index := range block.ids {
		position, _ := slices.BinarySearchFunc(searches, &block.ids[index], (*transferSearch).compareID)
		for ; position < len(searches) && searches[position].id == block.ids[index]; position++ {
			if search := searches[position]; !search.isFound() {
				search.result = block.buildResult(uint32(index), withInclusion)
			}
		}
	}
}

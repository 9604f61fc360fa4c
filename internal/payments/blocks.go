package payments

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// cacheCapacity limits a blockCache, in transfers. One costs 33 bytes, and 64 more with the Merkle tree.
	cacheCapacity = 32768
	// minCachedBlocks, which overrides cacheCapacity, covers the readers and the resends of the last second of large blocks.
	minCachedBlocks = 16
	// minTreeBlocks is the number of latest blocks that keep their trees beyond cacheCapacity. They cover the results of waiting clients.
	minTreeBlocks = 4
	// blockOverhead is the size of an empty block in a blockCache, in transfers.
	blockOverhead = 64
	// rateBlockCount is the number of blocks that GetTransferRate covers.
	rateBlockCount = 8
)

// orderedBlock holds the ids and outcomes of one executed block. Once shared it is immutable.
type orderedBlock struct {
	// header has no Entries and no Threshold.
	header   api.Block
	ids      []chain.Hash
	outcomes []transfer.Outcome
	// fee is what each sender has paid.
	fee uint64

	treeOnce sync.Once
	// tree comes from the ledger if this node had pending transfers, and is otherwise built on demand.
	tree *transfer.Tree
	// commit is a copy for results, so that they do not keep the block in memory.
	commit *chain.Commit

	fingerprintsOnce sync.Once
	// fingerprints is built for the first search.
	fingerprints []byte
}

func buildHeader(block *chain.Block, commit chain.Commit) api.Block {
	return api.Block{Commit: commit, Era: block.Era, Round: block.Round, Proposer: block.Proposer, Header: block.AppendHeader(nil)}
}

func (s *Service) newOrderedBlock(block *chain.Block, commit chain.Commit) *orderedBlock {
	return &orderedBlock{header: buildHeader(block, commit), fee: s.getFee(&commit)}
}

// getFee returns what each sender has paid in the block of commit.
func (s *Service) getFee(commit *chain.Commit) uint64 {
	if !commit.IsExtended {
		return 0
	}
	return s.config.Network.GetParametersAt(commit.Height).TransferFee
}

// buildFinalResult returns a final result without its threshold and inclusion.
func buildFinalResult(commit *chain.Commit, fee uint64, index uint32, id chain.Hash, outcome transfer.Outcome) api.Result {
	return api.Result{ID: id, Status: api.StatusFinal, Outcome: outcome, Height: commit.Height, Index: index, Time: commit.Time, Fee: fee}
}

// buildResult returns the final result of the entry at index, without its threshold.
func (b *orderedBlock) buildResult(index uint32, withInclusion bool) api.Result {
	result := buildFinalResult(&b.header.Commit, b.fee, index, b.ids[index], b.outcomes[index])
	if withInclusion {
		b.treeOnce.Do(func() {
			b.commit = new(b.header.Commit)
			if b.tree == nil {
				b.tree = new(transfer.Tree)
				b.tree.Rebuild(b.ids, b.outcomes)
			}
		})
		result.Inclusion = api.Inclusion{Commit: b.commit, Path: b.tree.GetPath(int(index))}
	}
	return result
}

// blockCache keeps the blocks that were put last. The zero value is ready to use.
type blockCache struct {
	minBlockCount int

	mutex    sync.Mutex
	byHeight map[chain.Height]*orderedBlock
	order    []chain.Height
	size     int
	// putCount counts the blocks that were ever added.
	putCount int
}

func (c *blockCache) getBlock(height chain.Height) *orderedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byHeight[height]
}

func (c *blockCache) getSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

func (c *blockCache) putBlock(block *orderedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := block.header.Commit.Height
	if c.byHeight == nil {
		c.byHeight = map[chain.Height]*orderedBlock{}
	} else if c.byHeight[height] != nil {
		return
	}
	c.byHeight[height], c.order = block, append(c.order, height)
	c.putCount++
	for c.size += len(block.ids) + blockOverhead; c.size > cacheCapacity && len(c.order) > max(1, c.minBlockCount); c.order = c.order[1:] {
		c.size -= len(c.byHeight[c.order[0]].ids) + blockOverhead
		delete(c.byHeight, c.order[0])
	}
	if c.size > cacheCapacity && len(c.order) > minTreeBlocks {
		// A reader may be using the old block's tree, so a copy replaces it.
		old := c.byHeight[c.order[len(c.order)-1-minTreeBlocks]]
		c.byHeight[old.header.Commit.Height] = &orderedBlock{header: old.header, ids: old.ids, outcomes: old.outcomes, fee: old.fee}
	}
}

// GetTransferRate returns the transfers per second of the last executed blocks.
func (s *Service) GetTransferRate() float64 {
	cache := &s.recentBlocks
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if len(cache.order) == 0 {
		return 0
	}
	heights, transferCount := cache.order[max(0, len(cache.order)-rateBlockCount-1):], 0
	for _, height := range heights[1:] {
		transferCount += len(cache.byHeight[height].ids)
	}
	span := cache.byHeight[heights[len(heights)-1]].header.Commit.Time.Sub(cache.byHeight[heights[0]].header.Commit.Time)
	return float64(transferCount) / max(span, time.Millisecond).Seconds()
}

// checkRetained returns an *api.PrunedError if the block at height is executed and not stored.
func (s *Service) checkRetained(height chain.Height) error {
	if gap, found := s.store.ListGaps().FindNext(height); found && gap.First <= height {
		return &api.PrunedError{EarliestHeight: gap.Last + 1}
	}
	return nil
}

// translateStoreError turns the sentinel errors of a read from height upward into those of package api.
func (s *Service) translateStoreError(err error, height chain.Height) error {
	switch {
	case errors.Is(err, blockstore.ErrPruned):
		gap, _ := s.store.ListGaps().FindNext(height)
		return &api.PrunedError{EarliestHeight: gap.Last + 1}
	case errors.Is(err, blockstore.ErrNotFound):
		return fmt.Errorf("%w: %w", api.ErrNotFound, err)
	}
	return err
}

// readPayload reads and decodes the stored block at height. The caller should release the payload, which has one entry per outcome.
func (s *Service) readPayload(height chain.Height) (*blockstore.Record, *ledger.Payload, error) {
	record, err := s.store.ReadRecord(height)
	if err != nil {
		return nil, nil, s.translateStoreError(err, height)
	}
	decoded, err := s.config.Ledger.DecodePayload(record.Payload)
	if err != nil {
		return nil, nil, fmt.Errorf("decode the stored block at height %d: %w", height, err)
	}
	payload := decoded.(*ledger.Payload)
	if count := len(payload.GetEntries()); count != len(record.Outcomes) {
		return nil, nil, fmt.Errorf("the stored block at height %d has %d outcomes for %d entries", height, len(record.Outcomes), count)
	}
	return record, payload, nil
}

// readTransfers returns the ordered transfers of the stored block at height.
func (s *Service) readTransfers(height chain.Height) (*blockstore.Record, []ledger.OrderedTransfer, error) {
	record, payload, err := s.readPayload(height)
	if err != nil {
		return nil, nil, err
	}
	defer payload.Release()
	transfers, err := payload.ListOrdered(record.Outcomes)
	return record, transfers, err
}

func (s *Service) findCachedBlock(height chain.Height) *orderedBlock {
	if block := s.recentBlocks.getBlock(height); block != nil {
		return block
	}
	return s.loadedBlocks.getBlock(height)
}

// loadBlock returns the block at height from a cache or from the store.
func (s *Service) loadBlock(height chain.Height) (*orderedBlock, error) {
	if block := s.findCachedBlock(height); block != nil {
		return block, nil
	}
	record, payload, err := s.readPayload(height)
	if err != nil {
		return nil, err
	}
	defer payload.Release()
	block := s.buildOrderedBlock(record.Block, record.Commit, payload, record.Outcomes)
	s.loadedBlocks.putBlock(block)
	return block, nil
}

func (s *Service) cacheBlock(record *blockstore.Record, transfers []ledger.OrderedTransfer) *orderedBlock {
	block := s.newOrderedBlock(record.Block, record.Commit)
	block.ids, block.outcomes = make([]chain.Hash, len(transfers)), make([]transfer.Outcome, len(transfers))
	for index := range transfers {
		block.ids[index], block.outcomes[index] = transfers[index].ID, transfers[index].Outcome
	}
	s.loadedBlocks.putBlock(block)
	return block
}

func (s *Service) visitIDs(height chain.Height, visit func(*blockindex.Key)) error {
	block, err := s.loadBlock(height)
	if err != nil {
		return err
	}
	for index := range block.ids {
		visit((*blockindex.Key)(&block.ids[index]))
	}
	return nil
}

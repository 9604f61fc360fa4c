package expiry

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// flushedLedger lets a store prune every block.
type flushedLedger struct{ *ledger.Ledger }

func (flushedLedger) GetRetainedHeight() chain.Height { return 1 << 40 }

func (c *testChain) copyBlocks(first chain.Height) *blockstore.Store {
	return c.copyBlocksTo(blockstore.Config{FS: memfs.New(1)}, first)
}

// copyBlocksTo returns the store of an archive that has restored the snapshot before first, and has followed the chain since.
func (c *testChain) copyBlocksTo(config blockstore.Config, first chain.Height) *blockstore.Store {
	config.Directory, config.Network, config.Archive = "/blocks", c.network, true
	config.State = flushedLedger{pooltest.OpenLedger(c, c.network, new(pooltest.Verifier), accountCount)}
	store, err := blockstore.Open(config)
	testutil.RequireNoError(c, err)
	c.Cleanup(func() { testutil.RequireNoError(c, store.Close()) })
	snapshotCommit, err := c.store.ReadCommit(first - 1)
	testutil.RequireNoError(c, errors.Join(err, store.FinishRecovery(), store.ContinueFrom(snapshotCommit)))
	for _, record := range c.readRecords(chain.HeightRange{First: first, Last: c.store.GetLastCommit().Height}) {
		testutil.RequireNoError(c, store.Append(record))
	}
	return store
}

func (c *testChain) readRecords(heights chain.HeightRange) (records []*blockstore.Record) {
	for height := heights.First; height <= heights.Last; height++ {
		record, err := c.store.ReadRecord(height)
		testutil.RequireNoError(c, err)
		records = append(records, record)
	}
	return records
}

// The window spans more blocks than blockstore.ArchiveMargin, and a block file has 4,096.
func TestArchiveOfARangeProvesEverySealOfItsRange(t *testing.T) {
	const windowSeconds, blocksPerSecond, firstHeight, blockCount = 100, 25, 2*4096 + 1, 3*4096 + 64
	c := newTestChain(t, windowSeconds)
	c.network.Parameters.EraRounds = 16
	for index := range uint64(blockCount) {
		time := chain.Timestamp(startSecond*1000 + index*1000/blocksPerSecond)
		if index%blocksPerSecond == 0 {
			c.appendBlock(chain.RulesVersion2, time, c.signTransfers(3, time.ToSeconds()+windowSeconds)...)
		} else {
			c.appendBlock(chain.RulesVersion2, time)
		}
	}
	parent, err := c.store.ReadCommit(firstHeight - 1)
	testutil.RequireNoError(t, err)
	sealed := slices.DeleteFunc(c.transfers, func(signed transfer.Transfer) bool {
		return isSealedBy(getKey(signed), &parent) || !c.IsSealed(getKey(signed))
	})
	archived := chain.HeightRange{First: firstHeight}

	narrowed := c.copyBlocksTo(blockstore.Config{FS: memfs.New(1), ArchiveHeights: archived}, 1)
	if earliest := narrowed.GetEarliestHeight(); earliest != 4097 || len(narrowed.ListArchiveGaps()) != 0 {
		t.Fatalf("the narrowed archive starts at height %d and requests %s, expected 4097 and nothing", earliest, narrowed.ListArchiveGaps())
	}
	c.checkProofs(c.forgetSeals(narrowed), sealed)

	added := c.copyBlocksTo(blockstore.Config{FS: memfs.New(1), ArchiveHeights: archived}, blockCount-10)
	for gaps := added.ListArchiveGaps(); len(gaps) != 0; gaps = added.ListArchiveGaps() {
		if !added.LacksWindowMargin() {
			t.Errorf("the new archive reports a complete margin, but still requests %s", gaps)
		}
		testutil.RequireNoError(t, added.Prepend(c.readRecords(gaps[0])))
	}
	if added.LacksWindowMargin() || narrowed.LacksWindowMargin() {
		t.Error("an archive that requests no block reports an incomplete margin")
	}
	if marginCount := firstHeight - added.GetEarliestHeight(); marginCount > 2*windowSeconds*blocksPerSecond {
		t.Errorf("the new archive has fetched %d blocks below its range, expected at most two windows", marginCount)
	}
	c.checkProofs(c.forgetSeals(added), sealed)
}

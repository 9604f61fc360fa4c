package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// rollForward changes restorer to the snapshot that the last commit of source names, and copies the new addresses.
func rollForward(t *testing.T, restorer *restorer, source *Ledger) {
	t.Helper()
	commit := source.GetLastCommit()
	encoded := readManifest(t, source)
	requireErrorIs(t, restorer.RollForward(commit.SnapshotHeight, commit.SnapshotRoot, encoded[1:]), chain.ErrInvalid)
	testutil.RequireNoError(t, restorer.RollForward(commit.SnapshotHeight, commit.SnapshotRoot, encoded))
	if _, count := restorer.GetMissingBlocks(); count != 0 {
		copyChunks(t, restorer, source, restorer.ListMissingChunks())
	}
}

// applyMissingBlocks offers wrong variants of each block before the right one.
func (c testChain) applyMissingBlocks(t *testing.T, restorer application.RollingRestorer) {
	t.Helper()
	for height, count := restorer.GetMissingBlocks(); count > 0; height, count = restorer.GetMissingBlocks() {
		if restorer.Finish() == nil {
			t.Fatalf("Finish succeeded with %d missing blocks", count)
		}
		block, other := c[height], c[height-1]
		requireErrorIs(t, restorer.ApplyBlock(&other.commit, other.payload, other.outcomes), chain.ErrInvalid)
		requireErrorIs(t, restorer.ApplyBlock(&block.commit, append(slices.Clip(block.payload), 0), block.outcomes), chain.ErrInvalid)
		for index := range block.outcomes {
			changed := slices.Clone(block.outcomes)
			changed[index] ^= 1
			requireErrorIs(t, restorer.ApplyBlock(&block.commit, block.payload, changed), chain.ErrInvalid)
		}
		testutil.RequireNoError(t, restorer.ApplyBlock(&block.commit, block.payload, block.outcomes))
	}
}

// Each snapshot gives only one record chunk, so the restore ends only if no chunk is ever lost,
// and if the replay set follows from the blocks.
func TestRestoreOfOneChunkPerSnapshotFinishes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			blocks, _ := generateChain(t, seed, 110)
			random, source, l := rand.New(rand.NewPCG(seed, 1)), openNewLedger(t), openNewLedger(t)
			testutil.RequireNoError(t, blocks.executeThrough(t, source, 12))
			rolling := beginRestore(t, l, source)
			for height := chain.Height(20); ; height += snapshotInterval {
				missing := rolling.ListMissingChunks()
				isOtherChunk := func(index int) bool {
					return index < rolling.manifest.getAddressChunkCount() || index >= rolling.manifest.getChunkCount()
				}
				if records := slices.DeleteFunc(slices.Clone(missing), isOtherChunk); len(records) != 0 {
					copyChunks(t, rolling, source, []int{records[random.IntN(len(records))]})
				} else if len(missing) == 0 {
					break
				}
				if height > blocks.getLastHeight() {
					t.Fatalf("chunks %v are missing after the last snapshot", missing)
				}
				testutil.RequireNoError(t, blocks.executeThrough(t, source, height))
				rollForward(t, rolling, source)
				blocks.applyMissingBlocks(t, rolling)
				if names := listFiles(t, l, restoreFilePrefix); len(names) > rolling.manifest.getShardCount()+2 {
					t.Fatalf("restore files are %v, expected one per shard, that of the replay set and the progress file", names)
				}
			}
			testutil.RequireNoError(t, rolling.Finish())
			blocks.checkContinuation(t, l)
		})
	}
}

func TestRestartDuringARollForwardKeepsNoWrongChunk(t *testing.T) {
	blocks, later := generateChain(t, 13, 29)
	earlier := openNewLedger(t)
	testutil.RequireNoError(t, blocks.executeThrough(t, earlier, 20))
	for appliedCount := range chain.Height(snapshotInterval + 1) {
		l := openNewLedger(t)
		rolling := beginRestore(t, l, earlier)
		copyChunks(t, rolling, earlier, rolling.ListMissingChunks())
		rollForward(t, rolling, later)
		for offset := range appliedCount {
			block := blocks[24-offset]
			testutil.RequireNoError(t, rolling.ApplyBlock(&block.commit, block.payload, block.outcomes))
		}
		rolling.Abort()
		testutil.RequireNoError(t, l.Close())
		l = openTestLedger(t, l.config, l.limits)
		restoreSnapshot(t, l, later)
		blocks.checkContinuation(t, l)
	}
}

// After a failed sync the chunks are readable from the page cache, although the device may lack them.
func TestResumedRestoreWritesItsChunksAgain(t *testing.T) {
	_, source := generateChain(t, 14, 29)
	l := openNewLedger(t)
	genesisBytes, first := l.GetStats().FlushedBytes, beginRestore(t, l, source)
	copyChunks(t, first, source, first.ListMissingChunks())
	first.Abort()
	chunkBytes := l.GetStats().FlushedBytes - genesisBytes
	beginRestore(t, l, source).Abort()
	rewrittenBytes := l.GetStats().FlushedBytes - genesisBytes - chunkBytes
	if rewrittenBytes != chunkBytes || chunkBytes == 0 {
		t.Fatalf("%d bytes were written again, expected %d", rewrittenBytes, chunkBytes)
	}
}

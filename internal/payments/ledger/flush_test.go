package ledger

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func getNumberedAddress(number int) (address chain.PublicKey) {
	binary.BigEndian.PutUint64(address[8:], uint64(number)+1)
	return address
}

// openLargeLedger has the default limits, but chunks of 512 records and shards of 4,096.
func openLargeLedger(t *testing.T, accountCount int, interval chain.Height) *Ledger {
	config, limits := newTestConfig(), getDefaultLimits()
	limits.chunkSize, limits.shardBits, limits.stampBlocks, limits.sortAccounts = 8<<10, 12, interval, 5000
	config.Network.Parameters.SnapshotInterval, config.GenesisCount = interval, uint64(accountCount)
	config.GenesisAccounts = func(yield func(Account, error) bool) {
		for number := range accountCount {
			if !yield(Account{Address: getNumberedAddress(number), Balance: uint64(genesisBalance + number)}, nil) {
				return
			}
		}
	}
	return openTestLedger(t, config, limits)
}

// executeUniformBlocks executes blocks that depend only on their height, with transferCount
// transfers between random accounts.
func executeUniformBlocks(t *testing.T, l *Ledger, blockCount, transferCount int) {
	for range blockCount {
		random := rand.New(rand.NewPCG(uint64(l.GetLastCommit().Height), 0))
		drawAddress := func() chain.PublicKey { return getNumberedAddress(random.IntN(int(l.config.GenesisCount))) }
		blockTime := startTime.Add(time.Duration(l.GetLastCommit().Height) * time.Second)
		transfers := make([]transfer.Transfer, transferCount)
		for index := range transfers {
			transfers[index] = transfer.Transfer{
				Sender: drawAddress(), Recipient: drawAddress(), Amount: 1, PaymentID: random.Uint64(), ExpiresAt: blockTime.ToSeconds() + 1, MaxFee: 1,
			}
		}
		payload := buildTestPayload(t, l, transfers...)
		commit, _, err := l.Execute(newTimedBlock(l, payload, blockTime, true), payload)
		if err != nil || int(commit.OutcomeCount) != transferCount {
			t.Fatalf("%d transfers were ordered with error %v, expected %d", commit.OutcomeCount, err, transferCount)
		}
	}
}

// measureWrites returns the bytes that the blocks and a final flush write.
func measureWrites(t *testing.T, l *Ledger, blockCount, transferCount int) int {
	startBytes := l.GetStats().FlushedBytes
	executeUniformBlocks(t, l, blockCount, transferCount)
	testutil.RequireNoError(t, l.Flush())
	return int(l.GetStats().FlushedBytes - startBytes)
}

func TestWrittenBytesFollowTheChangedAccounts(t *testing.T) {
	const intervalCount, blockCount, transferCount, maxBytesPerChange = 60, 60 * snapshotInterval, 20, 300
	// At the larger size, a flush that rewrote every record would write 2,500 bytes per change.
	for _, accountCount := range []int{5_000, 50_000} {
		l := openLargeLedger(t, accountCount, snapshotInterval)
		firstBase := l.table.layout.shards[0].base
		size := measureWrites(t, l, blockCount, transferCount) / (2 * blockCount * transferCount)
		if size > maxBytesPerChange {
			t.Errorf("%d accounts: %d bytes per change, expected at most %d", accountCount, size, maxBytesPerChange)
		}
		if l.table.layout.shards[0].base == firstBase {
			t.Errorf("%d accounts: the first base was never rewritten", accountCount)
		}
		if size := measureWrites(t, l, blockCount, 0) / intervalCount; size > maxHeadSize {
			t.Errorf("%d accounts: an idle interval writes %d bytes, expected only a head", accountCount, size)
		}
		requireSnapshot(t, l, l.GetLastCommit())
		requireNoUnusedFiles(t, l)
	}
}

func TestRestoreFetchesOnlyTheChangedAccounts(t *testing.T) {
	const accountCount, baseHeight, transferCount, maxBytesPerChange = 50_000, 5 * snapshotInterval, 1, 10
	source, l := openLargeLedger(t, accountCount, snapshotInterval), openLargeLedger(t, accountCount, snapshotInterval)
	executeUniformBlocks(t, l, baseHeight, 100)
	executeUniformBlocks(t, source, baseHeight, 100)
	executeUniformBlocks(t, source, snapshotInterval*3/2, transferCount)
	restorer := beginRestore(t, l, source)
	startBytes := l.GetStats().FlushedBytes
	missing, fetchedBytes := restorer.ListMissingChunks(), -restorer.manifest.replaySize
	for _, index := range missing {
		fetchedBytes += len(readChunk(t, source, index, baseHeight))
	}
	const changeCount = 2 * snapshotInterval * transferCount
	if len(missing) > changeCount || fetchedBytes > changeCount*maxBytesPerChange {
		t.Errorf("%d changed accounts need %d chunks with %d bytes", changeCount, len(missing), fetchedBytes)
	}
	copyChunks(t, restorer, source, missing)
	testutil.RequireNoError(t, restorer.Finish())
	requireSnapshot(t, l, source.GetLastCommit())
	// One shard may be due for a new base.
	if size, limit := l.GetStats().FlushedBytes-startBytes, int64(2*recordSize)<<l.limits.shardBits; size > limit {
		t.Errorf("the restore wrote %d bytes, expected at most %d", size, limit)
	}
	// The restored stamps serve a peer that has only the genesis.
	executeUniformBlocks(t, l, snapshotInterval/2, transferCount)
	restoreSnapshot(t, openLargeLedger(t, accountCount, snapshotInterval), l)
}

func TestFlushIsSpreadOverBlocksAndEndsBeforeItsRootIsDue(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const interval, maxPercentPerBlock = 128, 8
		l := openLargeLedger(t, 50_000, interval)
		executeUniformBlocks(t, l, interval+1, 5)
		f, previousCost := l.flushes[0], 0
		for range interval / 2 {
			time.Sleep(time.Second)
			synctest.Wait()
			if percent := 100 * (f.pacer.spentCost - previousCost) / f.pacer.totalCost; percent > maxPercentPerBlock {
				t.Fatalf("%d%% of the flush followed block %d", percent, l.GetLastCommit().Height)
			}
			previousCost = f.pacer.spentCost
			executeUniformBlocks(t, l, 1, 5)
		}
		if stats := l.GetStats(); stats.DurableHeight != interval || l.GetLastCommit().SnapshotHeight != interval {
			t.Fatalf("stats are %+v, expected a durable and committed snapshot at height %d", stats, interval)
		}
	})
}

func TestSnapshotRootDoesNotWaitForTheDisk(t *testing.T) {
	blocks, _ := generateSpecifiedChain(t, newTestConfig(), chainSpecification{seed: 16, lastHeight: 2 * snapshotInterval, blockInterval: time.Second})
	config, limits, diskReleased := newTestConfig(), getTestLimits(), make(chan struct{})
	limits.overlayWeight = 1000
	config.BeforeFlush = func() error {
		<-diskReleased
		return nil
	}
	l := openTestLedger(t, config, limits)
	err := blocks.executeThrough(t, l, blocks.getLastHeight())
	requireSnapshot(t, l, l.GetLastCommit())
	durableHeight := l.GetStats().DurableHeight
	close(diskReleased)
	if err := errors.Join(err, l.Flush()); err != nil || durableHeight != 0 {
		t.Fatalf("error is %v, and height %d was durable while the flush was blocked", err, durableHeight)
	}
}

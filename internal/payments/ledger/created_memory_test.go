package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The blocks of a burst are those of 15,000 new accounts a second.
const burstBlockCount, burstAccountsPerBlock = 1024, 1500

// measureBurstHeap returns the bytes of recent changes that are in the heap after every 64th block
// of a snapshot interval. The ledger stores runs from its default size on.
func measureBurstHeap(t *testing.T) (heapSizes []int) {
	const interval, accountsPerBlock = burstBlockCount, burstAccountsPerBlock
	l := openLargeLedger(t, 10, interval)
	loadedSize := 0
	changes := accountproof.NewChanges(&accountproof.Summary{}).WithStore(func(entries []byte) accountproof.RunLoader {
		loadRun := l.storeRun(entries)
		if loadRun == nil {
			return nil
		}
		return func() ([]byte, error) {
			loaded, err := loadRun()
			loadedSize += len(loaded)
			return loaded, err
		}
	})
	for number := range interval {
		first := uint32(number * accountsPerBlock)
		block := accountproof.BlockChanges{
			ChangeCount: accountsPerBlock, FirstNewIndex: first,
			GetChange: func(position int) (index uint32, balance, counter uint64) { return first + uint32(position), 1, 1 },
		}
		for position := range uint32(accountsPerBlock) {
			block.NewAddresses = append(block.NewAddresses, sha256.Sum256(binary.BigEndian.AppendUint32(nil, first+position)))
		}
		var err error
		changes, err = changes.AddBlockWithStore(&chain.Commit{Height: chain.Height(number + 1)}, interval, &block)
		testutil.RequireNoError(t, err)
		if (number+1)%64 != 0 {
			continue
		}
		loadedSize = 0
		for depth := range accountproof.LevelCount {
			created, changed := changes.ListEntries(depth)
			for _, loadRun := range append(created, changed...) {
				_, err := loadRun()
				testutil.RequireNoError(t, err)
			}
		}
		heapSizes = append(heapSizes, getLevelBytes(changes)-loadedSize)
	}
	return heapSizes
}

// The peak is in the middle of the interval, before the runs are large enough to be stored. A flush retains an earlier version, which doubles it.
func TestRecentChangesOfABurstStayWithinTheirHeapBudget(t *testing.T) {
	const maxHeapSize = 12 << 20
	peakSize := slices.Max(measureBurstHeap(t))
	if t.Logf("at most %d bytes are in the heap", peakSize); peakSize > maxHeapSize {
		t.Errorf("the recent changes hold %d bytes of heap, expected at most %d", peakSize, maxHeapSize)
	}
}

func TestBurstOfCreatedAccountsLeavesTheHeapWithTheDefaultLimits(t *testing.T) {
	// docs/ledger.md states documentedSize bytes per recently changed account.
	const documentedSize = 22
	heapSizes := measureBurstHeap(t)
	size := heapSizes[len(heapSizes)-1] / (burstBlockCount * burstAccountsPerBlock)
	if t.Logf("%d bytes per account are in the heap", size); size > documentedSize {
		t.Errorf("the heap holds %d bytes per account, expected at most %d", size, documentedSize)
	}
}

// Each flush writes the recent changes again, and new accounts fill an overlay four times as fast as other transfers.
func TestKnownIssueWritesPerNewAccountGrowThroughASnapshotInterval(t *testing.T) {
	const blocksPerPeriod, accountsPerBlock, periodCount = 100, 10, 5
	l := openLargeLedger(t, 1000, 1024)
	// As with the defaults at 15,000 new accounts a second, a flush follows about 50 blocks.
	l.limits.overlayWeight, l.config.IsSynchronous = 50*accountsPerBlock*(2+newAccountWeight), true
	var writtenBytes [periodCount]int64
	for number := range periodCount * blocksPerPeriod {
		blockTime, startBytes := startTime.Add(time.Duration(number)*time.Second), l.GetStats().FlushedBytes
		transfers := make([]transfer.Transfer, accountsPerBlock)
		for index := range transfers {
			serial := number*accountsPerBlock + index
			transfers[index] = transfer.Transfer{
				Sender: getNumberedAddress(serial % 1000), Recipient: getNumberedAddress(1000 + serial),
				Amount: l.config.Network.Parameters.MinimumBalance, ExpiresAt: blockTime.ToSeconds() + 1, MaxFee: 1,
			}
		}
		payload := buildTestPayload(t, l, transfers...)
		_, _, err := l.Execute(newTimedBlock(l, payload, blockTime, false), payload)
		testutil.RequireNoError(t, err)
		writtenBytes[number/blocksPerPeriod] += l.GetStats().FlushedBytes - startBytes
	}
	if count := l.GetStats().AccountCount; count < periodCount*blocksPerPeriod*accountsPerBlock {
		t.Fatalf("the ledger has %d accounts, expected one more for each transfer", count)
	}
	testutil.ExpectFailure(t, "the work per new account grows with the recent changes", func() error {
		if early, late := writtenBytes[1], writtenBytes[periodCount-1]; late > early*3/2 {
			return fmt.Errorf("%d blocks wrote %d bytes early in the interval and %d later", blocksPerPeriod, early, late)
		}
		return nil
	})
}

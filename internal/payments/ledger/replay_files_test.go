package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFlushWritesOnlyTheChangedExpiries(t *testing.T) {
	const blockCount, transferCount, lifetimeSeconds = 100, 50, 30
	l := openLargeLedger(t, 100, 1000)
	writtenIDCount, maxUpdateCount := 0, 0
	for height := range blockCount {
		blockTime := startTime.Add(time.Duration(height) * time.Second)
		transfers := make([]transfer.Transfer, transferCount)
		for index := range transfers {
			transfers[index] = transfer.Transfer{
				Sender: getNumberedAddress(index), Recipient: getNumberedAddress(0), Amount: 1, ExpiresAt: blockTime.ToSeconds() + lifetimeSeconds, MaxFee: 1,
			}
		}
		payload := buildTestPayload(t, l, transfers...)
		_, _, err := l.Execute(newTimedBlock(l, payload, blockTime, true), payload)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, l.Flush())
		attached := l.store.catalog.getNewest().attachments
		files := append([]*dataFile{attached.replaySet}, attached.replayUpdates...)
		writtenIDCount, maxUpdateCount = writtenIDCount+files[len(files)-1].count/hashSize, max(maxUpdateCount, len(attached.replayUpdates))
		if height%7 != 0 {
			continue
		}
		expected, _ := l.ListUnsealedKeys()
		testutil.RequireNoError(t, l.Close())
		l = openTestLedger(t, l.config, l.limits)
		if actual, err := l.ListUnsealedKeys(); err != nil || len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Fatalf("a start at height %d has %d keys and error %v, expected the %d before it", height+1, len(actual), err, len(expected))
		}
	}
	if limit := 3 * blockCount * transferCount; writtenIDCount > limit || maxUpdateCount != maxReplayUpdates {
		t.Errorf("%d ids were written in up to %d updates, expected at most %d and %d", writtenIDCount, maxUpdateCount, limit, maxReplayUpdates)
	}
	requireNoUnusedFiles(t, l)
}

package ledger

import "testing"

func TestSlowLoadIsFlushedAfterHalfOfTheEntryLimit(t *testing.T) {
	const transferCount = 10
	// Each block takes a second, so only the higher limits last for overlayAge.
	for entryLimit, expectedHeight := range map[int]int{200: 20, 400: 31, 1000: 50} {
		l := openLargeLedger(t, 100, 1000)
		l.limits.overlayEntries, l.config.IsSynchronous = entryLimit, true
		executeUniformBlocks(t, l, expectedHeight+1, transferCount)
		if height := l.GetStats().DurableHeight; int(height) != expectedHeight {
			t.Errorf("the durable height with overlayEntries %d is %d, expected %d", entryLimit, height, expectedHeight)
		}
	}
}

func TestEarlyFlushWaitsForEntriesInProportionToTheRecentChanges(t *testing.T) {
	const blockCount, transferCount, minEntries = 41, 10, 100
	// A transfer between 10,000 accounts adds about 40 bytes of recent changes.
	for bytesPerEntry, expectedHeight := range map[int]int{1000: 40, 8: 0} {
		l := openLargeLedger(t, 10_000, 1000)
		l.limits.minEarlyFlushEntries, l.limits.earlyFlushBytesPerEntry, l.config.IsSynchronous = minEntries, bytesPerEntry, true
		executeUniformBlocks(t, l, blockCount, transferCount)
		if height := l.GetStats().DurableHeight; int(height) != expectedHeight {
			t.Errorf("the durable height with earlyFlushBytesPerEntry %d is %d, expected %d", bytesPerEntry, height, expectedHeight)
		}
	}
}

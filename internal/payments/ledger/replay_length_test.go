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

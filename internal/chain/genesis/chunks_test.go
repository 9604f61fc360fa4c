package genesis

import "testing"

func FuzzDecodeAccountChunk(f *testing.F) {
	f.Add(make([]byte, 2*accountRecordSize), uint16(2))
	f.Fuzz(func(t *testing.T, chunk []byte, expectedCount uint16) {
		if accounts, err := DecodeAccountChunk(chunk, int(expectedCount)); err == nil && len(accounts) != int(expectedCount) {
			t.Errorf("the chunk has %d accounts, expected %d", len(accounts), expectedCount)
		}
	})
}

package blockstore

import "testing"

func FuzzDecodeRanges(f *testing.F) {
	f.Add([]byte{7: 4, 15: 6, 31: 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, decoded := range decodeRanges(body) {
			if decoded.First == 0 || decoded.First > decoded.Last || decoded.Last == maxHeight {
				t.Errorf("%x is decoded to the invalid range %v", body, decoded)
			}
		}
	})
}

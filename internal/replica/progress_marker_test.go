package replica

import (
	"bytes"
	"testing"
)

func FuzzDecodeMarker(f *testing.F) {
	intact := progress{era: 3, unitCount: 7, finalHeight: 900}.encodeMarker()
	if decodeMarker(intact).finalHeight != 900 {
		f.Fatal("an intact marker is ignored")
	}
	f.Add(intact)
	f.Add(intact[:progressSize-1])
	f.Add(append([]byte{1}, intact[1:]...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := decodeMarker(encoded); decoded != (progress{}) && !bytes.Equal(decoded.encodeMarker(), encoded) {
			t.Fatalf("%+v has another encoding than %x", decoded, encoded)
		}
	})
}

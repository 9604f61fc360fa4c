package broadcast

import (
	"runtime"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// No byte limit covers a finished root, and the receivers' groups take up to MaxShards bytes per validator.
func TestFinishedRootsDoNotRetainTheirHeaders(t *testing.T) {
	const maxBytesPerRoot = 1 << 10
	f := newFixture(t)
	groups, before := make([]byte, MaxShards*f.network.Validators.Len()), measureLiveHeap()
	for round := range chain.Round(maxRootsPerLeader) {
		data := []byte{1}
		shards, err := Encode(f.network, f.signers[0], Key{Round: round}, data, 1, MaxShards,
			makeRelays(MaxShards), testKind, groups...)
		if err != nil {
			t.Fatal(err)
		}
		f.expectResult(shards[0], true, true, data)
	}
	if size := (measureLiveHeap() - before) / f.assembler.GetStats().Roots; size > maxBytesPerRoot {
		t.Errorf("a finished root takes %d bytes, expected at most %d", size, maxBytesPerRoot)
	}
}

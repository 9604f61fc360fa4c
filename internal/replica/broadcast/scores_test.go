package broadcast

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLaggingRelaysAreAvoidedUpToAThirdAndReturn(t *testing.T) {
	f := newFixture(t)
	shard, err := DecodeShard(f.network, f.encodeData(testKey, makeData(100, 1), 1, 9)[0])
	testutil.RequireNoError(t, err)
	scores := NewRelayScores(50, len(f.signers))
	scores.AwaitShards(0, shard)
	// Relay 1 withholds, and relays 2 to 4 lag.
	for offset, millis := range []time.Duration{400, 300, 200, 30, 20, 10, 5, 0} {
		scores.RecordShard(millis*time.Millisecond, testKey, chain.ValidatorIndex(offset+2))
	}
	scores.updateScores(time.Second)
	if kept := scores.RemoveWorst(makeRelays(9)); len(kept) != 6 || slices.Min(kept) != 4 {
		t.Errorf("kept relays %v, expected 4 to 9", kept)
	}
	for step := range time.Duration(3) {
		scores.updateScores((step + 1) * scoreHalfLife)
	}
	if kept := scores.RemoveWorst(makeRelays(9)); len(kept) != 9 {
		t.Errorf("kept relays %v after three half-lives, expected all", kept)
	}
}

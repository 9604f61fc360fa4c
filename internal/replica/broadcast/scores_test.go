package broadcast

import (
	"math"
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

func TestUsualLagFollowsTheMedianShard(t *testing.T) {
	const medianLag = 100 * time.Millisecond
	f := newFixture(t)
	shard, err := DecodeShard(f.network, f.encodeData(testKey, makeData(100, 1), 4, 5)[0])
	testutil.RequireNoError(t, err)
	for name, lags := range map[string][]time.Duration{
		"a late and a withholding relay": {0, 0, medianLag, 4 * medianLag},
		"a leader that withholds":        {0, 4 * medianLag},
	} {
		scores := NewRelayScores(50, len(f.signers))
		for now := time.Duration(0); now < time.Minute; now += time.Second {
			scores.AwaitShards(now, shard)
			for index, lag := range lags {
				scores.RecordShard(now+lag, testKey, shard.GetRelay(index, 50))
			}
		}
		expected := time.Duration(0)
		if len(lags) > shard.TotalShards/2 {
			expected = medianLag
		}
		if lag := scores.GetUsualLag(); (lag - expected).Abs() > time.Millisecond {
			t.Errorf("%s: the usual lag is %s, expected %s", name, lag, expected)
		}
	}
}

func TestLossRateCountsOnlyTheShardsOfOtherRelays(t *testing.T) {
	const totalShards = 5
	f := newFixture(t)
	shard, err := DecodeShard(f.network, f.encodeData(testKey, makeData(100, 1), 4, totalShards)[0])
	testutil.RequireNoError(t, err)
	// The shard with index 0 never arrives.
	for receiver, expectedRate := range map[chain.ValidatorIndex]float64{50: 1.0 / totalShards, shard.GetRelay(0, 50): 0} {
		scores := NewRelayScores(receiver, len(f.signers))
		for now := time.Duration(0); now < time.Minute; now += time.Second {
			scores.AwaitShards(now, shard)
			for index := 1; index < totalShards; index++ {
				scores.RecordShard(now, testKey, shard.GetRelay(index, receiver))
			}
		}
		if rate := scores.GetLossRate(); math.Abs(rate-expectedRate) > 0.001 {
			t.Errorf("receiver %d: the loss rate is %.3f, expected %.3f", receiver, rate, expectedRate)
		}
	}
}

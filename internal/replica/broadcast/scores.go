package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// missingShardLag is the lag of a shard that did not arrive within that time.
	missingShardLag = 500 * time.Millisecond
	// maxUsualLag is the score up to which a relay is always a candidate.
	maxUsualLag = 25 * time.Millisecond
	// scoreHalfLife lets a relay that no leader uses any more become a candidate again.
	scoreHalfLife = 2 * time.Minute
	// scoreSmoothing is the inverse of the weight of one lag in a score.
	scoreSmoothing = 4
	// usualLagSmoothing is the same for one broadcast in RelayScores.GetUsualLag and RelayScores.GetLossRate.
	usualLagSmoothing = 8
	// maxAwaitedShards bounds RelayScores.awaited.
	maxAwaitedShards = 16 * MaxShards
)

// RelayScores tracks how long each relay's shards for one receiver lag behind the first shard of
// their broadcast, so that the receiver, as leader, avoids slow and withholding relays.
type RelayScores struct {
	self chain.ValidatorIndex
	// scores holds the moving average of each validator's lag.
	scores        []time.Duration
	nextDecayTime time.Duration
	// usualLag is the moving average of each broadcast's median lag, which a minority of its relays cannot raise.
	usualLag time.Duration
	// lossRate is the moving average of the fraction of each broadcast's shards that did not arrive.
	lossRate float64
	// awaited is in ascending order of firstShardTime.
	awaited []awaitedShard
}

type awaitedShard struct {
	key            Key
	relay          chain.ValidatorIndex
	firstShardTime time.Duration
	lag            time.Duration
}

// NewRelayScores returns the scores that validator self keeps.
func NewRelayScores(self chain.ValidatorIndex, validatorCount int) *RelayScores {
	return &RelayScores{self: self, scores: make([]time.Duration, validatorCount)}
}

// AwaitShards begins the wait for all shards of the broadcast of a verified shard, unless it has begun.
func (s *RelayScores) AwaitShards(now time.Duration, shard *Shard) {
	s.updateScores(now)
	isAwaited := slices.ContainsFunc(s.awaited, func(awaited awaitedShard) bool { return awaited.key == shard.Key })
	if isAwaited || len(s.awaited)+shard.TotalShards > maxAwaitedShards {
		return
	}
	for index := range shard.TotalShards {
		if relay := shard.GetRelay(index, s.self); relay != s.self {
			s.awaited = append(s.awaited, awaitedShard{shard.Key, relay, now, missingShardLag})
		}
	}
}

// RecordShard records the arrival of a shard from relay.
func (s *RelayScores) RecordShard(now time.Duration, key Key, relay chain.ValidatorIndex) {
	for index := range s.awaited {
		if awaited := &s.awaited[index]; awaited.relay == relay && awaited.key == key {
			awaited.lag = min(awaited.lag, now-awaited.firstShardTime)
		}
	}
}

// GetUsualLag returns the time by which the median shard of recent broadcasts has followed the first.
func (s *RelayScores) GetUsualLag() time.Duration { return s.usualLag }

// GetLossRate returns the fraction of the shards of recent broadcasts that did not arrive.
func (s *RelayScores) GetLossRate() float64 { return s.lossRate }

func (s *RelayScores) updateScores(now time.Duration) {
	for len(s.awaited) > 0 && now >= s.awaited[0].firstShardTime+missingShardLag {
		var lags []time.Duration
		for key := s.awaited[0].key; len(s.awaited) > 0 && s.awaited[0].key == key; s.awaited = s.awaited[1:] {
			expired := s.awaited[0]
			s.scores[expired.relay] += (expired.lag - s.scores[expired.relay]) / scoreSmoothing
			lags = append(lags, expired.lag)
		}
		// A hostile leader can withhold most shards, and two lags have no median.
		if slices.Sort(lags); len(lags) > 2 && lags[len(lags)/2] < missingShardLag {
			s.usualLag += (lags[len(lags)/2] - s.usualLag) / usualLagSmoothing
			arrivedCount, _ := slices.BinarySearch(lags, missingShardLag)
			s.lossRate += (1 - float64(arrivedCount)/float64(len(lags)) - s.lossRate) / usualLagSmoothing
		}
	}
	if now >= s.nextDecayTime {
		s.nextDecayTime = now + scoreHalfLife
		for index := range s.scores {
			s.scores[index] /= 2
		}
	}
}

// RemoveWorst removes the candidates that lag, but at most a third, because a hostile
// leader can make an honest relay lag by sending it nothing.
func (s *RelayScores) RemoveWorst(candidates []chain.ValidatorIndex) []chain.ValidatorIndex {
	slices.SortStableFunc(candidates, func(first, second chain.ValidatorIndex) int {
		return cmp.Compare(s.scores[first], s.scores[second])
	})
	keptCount := len(candidates) - len(candidates)/3
	for keptCount < len(candidates) && s.scores[candidates[keptCount]] <= maxUsualLag {
		keptCount++
	}
	return candidates[:keptCount]
}

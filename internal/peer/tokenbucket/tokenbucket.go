// Package tokenbucket is a token bucket for deterministic components. It takes
// the time as a parameter, uses only integers and can go negative, for work
// whose cost is known only afterwards.
package tokenbucket

import "time"

// Bucket is a token bucket. It is not safe for concurrent use.
type Bucket struct {
	tokensPerSecond, capacity int64
	// fullAt is the time from which the bucket holds capacity tokens.
	fullAt time.Duration
}

// New returns a full bucket. A rate under 1 counts as 1. No token count may exceed 2^33.
func New(tokensPerSecond, capacity int64) Bucket {
	return Bucket{tokensPerSecond: max(1, tokensPerSecond), capacity: capacity}
}

// DivideRate returns the rate of each of several owners. Half of totalRate is divided by weight,
// because hostile validators may be most of the peers, and half equally, because light ones have work too.
func DivideRate[Weight ~uint64](totalRate int64, weights []Weight) []int64 {
	var totalWeight float64
	for _, weight := range weights {
		totalWeight += float64(weight)
	}
	rates := make([]int64, len(weights))
	for index, weight := range weights {
		rates[index] = int64(float64(totalRate) * (float64(weight)/totalWeight + 1/float64(len(weights))) / 2)
	}
	return rates
}

// SetRate changes the rate from now on, and keeps the tokens.
func (b *Bucket) SetRate(now time.Duration, tokensPerSecond int64) {
	if tokensPerSecond = max(1, tokensPerSecond); tokensPerSecond != b.tokensPerSecond {
		missingCount := b.capacity - b.CountTokens(now)
		b.tokensPerSecond = tokensPerSecond
		b.fullAt = now + b.ComputeRefillDuration(missingCount)
	}
}

// ComputeRefillDuration returns the time in which the bucket gains tokenCount tokens, rounded down.
func (b *Bucket) ComputeRefillDuration(tokenCount int64) time.Duration {
	return time.Duration(tokenCount * int64(time.Second) / b.tokensPerSecond)
}

// CountTokens returns the tokens at now. The count is negative in a deficit.
func (b *Bucket) CountTokens(now time.Duration) int64 {
	missing := int64(max(0, b.fullAt-now)) * b.tokensPerSecond
	return b.capacity - (missing+int64(time.Second)-1)/int64(time.Second)
}

// GetRefillTime returns the time from which the bucket holds tokenCount tokens.
// tokenCount must not exceed the capacity.
func (b *Bucket) GetRefillTime(tokenCount int64) time.Duration {
	return b.fullAt - b.ComputeRefillDuration(b.capacity-tokenCount)
}

// TakeTokens removes tokenCount tokens, even if that leaves a deficit.
func (b *Bucket) TakeTokens(now time.Duration, tokenCount int64) {
	b.fullAt = max(b.fullAt, now) + b.ComputeRefillDuration(tokenCount)
}

// TryTakeTokens removes tokenCount tokens if the bucket holds them, and reports whether it did.
func (b *Bucket) TryTakeTokens(now time.Duration, tokenCount int64) bool {
	if b.CountTokens(now) < tokenCount {
		return false
	}
	b.TakeTokens(now, tokenCount)
	return true
}

// ReturnTokens adds tokenCount tokens, up to the capacity.
func (b *Bucket) ReturnTokens(now time.Duration, tokenCount int64) {
	b.fullAt = max(now, b.fullAt-b.ComputeRefillDuration(tokenCount))
}

// GetUsage returns the missing fraction of the capacity. It exceeds 1 in a deficit.
func (b *Bucket) GetUsage(now time.Duration) float64 {
	return 1 - float64(b.CountTokens(now))/float64(b.capacity)
}

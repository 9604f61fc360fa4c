package tokenbucket

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTakenTokensMatchRateAndCapacity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		rate, capacity := 1+random.Int64N(1<<24), 1+random.Int64N(1<<20)
		bucket := New(rate, capacity)
		var now time.Duration
		var takenCount int64
		for range 100 {
			tokenCount := 1 + random.Int64N(capacity)
			refillTime := bucket.GetRefillTime(tokenCount)
			if refillTime > now && bucket.TryTakeTokens(refillTime-1, tokenCount) {
				t.Fatalf("rate %d: %d tokens were available before the refill time", rate, tokenCount)
			}
			now = max(now, refillTime)
			if !bucket.TryTakeTokens(now, tokenCount) {
				t.Fatalf("rate %d: %d tokens were not available at the refill time", rate, tokenCount)
			}
			takenCount += tokenCount
		}
		expected := capacity + int64(now.Seconds()*float64(rate)) - bucket.CountTokens(now)
		if takenCount < expected-3 || takenCount > expected+3 {
			t.Fatalf("rate %d: took %d tokens in %s, expected %d", rate, takenCount, now, expected)
		}
	}
}

func TestDeficitAndRefund(t *testing.T) {
	bucket := New(100, 50)
	bucket.TakeTokens(0, 250)
	if count := bucket.CountTokens(time.Second); count != -100 {
		t.Errorf("token count is %d, expected -100", count)
	}
	bucket.ReturnTokens(time.Second, 1000)
	if count := bucket.CountTokens(time.Second); count != 50 {
		t.Errorf("token count is %d after a refund, expected the capacity 50", count)
	}
}

package client

import "time"

const (
	maxBudgetTokens       = 8192
	budgetTokensPerSecond = 100
)

// copyBudget is a token bucket of extra copies. Besides time, its owner adds tokens for useful work.
type copyBudget struct {
	tokens     float64
	refilledAt time.Time
}

func newCopyBudget() copyBudget { return copyBudget{maxBudgetTokens, time.Now()} }

func (b *copyBudget) getTokens(now time.Time) float64 {
	return min(b.tokens+budgetTokensPerSecond*now.Sub(b.refilledAt).Seconds(), maxBudgetTokens)
}

// addTokens spends tokens if count is negative. A route moves as a whole, so the balance may fall a little below zero.
func (b *copyBudget) addTokens(now time.Time, count float64) {
	tokens := b.getTokens(now)
	b.tokens, b.refilledAt = max(tokens+count, min(tokens, -budgetTokensPerSecond)), now
}

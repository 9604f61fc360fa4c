package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	initialHedgeDelay = time.Second
	minHedgeDelay     = 250 * time.Millisecond
	maxHedgeDelay     = 10 * time.Second
	// The hedge delay is 1.5 times the upper quartile of the last latencySampleCount samples. Samples are
	// at least sampleInterval apart, so that they span many blocks and one busy sender cannot supply all.
	latencySampleCount = 128
	minSampleCount     = 8
	sampleInterval     = 17 * time.Millisecond

	// minComparableRoutes is the number of active senders from which a slow node can be told from a slow network.
	minComparableRoutes = 8
	// stallFactor is the number of further hedge delays that a late route waits while the whole network is slow.
	stallFactor = 3

	// Each submission earns hedgeRatio of an extra copy, so hedges cannot multiply an overload.
	hedgeRatio      = 0.25
	hedgesPerSecond = 100
	maxHedgeBudget  = 4096
	// hedgeReserve is the part of the budget that immediate retries leave to hedges.
	hedgeReserve = maxHedgeBudget / 2
)

// hedgePolicy derives the hedge delay from recent latencies and limits the extra copies.
type hedgePolicy struct {
	delay       time.Duration
	samples     [latencySampleCount]time.Duration
	sampleCount int
	sampledAt   time.Time
	// latestStart is the latest start time of an attempt that brought a final result.
	latestStart time.Time
	budget      float64
	refilledAt  time.Time
}

func newHedgePolicy() hedgePolicy {
	return hedgePolicy{delay: initialHedgeDelay, budget: maxHedgeBudget, refilledAt: time.Now()}
}

func (h *hedgePolicy) recordLatency(start, end time.Time) {
	if start.After(h.latestStart) {
		h.latestStart = start
	}
	if end.Sub(h.sampledAt) < sampleInterval {
		return
	}
	h.sampledAt, h.samples[h.sampleCount%latencySampleCount] = end, end.Sub(start)
	if h.sampleCount++; h.sampleCount >= minSampleCount {
		samples := h.samples
		sorted := samples[:min(h.sampleCount, latencySampleCount)]
		slices.Sort(sorted)
		h.delay = min(max(sorted[len(sorted)*3/4]*3/2, minHedgeDelay), maxHedgeDelay)
	}
}

// getDelay returns the delay before a further hedge. A threshold above the default takes more rounds.
func (h *hedgePolicy) getDelay(hedgeCount int, threshold Percent) time.Duration {
	shift := min(max(hedgeCount-1, 0), 6)
	if threshold > DefaultThreshold {
		shift++
	}
	return min(h.delay<<shift, maxHedgeDelay)
}

// isOvertaken reports whether a transfer that was sent clearly after sentAt is already final.
func (h *hedgePolicy) isOvertaken(sentAt time.Time) bool {
	return h.latestStart.Sub(sentAt) > h.delay/4
}

func (h *hedgePolicy) recordSubmission() { h.budget = min(h.budget+hedgeRatio, maxHedgeBudget) }

func (h *hedgePolicy) hasBudget(reserve float64) bool {
	now := time.Now()
	h.budget, h.refilledAt = min(h.budget+hedgesPerSecond*now.Sub(h.refilledAt).Seconds(), maxHedgeBudget), now
	return h.budget >= reserve+1
}

// spendBudget returns copyCount. It may overdraw the budget by a limited amount, because a route moves as a whole.
func (h *hedgePolicy) spendBudget(copyCount int) int {
	h.budget = max(h.budget-float64(copyCount), -hedgesPerSecond)
	return copyCount
}

// addJitter lengthens delay by up to a quarter, so that senders that were refused together do not retry together.
func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/4+1) }

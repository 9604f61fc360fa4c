package client

import (
	"slices"
	"sort"
	"time"
)

const (
	initialHedgeDelay = time.Second
	minHedgeDelay     = 150 * time.Millisecond
	maxHedgeDelay     = 10 * time.Second
	// The hedge delay is 1.5 times the upper quartile of the last latencySampleCount samples. The
	// transfers in flight supply samplesPerLatency of them, so at any rate they span a few latencies.
	latencySampleCount = 128
	samplesPerLatency  = 16
	minSampleCount     = 8
	maxFrontierLength  = 256

	// minComparableRoutes is the number of active senders from which a slow node can be told from a slow network.
	minComparableRoutes = 8
)

// frontierPoint is a final result whose attempt started later than those of all results before it.
type frontierPoint struct {
	startedAt, finishedAt time.Time
}

// hedgePolicy tells from recent latencies when a transfer is late, and whether its node or the network is the cause.
type hedgePolicy struct {
	delay, median, lowerQuartile time.Duration
	samples                      [latencySampleCount]time.Duration
	sampleCount, skippedCount    int
	// recent holds the last samples without a hedge. They raise every estimate, or a sudden load would make each node look late.
	recent [minSampleCount]time.Duration
	// frontier ascends in both fields.
	frontier []frontierPoint
}

func (h *hedgePolicy) recordLatency(start, end time.Time, inFlightCount int, isHedged bool) {
	// A much quicker result than usual is that of a transfer that was submitted before.
	if end.Sub(start) >= h.lowerQuartile/2 {
		h.extendFrontier(start, end)
	}
	h.skippedCount++
	if h.skippedCount <= inFlightCount/samplesPerLatency && h.sampleCount > 0 {
		return
	}
	h.skippedCount, h.samples[h.sampleCount%latencySampleCount] = 0, end.Sub(start)
	h.sampleCount++
	if !isHedged {
		copy(h.recent[1:], h.recent[:])
		h.recent[0] = end.Sub(start)
	}
	samples, recent := h.samples, h.recent
	sorted := samples[:min(h.sampleCount, latencySampleCount)]
	slices.Sort(sorted)
	h.lowerQuartile, h.median = sorted[len(sorted)/4], sorted[len(sorted)/2]
	if h.sampleCount < minSampleCount {
		return
	}
	slices.Sort(recent[:])
	h.lowerQuartile, h.median = max(h.lowerQuartile, recent[0]), max(h.median, recent[minSampleCount/2-1])
	h.delay = min(max(max(sorted[len(sorted)*3/4], h.median)*3/2, minHedgeDelay), maxHedgeDelay)
}

func (h *hedgePolicy) extendFrontier(start, end time.Time) {
	if len(h.frontier) > 0 {
		last := &h.frontier[len(h.frontier)-1]
		if !start.After(last.startedAt) {
			return
		}
		if end.Sub(last.finishedAt) < h.median/64 {
			last.startedAt = start
			return
		}
	}
	h.frontier = append(h.frontier[max(0, len(h.frontier)+1-maxFrontierLength):], frontierPoint{start, end})
}

// getOvertakenTime returns for how long a transfer that was sent at or after sentAt has been final, or 0.
func (h *hedgePolicy) getOvertakenTime(sentAt, now time.Time) time.Duration {
	index := sort.Search(len(h.frontier), func(index int) bool { return !h.frontier[index].startedAt.Before(sentAt) })
	if index == len(h.frontier) {
		return 0
	}
	return now.Sub(h.frontier[index].finishedAt)
}

// computeExcess returns the time that a better entry node would have saved. Unlike
// the latency, it depends neither on the phase of the round nor on a stall of the network.
func (h *hedgePolicy) computeExcess(start, end time.Time) time.Duration {
	return max(0, min(h.getOvertakenTime(start, end), end.Sub(start)-h.lowerQuartile))
}

// getDelay returns the delay before a further hedge. A threshold above the default takes more rounds.
func (h *hedgePolicy) getDelay(hedgeCount int, threshold Percent) time.Duration {
	shift := min(max(hedgeCount-1, 0), 6)
	if threshold > DefaultThreshold {
		shift++
	}
	return min(h.delay<<shift, maxHedgeDelay)
}

package traffic

import (
	"math"
	"slices"
	"strconv"
)

// Millis is a duration in milliseconds. JSON has no infinity, so Infinite is encoded as the largest finite number.
type Millis float64

// Infinite is the duration of something that never finished.
const Infinite Millis = math.MaxFloat64

func (m Millis) String() string {
	if m == Infinite {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
}

// Distribution summarizes durations by nearest-rank percentiles. It is zero without samples.
type Distribution struct {
	P50  Millis `json:"p50"`
	P90  Millis `json:"p90"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p999"`
	Max  Millis `json:"max"`
}

// ComputeDistribution sorts samples and summarizes them.
func ComputeDistribution(samples []Millis) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getRank := func(perMille int) Millis { return samples[(len(samples)*perMille+999)/1000-1] }
	return Distribution{P50: getRank(500), P90: getRank(900), P99: getRank(990), P999: getRank(999), Max: getRank(1000)}
}

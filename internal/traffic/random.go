package traffic

import (
	"math/rand/v2"
	"slices"
	"time"
)

// DrawArrivalTimes returns sorted uniform times from start to before end, which is a Poisson process with count arrivals.
func DrawArrivalTimes(random *rand.Rand, count int, start, end time.Duration) []time.Duration {
	times := make([]time.Duration, count)
	for index := range times {
		times[index] = start + time.Duration(random.Int64N(int64(end-start)))
	}
	slices.Sort(times)
	return times
}

// MixBits is the output function of the SplitMix64 generator.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Package traffic has the random distributions and the latency summary that the load command and the testbed share.
package traffic

import (
	"math"
	"math/bits"
	"slices"
)

// bucketDivisor sets the width of a bucket to its first rank divided by this
// value, so probabilities inside one bucket differ by at most 0.4% times the exponent.
const bucketDivisor = 256

// ZipfSampler maps a random number to a rank r with probability proportional to
// (r+1)^-exponent. Sampling uses integers only, and the bucket weights are rounded
// to 24 bits, because math.Pow may differ in its last bit between processors.
type ZipfSampler struct {
	// firstRanks has one more element than there are buckets: the rank count.
	firstRanks        []int
	cumulativeWeights []uint64
}

// NewZipfSampler returns a sampler of the ranks below rankCount.
func NewZipfSampler(rankCount int, exponent float64) *ZipfSampler {
	sampler := &ZipfSampler{firstRanks: []int{0}}
	total := uint64(0)
	for first := 0; first < rankCount; {
		width := min(max(1, first/bucketDivisor), rankCount-first)
		weight := float32(float64(width) * math.Pow(float64(first)+float64(width+1)/2, -exponent))
		total += 1 + uint64(float64(weight)*(1<<36))
		first += width
		sampler.firstRanks = append(sampler.firstRanks, first)
		sampler.cumulativeWeights = append(sampler.cumulativeWeights, total)
	}
	return sampler
}

// DrawRank returns the rank of a uniform random number.
func (z *ZipfSampler) DrawRank(random uint64) int {
	target, _ := bits.Mul64(random, z.cumulativeWeights[len(z.cumulativeWeights)-1])
	bucket, _ := slices.BinarySearch(z.cumulativeWeights, target+1)
	return z.firstRanks[bucket] + int(MixBits(random)%uint64(z.firstRanks[bucket+1]-z.firstRanks[bucket]))
}

package finality

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// level is one set C_i of a summit. It holds, for each validator, the entry of
// its first unit in the set, or excluded. The set has all its later units too.
type level []int64

// excluded is greater than every entry, dag.Faulty included.
const excluded = 1 << 40

// citedWeight memoizes the weight that one panorama cites in the current level.
type citedWeight struct {
	generation uint64
	weight     chain.Weight
}

// levelBuilder computes the maximal summit for a level 0 and a quorum weight q.
//
// From C_i it derives C_(i+1) in two steps:
//  1. Remove each sender whose latest unit cites C_i units of remaining senders
//     of weight under q, until none is left to remove. What remains is C'_i.
//  2. Find each remaining sender's first unit that cites weight q in C'_i.
//
// A unit is in its own downset, so it always counts its creator.
type levelBuilder struct {
	graph   *dag.DAG
	weights []chain.Weight
	// limits, unless nil, restricts the DAG to the units up to these entries of the first chains.
	limits []dag.Entry
	// current is C_i, and C'_i after step 1.
	current, next level
	// memo is indexed by Panorama.Index. Entries of another generation are stale.
	memo       []citedWeight
	generation uint64
	// latestPanoramas are the distinct panoramas of the senders' latest units.
	latestPanoramas []*dag.Panorama
}

func newLevelBuilder(graph *dag.DAG) levelBuilder {
	count := graph.Validators.Len()
	return levelBuilder{graph: graph, weights: graph.Validators.Weights, current: make(level, count), next: make(level, count)}
}

func (b *levelBuilder) getChain(validator int) []*dag.Unit {
	units := b.graph.GetChain(chain.ValidatorIndex(validator))
	if b.limits != nil {
		return units[:b.limits[validator]]
	}
	return units
}

// countLevels returns the highest k up to limit for which base starts a
// (quorum, k)-summit. If that is limit, advanceLevel then yields the top level.
func (b *levelBuilder) countLevels(base level, quorum chain.Weight, limit int) int {
	if missing := b.graph.GetPanoramaCount() - len(b.memo); missing > 0 {
		b.memo = append(b.memo, make([]citedWeight, missing)...)
	}
	copy(b.current, base)
	for levelCount := 1; ; levelCount++ {
		if !b.pruneSenders(quorum) {
			return levelCount - 1
		}
		if levelCount == limit {
			return limit
		}
		b.advanceLevel(quorum)
	}
}

// pruneSenders is step 1. It reports whether any sender remains.
func (b *levelBuilder) pruneSenders(quorum chain.Weight) bool {
	b.generation++
	b.latestPanoramas = b.latestPanoramas[:0]
	var remaining chain.Weight
	for index, start := range b.current {
		if start != excluded {
			remaining += b.weights[index]
		}
	}
	for isStable := false; !isStable; {
		isStable = true
		for index, start := range b.current {
			if start == excluded {
				continue
			}
			units := b.getChain(index)
			latest := units[len(units)-1]
			if b.memo[latest.Panorama.Index].generation != b.generation {
				b.latestPanoramas = append(b.latestPanoramas, latest.Panorama)
			}
			if b.getDownsetWeight(latest.Panorama, index) >= quorum {
				continue
			}
			if remaining -= b.weights[index]; remaining < quorum {
				return false
			}
			isStable, b.current[index] = false, excluded
			for _, panorama := range b.latestPanoramas {
				if int64(panorama.GetEntries()[index]) >= start {
					b.memo[panorama.Index].weight -= b.weights[index]
				}
			}
		}
	}
	return remaining >= quorum
}

// advanceLevel is step 2. It replaces b.current by the next level.
func (b *levelBuilder) advanceLevel(quorum chain.Weight) {
	for index, start := range b.current {
		if b.next[index] = excluded; start != excluded {
			units := b.getChain(index)[start-1:]
			// Step 1 has shown that the last unit qualifies.
			b.next[index] = start + int64(findFirst(len(units)-1, func(offset int) bool {
				return b.getDownsetWeight(units[offset].Panorama, index) >= quorum
			}))
		}
	}
	b.current, b.next = b.next, b.current
}

// getDownsetWeight returns the weight of the senders that have a unit of
// b.current in the downset of a unit of b.current with panorama and creator.
func (b *levelBuilder) getDownsetWeight(panorama *dag.Panorama, creator int) chain.Weight {
	memo := &b.memo[panorama.Index]
	if memo.generation != b.generation {
		*memo = citedWeight{b.generation, sumCitedWeight(panorama.GetEntries(), b.current, b.weights)}
	}
	if int64(panorama.GetEntries()[creator]) < b.current[creator] {
		return memo.weight + b.weights[creator]
	}
	return memo.weight
}

// sumCitedWeight returns the weight of the validators whose entry reaches its
// start. It has no branch on the data, which hostile panoramas would make unpredictable.
func sumCitedWeight(entries []dag.Entry, starts level, weights []chain.Weight) (sum chain.Weight) {
	starts, weights = starts[:len(entries)], weights[:len(entries)]
	for index, entry := range entries {
		sum += weights[index] &^ chain.Weight((int64(entry)-starts[index])>>63)
	}
	return sum
}

// findFirst returns the lowest index in [0, count) at which the monotonic
// predicate holds, or count. The cost is logarithmic in the result. The last
// true call of predicate is at the result, and the last false call just below it.
func findFirst(count int, predicate func(index int) bool) int {
	low, high := 0, count
	for probe := 0; probe < count; probe = max(probe+1, 2*probe) {
		if predicate(probe) {
			high = probe
			break
		}
		low = probe + 1
	}
	for low < high {
		if middle := (low + high) / 2; predicate(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

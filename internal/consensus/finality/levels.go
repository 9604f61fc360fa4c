package finality

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// cohort is the senders whose first unit in a level is at slot.
type cohort struct {
	slot    chain.Slot
	senders bitmap
}

// level is one set C_i of a summit: the first units of its senders, in disjoint cohorts, and all
// their later units. Slots ascend along a chain, so a slot identifies a unit of a sender.
type level []cohort

// openCohort returns the senders at slot, and adds an empty cohort if there is none. It reuses the
// bitmaps beyond the length of l.
func (l *level) openCohort(slot chain.Slot, validatorCount int) bitmap {
	for _, existing := range slices.Backward(*l) {
		if existing.slot == slot {
			return existing.senders
		}
	}
	*l = slices.Grow(*l, 1)[:len(*l)+1]
	added := &(*l)[len(*l)-1]
	if added.senders == nil {
		added.senders = newBitmap(validatorCount)
	}
	added.slot = slot
	clear(added.senders)
	return added.senders
}

// levelBuilder computes the maximal summit for a level 0 and a quorum weight q.
//
// From C_i it derives C_(i+1) in two steps:
//  1. Remove each sender whose latest unit cites C_i units of remaining senders
//     of weight under q, until none is left to remove. What remains is C'_i.
//  2. Find each remaining sender's first unit that cites weight q in C'_i.
//
// Both steps judge a whole column at once. A unit is in its own downset, so it always counts its creator.
type levelBuilder struct {
	votes     *voteIndex
	citations citationIndex
	weights   []chain.Weight
	planes    weightPlanes
	maxWeight chain.Weight
	// latestColumns has the latest unit of each sender in the part of the DAG that is searched.
	latestColumns []column
	// current, restricted to senders, is C_i, and C'_i after step 1.
	current, next level
	senders       bitmap
	// The remaining bitmaps are temporaries.
	members, cited, awaited bitmap
}

func newLevelBuilder(votes *voteIndex) levelBuilder {
	weights := votes.graph.Validators.Weights
	count := len(weights)
	return levelBuilder{
		votes: votes, citations: newCitationIndex(votes.graph),
		weights: weights, planes: newWeightPlanes(weights), maxWeight: slices.Max(weights),
		senders: newBitmap(count), members: newBitmap(count), cited: newBitmap(count), awaited: newBitmap(count),
	}
}

// readNewUnits brings the indexes up to date with the DAG.
func (b *levelBuilder) readNewUnits() {
	b.votes.updateVotes()
	b.citations.updateSlots()
}

// setLevel makes a copy of bottom the current level.
func (b *levelBuilder) setLevel(bottom level) {
	b.current = b.current[:0]
	clear(b.senders)
	for _, members := range bottom {
		b.current.openCohort(members.slot, len(b.weights)).addAll(members.senders)
		b.senders.addAll(members.senders)
	}
}

// countLevels returns the highest k up to limit for which bottom starts a
// (quorum, k)-summit. If that is limit, advanceLevel then yields the top level.
func (b *levelBuilder) countLevels(bottom level, quorum chain.Weight, limit int) int {
	b.setLevel(bottom)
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
	for remaining := b.planes.sumWeight(b.senders); remaining >= quorum; {
		previous := remaining
		for _, latest := range b.latestColumns {
			if !b.members.setIntersection(latest.creators, b.senders) || b.keepCitingMembers(latest.panorama, quorum) {
				continue
			}
			b.senders.removeAll(latest.creators)
			b.senders.addAll(b.members)
			remaining = b.planes.sumWeight(b.senders)
			if remaining < quorum {
				return false
			}
		}
		if remaining == previous {
			return true
		}
	}
	return false
}

// advanceLevel is step 2. It replaces b.current by the next level.
func (b *levelBuilder) advanceLevel(quorum chain.Weight) {
	b.next = b.next[:0]
	slices.SortFunc(b.current, func(left, right cohort) int { return cmp.Compare(left.slot, right.slot) })
	// awaited has the senders that are in the current level at slot, and not yet in the next one.
	// Step 1 has shown that the latest unit of each qualifies, so the loop ends with none.
	var slot chain.Slot
	for upcoming := b.current; len(upcoming) != 0 || !b.awaited.isEmpty(); slot++ {
		if len(upcoming) != 0 && (upcoming[0].slot == slot || b.awaited.isEmpty()) {
			b.awaited.addIntersection(upcoming[0].senders, b.senders)
			slot, upcoming = upcoming[0].slot, upcoming[1:]
		}
		for _, units := range b.votes.columnsBySlot[slot] {
			if !b.members.setIntersection(units.creators, b.awaited) {
				continue
			}
			if b.keepCitingMembers(units.panorama, quorum) || !b.members.isEmpty() {
				b.next.openCohort(slot, len(b.weights)).addAll(b.members)
				b.awaited.removeAll(b.members)
			}
		}
	}
	b.current, b.next = b.next, b.current
}

// keepCitingMembers removes from b.members, which are senders with a unit of the current level
// that has panorama, those whose downset has senders of that level of weight under quorum. It
// returns true only if it has removed none.
func (b *levelBuilder) keepCitingMembers(panorama *dag.Panorama, quorum chain.Weight) bool {
	clear(b.cited)
	groups := b.citations.getCitedSlots(panorama)
	for _, first := range b.current {
		if first.slot <= panorama.MaxSlot {
			b.cited.addIntersection(first.senders, groups.getCitedFrom(first.slot))
		}
	}
	b.cited.setIntersection(b.cited, b.senders)
	citedWeight := b.planes.sumWeight(b.cited)
	if citedWeight >= quorum {
		return true
	}
	if citedWeight+b.maxWeight < quorum {
		clear(b.members)
		return false
	}
	b.members.removeAll(b.cited)
	for creator := range b.members.iterateValidators() {
		if citedWeight+b.weights[creator] < quorum {
			b.members.removeValidator(creator)
		}
	}
	return false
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

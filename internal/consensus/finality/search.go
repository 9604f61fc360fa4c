package finality

import (
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// quorumTable holds, by threshold and level count, the lowest q that reaches
// the threshold. It exceeds the total weight where no q does.
type quorumTable [chain.MaxThreshold + 1][chain.MaxLevelCount + 1]chain.Weight

func newQuorumTable(validators *chain.ValidatorSet, banCredit chain.Weight) (table quorumTable) {
	for threshold := chain.Percent(1); threshold <= chain.MaxThreshold; threshold++ {
		for levelCount := 1; levelCount <= chain.MaxLevelCount; levelCount++ {
			table[threshold][levelCount] = chain.Weight(sort.Search(int(validators.TotalWeight)+1, func(quorum int) bool {
				return validators.GetSummitThreshold(chain.Weight(quorum), levelCount, banCredit) >= threshold
			}))
		}
	}
	return table
}

// GetQuorum returns the lowest q at which a summit of levelCount levels reaches threshold in this
// era, ban credit included. It exceeds the total weight if no q does.
func (d *Detector) GetQuorum(threshold chain.Percent, levelCount int) chain.Weight {
	return d.quorums[threshold][levelCount]
}

// CountLevels returns the fewest levels with which senders of weight reach threshold, or
// chain.MaxLevelCount+1 if they cannot.
func (d *Detector) CountLevels(threshold chain.Percent, weight chain.Weight) int {
	return 1 + sort.Search(chain.MaxLevelCount, func(index int) bool { return d.quorums[threshold][index+1] <= weight })
}

// candidate is what one search has learned about one block.
type candidate struct {
	block  *dag.Block
	bottom level
	// failedQuorums holds, by level count, the lowest q that is known to have no summit.
	failedQuorums [chain.MaxLevelCount + 1]chain.Weight
	// isBounded is set once the level count was bounded with the lowest q of a threshold.
	isBounded bool
	// quorum and levelCount describe the last summit that was found.
	quorum     chain.Weight
	levelCount int
}

func (d *Detector) getCandidate(block *dag.Block) *candidate {
	for _, known := range d.candidates[:d.candidateCount] {
		if known.block == block {
			return known
		}
	}
	if d.candidateCount == len(d.candidates) {
		d.candidates = append(d.candidates, new(candidate))
	}
	added := d.candidates[d.candidateCount]
	d.candidateCount++
	support := d.votes.supports[block.Index]
	*added = candidate{block: block, bottom: support.bottom}
	for levelCount := range added.failedQuorums {
		added.failedQuorums[levelCount] = support.weight + 1
	}
	return added
}

// hasSummit reports whether the block has a (quorum, levelCount)-summit.
func (d *Detector) hasSummit(subject *candidate, quorum chain.Weight, levelCount int) bool {
	if quorum >= subject.failedQuorums[levelCount] {
		return false
	}
	reached := d.builder.countLevels(subject.bottom, quorum, levelCount)
	if reached == levelCount {
		subject.quorum, subject.levelCount = quorum, levelCount
		return true
	}
	for failed := reached + 1; failed <= chain.MaxLevelCount; failed++ {
		subject.failedQuorums[failed] = min(subject.failedQuorums[failed], quorum)
	}
	return false
}

// isFinal reports whether the block has a summit at threshold. It prefers few
// levels, because their top-level units are the earliest.
func (d *Detector) isFinal(subject *candidate, threshold chain.Percent) bool {
	quorums := &d.quorums[threshold]
	for levelCount := 1; levelCount <= chain.MaxLevelCount; levelCount++ {
		if quorums[levelCount] == quorums[levelCount-1] {
			continue
		}
		if levelCount > 1 && !subject.isBounded {
			// One run with the lowest q usually rules out all remaining level counts.
			subject.isBounded = true
			d.hasSummit(subject, quorums[chain.MaxLevelCount], chain.MaxLevelCount)
		}
		if d.hasSummit(subject, quorums[levelCount], levelCount) {
			return true
		}
	}
	return false
}

// findHighestFinal returns the highest ancestor of top that has a summit at
// threshold and that floor does not support, or nil.
func (d *Detector) findHighestFinal(floor, top *dag.Block, threshold chain.Percent) *candidate {
	lowest := top.FindCommonAncestor(floor).Height + 1
	var found *candidate
	findFirst(int(top.Height+1-lowest), func(offset int) bool {
		subject := d.getCandidate(top.GetAncestor(lowest + chain.Height(offset)))
		if !d.isFinal(subject, threshold) {
			return true
		}
		found = subject
		return false
	})
	return found
}

// findMaxThreshold returns the highest threshold, up to limit, of a block that has a summit at known.
func (d *Detector) findMaxThreshold(subject *candidate, known, limit chain.Percent) chain.Percent {
	return known + chain.Percent(sort.Search(int(limit-known), func(offset int) bool {
		return !d.isFinal(subject, known+1+chain.Percent(offset))
	}))
}

// Package finality finds Highway's summits in a DAG and latches, for each
// threshold, the highest block that is final at it.
//
// A search has three layers:
//  1. voteIndex groups the units into columns and keeps level 0 of every block.
//  2. levelBuilder derives each level from the one below for one quorum weight q.
//  3. Detector searches over q, the level count k and the height.
//
// Invariants:
//  1. A summit for a block is a summit for its ancestors, and a (q, k)-summit is
//     one for every lower q and k. So every search is a bisection.
//  2. Only blocks that a quorum's latest votes support can have a summit, and
//     they form one chain.
//  3. Above the frozen threshold, the latch of a threshold is an ancestor of the
//     latch of every lower one. A latch only moves to a descendant.
package finality

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// Conflict is a pair of final blocks of which neither extends the other. First was final first.
type Conflict struct {
	First, Second                   *dag.Block
	FirstThreshold, SecondThreshold chain.Percent
}

// GetThreshold returns the threshold that both blocks reached. The equivocating weight is at least this.
func (c *Conflict) GetThreshold() chain.Percent { return min(c.FirstThreshold, c.SecondThreshold) }

// blockByThreshold is indexed by percent. Index 0 is unused.
type blockByThreshold [chain.MaxThreshold + 1]*dag.Block

// Detector evaluates finality on one era's DAG. It is not safe for concurrent use.
type Detector struct {
	graph   *dag.DAG
	votes   *voteIndex
	builder levelBuilder
	quorums quorumTable

	latches blockByThreshold
	// returned holds the block of the last summit that Detect returned.
	returned blockByThreshold
	conflict *Conflict

	// candidates[:candidateCount] are the blocks that the current call has evaluated.
	candidates     []*candidate
	candidateCount int
}

// NewDetector returns a detector whose latches are at the genesis block of graph.
func NewDetector(graph *dag.DAG) *Detector {
	quorums := newQuorumTable(graph.Validators, graph.Validators.GetBanCredit(graph.Start.Block))
	votes := newVoteIndex(graph)
	detector := &Detector{graph: graph, votes: votes, builder: newLevelBuilder(votes), quorums: quorums}
	for threshold := range detector.latches {
		detector.latches[threshold], detector.returned[threshold] = graph.Genesis, graph.Genesis
	}
	return detector
}

// GetFinalBlock returns the highest block that is final at threshold.
func (d *Detector) GetFinalBlock(threshold chain.Percent) *dag.Block {
	return d.latches[clampThreshold(threshold)]
}

// GetConflict returns the conflict with the highest threshold so far, or nil.
func (d *Detector) GetConflict() *Conflict { return d.conflict }

func clampThreshold(threshold chain.Percent) chain.Percent {
	return min(max(threshold, 1), chain.MaxThreshold)
}

// getFrozenThreshold returns the highest threshold whose latch no longer moves, or 0.
func (d *Detector) getFrozenThreshold() chain.Percent {
	if d.conflict == nil {
		return 0
	}
	return d.conflict.GetThreshold()
}

// RaiseThreshold records that block is final at threshold. If it conflicts with a latched
// block, the latches up to the lower of the two thresholds stop moving.
func (d *Detector) RaiseThreshold(block *dag.Block, threshold chain.Percent) {
	threshold = min(threshold, chain.MaxThreshold)
	frozen := d.getFrozenThreshold()
	if threshold <= frozen {
		return
	}
	var checked *dag.Block
	for percent := chain.MaxThreshold; percent > frozen; percent-- {
		latch := d.latches[percent]
		if latch != checked && !block.Supports(latch) && !latch.Supports(block) {
			d.conflict = &Conflict{First: latch, Second: block, FirstThreshold: percent, SecondThreshold: threshold}
			break
		}
		checked = latch
	}
	for percent := d.getFrozenThreshold() + 1; percent <= threshold; percent++ {
		if block.Height > d.latches[percent].Height {
			d.latches[percent] = block
		}
	}
}

// Detect latches the highest block that has a summit at threshold, and returns
// that summit. It returns nil if it has returned one for that block or a
// descendant at threshold before, or if a conflict has frozen threshold.
func (d *Detector) Detect(threshold chain.Percent) *Summit {
	threshold = clampThreshold(threshold)
	if threshold <= d.getFrozenThreshold() {
		return nil
	}
	found := d.findHighestFinal(d.returned[threshold], d.beginSearch(), threshold)
	if found == nil || !d.tryLatchSummit(found.block, threshold) {
		return nil
	}
	return d.buildSummit(found)
}

// tryLatchSummit records a summit that is about to be returned. It fails if that freezes threshold.
func (d *Detector) tryLatchSummit(block *dag.Block, threshold chain.Percent) bool {
	d.RaiseThreshold(block, threshold)
	if threshold <= d.getFrozenThreshold() {
		return false
	}
	d.returned[threshold] = block
	return true
}

// HasReturnedSummit reports whether the detector has returned a summit for block or a descendant at threshold.
func (d *Detector) HasReturnedSummit(block *dag.Block, threshold chain.Percent) bool {
	return d.returned[clampThreshold(threshold)].Supports(block)
}

// DetectUpTo raises the latch of every threshold up to limit to the highest block that has a summit at it.
func (d *Detector) DetectUpTo(limit chain.Percent) {
	top := d.beginSearch()
	for threshold := d.getFrozenThreshold() + 1; threshold <= limit; threshold++ {
		if found := d.findHighestFinal(d.latches[threshold], top, threshold); found != nil {
			threshold = d.findMaxThreshold(found, threshold, limit)
			d.RaiseThreshold(found.block, threshold)
			top = found.block.Parent
			continue
		}
		// No block above the latch has a summit at this threshold or a higher one.
		latch := d.latches[threshold]
		top = top.FindCommonAncestor(latch)
		for threshold < limit && d.latches[threshold+1] == latch {
			threshold++
		}
	}
}

// beginSearch reads the new units and returns the highest block that a quorum supports.
func (d *Detector) beginSearch() *dag.Block {
	d.candidateCount = 0
	d.builder.readNewUnits()
	d.builder.latestColumns = d.votes.appendLatestColumns(d.builder.latestColumns[:0])
	return d.votes.quorumBlock
}

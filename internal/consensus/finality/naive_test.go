package finality

import (
	"encoding/binary"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/naivedag"
)

var seedCount = flag.Int("seeds", 300, "number of random DAGs to compare with the naive detector")

type unitSet map[*dag.Unit]bool

// naiveDetector follows the paper's definition with explicit sets of units and
// explicit downsets. It shares no code with Detector.
type naiveDetector struct {
	graph    *dag.DAG
	downsets map[*dag.Unit]unitSet
	// thresholds holds the highest threshold that each block has had.
	thresholds map[*dag.Block]chain.Percent
	// limit, unless nil, restricts the DAG, and its evidence, to the downset of that unit.
	limit *dag.Unit
}

// getDownset returns unit and everything below it.
func (n *naiveDetector) getDownset(unit *dag.Unit) unitSet {
	if n.downsets[unit] == nil {
		downset := unitSet{unit: true}
		for _, cited := range naivedag.GetPanorama(n.graph, unit).Cited {
			if cited != nil {
				maps.Copy(downset, n.getDownset(cited))
			}
		}
		n.downsets[unit] = downset
	}
	return n.downsets[unit]
}

// listSenders returns a bit mask of the creators of the units that are in both sets.
func listSenders(units, filter unitSet) (mask uint64) {
	for unit := range units {
		if filter[unit] {
			mask |= 1 << unit.Creator
		}
	}
	return mask
}

func (n *naiveDetector) sumWeights(mask uint64) (sum chain.Weight) {
	for index, weight := range n.graph.Validators.Weights {
		sum += weight * chain.Weight(mask>>index&1)
	}
	return sum
}

// findLatest returns nil for an equivocator and for a validator without units.
func (n *naiveDetector) findLatest(validator chain.ValidatorIndex) (latest *dag.Unit) {
	if n.limit == nil && !n.graph.IsFaulty(validator) {
		return n.graph.GetLatest(validator)
	}
	if n.limit == nil || n.limit.Panorama.GetEntries()[validator] == dag.Faulty {
		return nil
	}
	for unit := range n.getDownset(n.limit) {
		if unit.Creator == validator && (latest == nil || unit.Sequence > latest.Sequence) {
			latest = unit
		}
	}
	return latest
}

// buildSummit returns the maximal C_0 to C_k for block and quorum.
func (n *naiveDetector) buildSummit(block *dag.Block, quorum chain.Weight) []unitSet {
	levels := []unitSet{{}}
	for index := range n.graph.Validators.Len() {
		unit := n.findLatest(chain.ValidatorIndex(index))
		for ; unit != nil && unit.Vote.Supports(block); unit = unit.PreviousUnit {
			levels[0][unit] = true
		}
	}
	for len(levels) <= chain.MaxLevelCount {
		lower := levels[len(levels)-1]
		// The next level is the greatest subset that satisfies the density condition.
		next := maps.Clone(lower)
		for size := -1; size != len(next); {
			size = len(next)
			senders := listSenders(next, next)
			maps.DeleteFunc(next, func(unit *dag.Unit, _ bool) bool {
				return n.sumWeights(listSenders(lower, n.getDownset(unit))&senders) < quorum
			})
		}
		if len(next) == 0 {
			break
		}
		levels = append(levels, next)
	}
	return levels
}

// computeThreshold returns the current threshold of block, over every q.
func (n *naiveDetector) computeThreshold(block *dag.Block) (best chain.Percent) {
	total := n.graph.Validators.TotalWeight
	for quorum := 2*total/3 + 1; quorum <= total; quorum++ {
		levelCount, overlap := len(n.buildSummit(block, quorum))-1, 2*quorum-total
		if levelCount == 0 {
			break
		}
		for percent := best + 1; 100*(overlap-overlap>>levelCount) >= chain.Weight(percent)*total && 300*quorum-100*total >= 3*chain.Weight(percent)*total; percent++ {
			best = percent
		}
	}
	return best
}

// updateFinality latches the current thresholds and returns the highest block that now has a summit at threshold.
func (n *naiveDetector) updateFinality(threshold chain.Percent) *dag.Block {
	highest := n.graph.Genesis
	for _, unit := range n.graph.GetUnits() {
		if block := unit.Vote; unit.Body.HasBlock {
			current := n.computeThreshold(block)
			if n.thresholds[block] = max(n.thresholds[block], current); current >= threshold && block.Height > highest.Height {
				highest = block
			}
		}
	}
	return highest
}

// getFinalBlock returns the highest block that has reached threshold, or nil if two conflicting ones have.
func (n *naiveDetector) getFinalBlock(threshold chain.Percent) *dag.Block {
	highest := n.graph.Genesis
	for block, reached := range n.thresholds {
		if reached >= threshold && block.Height > highest.Height {
			highest = block
		}
	}
	for block, reached := range n.thresholds {
		if reached >= threshold && !highest.Supports(block) {
			return nil
		}
	}
	return highest
}

// comparison runs both detectors on one DAG.
type comparison struct {
	*dagBuilder
	naive    naiveDetector
	detector *Detector
	// single is called only with Detect, at threshold.
	single    *Detector
	threshold chain.Percent
	returned  *dag.Block
	summits   map[*Summit]unitSet
	// deepClaimCount is the number of compared claims with more than one level.
	deepClaimCount int
	// missedSummitCount is the number of summits in downsets whose block has none in the whole DAG.
	missedSummitCount int
}

func (c *comparison) compareLatches() {
	expected := c.naive.updateFinality(c.threshold)
	c.detector.DetectUpTo(c.threshold)
	if final := c.naive.getFinalBlock(c.threshold); final != nil && c.detector.GetFinalBlock(c.threshold) != final {
		c.test.Fatalf("DetectUpTo(%d) latched %+v, expected %+v", c.threshold, c.detector.GetFinalBlock(c.threshold), final)
	}
	c.detector.DetectUpTo(chain.MaxThreshold)
	for threshold := chain.Percent(1); threshold <= chain.MaxThreshold; threshold++ {
		final := c.naive.getFinalBlock(threshold)
		if isFrozen := threshold <= c.detector.getFrozenThreshold(); isFrozen != (final == nil) || (!isFrozen && c.detector.GetFinalBlock(threshold) != final) {
			c.test.Fatalf("threshold %d: latch %+v with conflict %+v, expected %+v", threshold, c.detector.GetFinalBlock(threshold), c.detector.GetConflict(), final)
		}
	}
	summit := c.single.Detect(c.threshold)
	if c.returned.Supports(expected) || c.naive.getFinalBlock(c.threshold) == nil {
		if summit != nil {
			c.test.Fatalf("Detect returned height %d, expected nil", summit.Block.Height)
		}
		return
	}
	if summit == nil || summit.Block != expected || c.graph.Validators.GetSummitThreshold(summit.Quorum, summit.LevelCount, 0) < c.threshold {
		c.test.Fatalf("Detect(%d) returned %+v, expected height %d", c.threshold, summit, expected.Height)
	}
	c.returned, c.summits[summit] = expected, c.naive.buildSummit(expected, summit.Quorum)[summit.LevelCount]
}

// compareCoverage checks every summit against every panorama, also those with later forks.
func (c *comparison) compareCoverage() {
	for summit, topLevel := range c.summits {
		for _, unit := range c.graph.GetUnits() {
			expected := false
			for index := range unit.Panorama.GetEntries() {
				for cited := c.graph.GetCited(unit.Panorama, chain.ValidatorIndex(index)); cited != nil; cited = cited.PreviousUnit {
					expected = expected || topLevel[cited]
				}
			}
			if summit.IsCoveredBy(unit.Panorama) != expected {
				c.test.Fatalf("IsCoveredBy is %t for unit %d and height %d", !expected, unit.Position, summit.Block.Height)
			}
			// The summit lemma: such a unit supports the block unless the equivocators reach the threshold.
			if expected && !unit.Vote.Supports(summit.Block) && c.graph.Validators.ToPercent(c.graph.GetFaultyWeight()) < c.threshold {
				c.test.Fatalf("unit %d covers the summit of height %d and votes against it", unit.Position, summit.Block.Height)
			}
		}
	}
}

// compareClaims checks the members of each claim against the summit in the downset of its proposal.
func (c *comparison) compareClaims() {
	for _, proposal := range c.graph.GetUnits() {
		if proposal.Body.Phase != chain.PhaseProposal ||
			proposal.Panorama.GetFaultyWeight() != c.graph.GetFaultyWeight() {
			continue
		}
		c.naive.limit = proposal
		for _, claim := range c.detector.ListClaims(proposal) {
			levels := c.naive.buildSummit(c.graph.FindBlock(claim.BlockID), claim.Quorum)
			if len(levels) < claim.LevelCount {
				c.test.Fatalf("claim %+v has only %d levels below its confirmations", claim, len(levels))
			}
			top := levels[claim.LevelCount-1]
			expected := binary.LittleEndian.AppendUint64(nil, listSenders(top, top))[:len(claim.Members)]
			if !slices.Equal(claim.Members, expected) {
				c.test.Fatalf("claim is %+v, expected members %v", claim, expected)
			}
			c.deepClaimCount += min(1, claim.LevelCount-1)
		}
	}
}

// compareDownsets checks DetectInDownset for a random block below the vote of every fourth unit.
func (c *comparison) compareDownsets(random *rand.Rand) {
	downsets := comparison{dagBuilder: c.dagBuilder, threshold: c.threshold, summits: map[*Summit]unitSet{}}
	for _, top := range c.graph.GetUnits() {
		if top.Position%4 != 0 || top.Vote == c.graph.Genesis {
			continue
		}
		block := top.Vote.GetAncestor(1 + chain.Height(random.IntN(int(top.Vote.Height))))
		summit := NewDetector(c.graph).DetectInDownset(top, block, c.threshold)
		c.naive.limit = top
		if expected := c.naive.computeThreshold(block) >= c.threshold; (summit != nil) != expected {
			c.test.Fatalf("unit %d, height %d: summit is %+v, expected one: %t", top.Position, block.Height, summit, expected)
		}
		if summit == nil {
			continue
		}
		topLevel := c.naive.buildSummit(block, summit.Quorum)[summit.LevelCount]
		maps.DeleteFunc(topLevel, func(unit *dag.Unit, _ bool) bool { return c.graph.IsFaulty(unit.Creator) })
		downsets.summits[summit], c.naive.limit = topLevel, nil
		c.detector.RaiseThreshold(block, c.threshold)
		if c.graph.GetFaultyWeight() != 0 && c.naive.computeThreshold(block) < c.threshold {
			c.missedSummitCount++
		}
	}
	downsets.compareCoverage()
}

func runComparison(t *testing.T, seed uint64) *comparison {
	random := rand.New(rand.NewPCG(seed, 0))
	weights, maxWeight := make([]chain.Weight, 4+random.IntN(6)), 1+random.IntN(6)
	var processes []*signingProcess
	for index := range weights {
		weights[index] = 1 + chain.Weight(random.IntN(maxWeight))
		processes = append(processes, &signingProcess{creator: chain.ValidatorIndex(index)})
	}
	if seed%16 == 0 {
		weights[0] = 2 * chain.Weight(len(weights)*maxWeight)
	}
	builder := newDAGBuilder(t, weights)
	graph := builder.graph
	run := &comparison{
		dagBuilder: builder, naive: naiveDetector{graph, map[*dag.Unit]unitSet{}, map[*dag.Block]chain.Percent{}, nil},
		detector: NewDetector(graph), single: NewDetector(graph), threshold: chain.Percent(1 + random.IntN(50)),
		returned: graph.Genesis, summits: map[*Summit]unitSet{},
	}
	citeProbability, forkCount := 0.2+0.7*random.Float64(), random.IntN(3)
	for range 16 * len(weights) {
		process := processes[random.IntN(len(processes))]
		if process.latest != nil && forkCount > 0 && random.IntN(30) == 0 {
			forkCount--
			start := graph.GetAncestor(process.latest, uint32(random.IntN(int(process.latest.Sequence)+1)))
			process = &signingProcess{process.creator, start.PreviousUnit}
			processes = append(processes, process)
		}
		if builder.addRandomUnit(random, process, processes, citeProbability); random.IntN(8) == 0 {
			run.compareLatches()
		}
	}
	run.compareLatches()
	run.compareCoverage()
	run.compareClaims()
	run.compareDownsets(random)
	return run
}

func TestDetectorMatchesNaiveDefinition(t *testing.T) {
	levelCounts, forkedCount, lateCount, deepClaimCount, missedSummitCount := map[int]int{}, 0, 0, 0, 0
	for seed := range uint64(*seedCount) {
		run := runComparison(t, seed)
		for summit := range run.summits {
			levelCounts[summit.LevelCount]++
		}
		if run.graph.GetFaultyWeight() > 0 && len(run.summits) > 0 {
			forkedCount++
		}
		deepClaimCount += run.deepClaimCount
		missedSummitCount += run.missedSummitCount
		isLate := func(unit *dag.Unit) bool {
			return run.graph.GetCited(unit.Panorama, unit.Creator) != unit.PreviousUnit
		}
		if len(run.summits) > 0 && slices.ContainsFunc(run.graph.GetUnits(), isLate) {
			lateCount++
		}
		if conflict := run.detector.GetConflict(); conflict != nil && conflict.GetThreshold() > run.graph.Validators.ToPercent(run.graph.GetFaultyWeight()) {
			t.Fatalf("seed %d: conflict %+v exceeds the equivocating weight", seed, conflict)
		}
	}
	t.Logf("summits by level count: %v; DAGs with summits and equivocators: %d, and late shared-body confirmations: %d",
		levelCounts, forkedCount, lateCount)
	caseCounts := []int{
		forkedCount, lateCount, deepClaimCount, missedSummitCount, levelCounts[1], levelCounts[2], levelCounts[3],
	}
	if slices.Contains(caseCounts, 0) {
		t.Fatal("the random DAGs lack equivocators, late confirmations, deep claims, missed summits " +
			"or summits of 1 to 3 levels")
	}
}

package finality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

func newEqualWeightBuilder(test testing.TB, count int) *dagBuilder {
	return newDAGBuilder(test, slices.Repeat([]chain.Weight{1}, count))
}

func TestQuorumsForNetworkThreshold(t *testing.T) {
	table := newQuorumTable(newEqualWeightBuilder(t, 300).graph.Validators, 0)
	if actual, expected := table[chain.NetworkThreshold][1:], []chain.Weight{249, 216, 207, 203, 201, 201, 201}; !slices.Equal(actual, expected) {
		t.Fatalf("quorums by level count are %v, expected %v", actual, expected)
	}
}

func TestSmallestQuorumReachesNetworkThresholdAtMaxLevelCount(t *testing.T) {
	validators := newDAGBuilder(t, []chain.Weight{chain.MaxTotalWeight}).graph.Validators
	quorum := 2*validators.TotalWeight/3 + 1
	if validators.GetSummitThreshold(quorum, chain.MaxLevelCount, 0) != chain.NetworkThreshold || validators.GetSummitThreshold(quorum, chain.MaxLevelCount-1, 0) >= chain.NetworkThreshold {
		t.Fatal("chain.MaxLevelCount is not the lowest level count at which the smallest quorum reaches the network threshold")
	}
	if threshold := validators.GetSummitThreshold(quorum-1, chain.MaxLevelCount, 0); threshold != 0 {
		t.Fatalf("two-thirds of the weight reach threshold %d, expected 0", threshold)
	}
}

func TestThresholdsGrowWithRounds(t *testing.T) {
	for _, testCase := range []struct {
		activeCount int
		// expected lists the thresholds of the latest blocks, newest first.
		expected []chain.Percent
	}{
		{300, []chain.Percent{0, 50, 66, 66}},
		{260, []chain.Percent{0, 36, 53, 53}},
		{201, []chain.Percent{0, 17, 25, 30, 32, 33, 33}},
	} {
		builder := newEqualWeightBuilder(t, 300)
		detector := NewDetector(builder.graph)
		for round := range chain.Round(12) {
			builder.addPipelinedRound(round, testCase.activeCount, 0)
			detector.DetectUpTo(chain.MaxThreshold)
		}
		var heights chain.FinalHeights
		for threshold := chain.Percent(1); threshold <= chain.MaxThreshold; threshold++ {
			heights.RaiseHeight(detector.GetFinalBlock(threshold).Height, threshold)
		}
		for age, expected := range testCase.expected {
			if actual := heights.GetThreshold(11 - chain.Height(age)); actual != expected {
				t.Errorf("%d active validators: a block of age %d has threshold %d, expected %d", testCase.activeCount, age, actual, expected)
			}
		}
	}
}

func TestLatchDoesNotSuppressSummit(t *testing.T) {
	builder := newEqualWeightBuilder(t, 4)
	for round := range chain.Round(4) {
		builder.addPipelinedRound(round, 4, 0)
	}
	detector, latest := NewDetector(builder.graph), builder.graph.GetLatest(0).Vote
	detector.RaiseThreshold(latest, chain.MaxThreshold)
	if summit := detector.Detect(chain.NetworkThreshold); summit == nil || summit.Block != latest.Parent {
		t.Fatalf("summit is %+v, expected one for height %d", summit, latest.Parent.Height)
	}
	if detector.Detect(chain.NetworkThreshold) != nil || detector.GetFinalBlock(chain.NetworkThreshold) != latest {
		t.Fatal("Detect returned a summit twice or lowered the latch")
	}
}

func TestConflictFreezesLowerThresholds(t *testing.T) {
	builder := newEqualWeightBuilder(t, 4)
	builder.addPipelinedRound(0, 4, 0)
	panorama, genesis := builder.citeLatestUnits(), builder.graph.Genesis
	first := builder.addUnit(0, 1, chain.PhaseProposal, panorama, genesis).Vote
	second := builder.addUnit(1, 1, chain.PhaseProposal, panorama, genesis).Vote
	detector := NewDetector(builder.graph)
	for index, step := range []struct {
		block     *dag.Block
		threshold chain.Percent
		conflict  Conflict
		// latches are those of thresholds 17, 30 and 50.
		latches [3]*dag.Block
	}{
		{first, 17, Conflict{}, [3]*dag.Block{first, genesis, genesis}},
		{second, 10, Conflict{first, second, 17, 10}, [3]*dag.Block{first, genesis, genesis}},
		{second, 40, Conflict{first, second, 17, 40}, [3]*dag.Block{first, second, genesis}},
		{first, 15, Conflict{first, second, 17, 40}, [3]*dag.Block{first, second, genesis}},
		{first, 50, Conflict{second, first, 40, 50}, [3]*dag.Block{first, second, first}},
	} {
		detector.RaiseThreshold(step.block, step.threshold)
		var conflict Conflict
		if detector.GetConflict() != nil {
			conflict = *detector.GetConflict()
		}
		if latches := [3]*dag.Block{detector.GetFinalBlock(17), detector.GetFinalBlock(30), detector.GetFinalBlock(50)}; conflict != step.conflict || latches != step.latches {
			t.Fatalf("step %d: conflict %+v and latches %v, expected %+v and %v", index, conflict, latches, step.conflict, step.latches)
		}
	}
}

// BenchmarkRound reports the detector's median time per round, with warm caches, in the first and
// the last 32 rounds of an era.
func BenchmarkRound(b *testing.B) {
	for _, shape := range []struct {
		name                                       string
		validatorCount, activeCount, distinctCount int
	}{
		{"shared", 300, 300, 0}, {"absent", 300, 260, 0}, {"bare_quorum", 300, 201, 0}, {"hostile", 300, 300, 40},
		{"distinct", 300, 300, 300}, {"distinct_bare_quorum", 300, 201, 300}, {"stalled", 300, 300, 0},
		{"uneven", 300, 260, 0}, {"thousand", 1000, 870, 0}, {"thousand_hostile", 1000, 1000, 133},
	} {
		b.Run(shape.name, func(b *testing.B) {
			weights := slices.Repeat([]chain.Weight{1}, shape.validatorCount)
			for index := 0; shape.name == "uneven" && index < len(weights); index++ {
				weights[index] = 1e12 / chain.Weight(index+100)
			}
			for b.Loop() {
				builder := newDAGBuilder(b, weights)
				measureDetector(b, builder, func(round chain.Round) {
					if shape.name == "stalled" && round > 3 {
						builder.addOrphanedRound(round)
					} else {
						builder.addPipelinedRound(round, shape.activeCount, shape.distinctCount)
					}
				})
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func measureDetector(b *testing.B, builder *dagBuilder, addRound func(chain.Round)) {
	detector, samples := NewDetector(builder.graph), map[string][]time.Duration{}
	for round := range chain.Round(256) {
		addRound(round)
		begin := time.Now()
		detector.Detect(chain.NetworkThreshold)
		middle := time.Now()
		detector.DetectUpTo(chain.NetworkThreshold)
		samples["all"], samples["one"] = append(samples["all"], time.Since(middle)),
			append(samples["one"], middle.Sub(begin))
	}
	for name, durations := range samples {
		for part, window := range map[string][]time.Duration{"early": durations[:32], "late": durations[224:]} {
			slices.Sort(window)
			b.ReportMetric(window[16].Seconds()*1e6, fmt.Sprintf("%s-%s-µs", name, part))
		}
	}
}

// BenchmarkLaggingRounds is BenchmarkRound for the rounds of scenarios/fork-bomb.yaml, with cold caches.
func BenchmarkLaggingRounds(b *testing.B) {
	evictionBuffer := make([]byte, 64<<20)
	for b.Loop() {
		network := newLaggingNetwork(b)
		measureDetector(b, network.dagBuilder, func(round chain.Round) {
			network.addRound(round)
			for offset := 0; offset < len(evictionBuffer); offset += 64 {
				evictionBuffer[offset]++
			}
		})
	}
	b.ReportMetric(0, "ns/op")
}

// laggingNetwork has 300 validators: 260 of which a random tenth misses each bundle, 15 that lag by up to
// 12 rounds, 5 that are down for 40 rounds of 100, and 20 without units.
type laggingNetwork struct {
	*dagBuilder
	random *rand.Rand
	// proposals is indexed by round.
	proposals []*dag.Unit
}

func newLaggingNetwork(test testing.TB) *laggingNetwork {
	return &laggingNetwork{dagBuilder: newEqualWeightBuilder(test, 300), random: rand.New(rand.NewPCG(1, 1))}
}

// addRound adds the bundle of the proposal of round.
func (n *laggingNetwork) addRound(round chain.Round) {
	if round == 0 {
		n.addPipelinedRound(0, 280, 0)
		n.proposals = append(n.proposals, nil)
		return
	}
	leader := chain.ValidatorIndex(round % 260)
	for creator := range chain.ValidatorIndex(280) {
		switch {
		case creator >= 275:
			if (round+20*chain.Round(creator))%100 >= 40 {
				n.addConfirmations(creator, round-1, round)
			}
		case creator >= 260:
			lag := chain.Round(1 + n.random.IntN(int(creator)-258))
			if n.random.IntN(3) == 0 {
				n.addConfirmations(creator, 1, round-min(round, lag))
			}
		case creator == leader || n.random.IntN(10) != 0:
			n.addConfirmations(creator, 1, round)
		}
	}
	n.proposals = append(n.proposals, n.addUnit(leader, round, chain.PhaseProposal, n.citeLatestUnits(), n.graph.Genesis))
}

// addConfirmations adds the missing confirmations of creator from firstRound to below endRound.
func (n *laggingNetwork) addConfirmations(creator chain.ValidatorIndex, firstRound, endRound chain.Round) {
	for round := max(firstRound, n.graph.GetLatest(creator).Body.Round+1); round < endRound; round++ {
		n.addConfirmation(creator, n.graph.GetLatest(creator), n.proposals[round], n.proposals[round].Vote)
	}
}

// addOrphanedRound adds a round whose proposal nobody confirms.
func (b *dagBuilder) addOrphanedRound(round chain.Round) {
	count := b.graph.Validators.Len()
	b.addUnit(0, round, chain.PhaseProposal, b.citeLatestUnits(), b.graph.Genesis)
	panorama := b.citeLatestUnits()
	for index := 1; index < count; index++ {
		b.addUnit(chain.ValidatorIndex(index), round, chain.PhaseConfirmation, panorama, panorama.Majority)
	}
}

// BenchmarkDownsetSearch searches a bare quorum's DAG for a block that lacks the last level, which is the costliest case.
func BenchmarkDownsetSearch(b *testing.B) {
	for _, distinctCount := range []int{0, 133, 667} {
		b.Run(fmt.Sprint("distinct=", distinctCount), func(b *testing.B) {
			builder := newEqualWeightBuilder(b, 1000)
			for round := range chain.Round(10) {
				builder.addPipelinedRound(round, 667, distinctCount)
			}
			units := builder.graph.GetUnits()
			top, detector := units[len(units)-1], NewDetector(builder.graph)
			block := top.Vote.GetAncestor(top.Vote.Height - 4)
			for b.Loop() {
				if detector.DetectInDownset(top, block, chain.NetworkThreshold) != nil {
					b.Fatalf("block %d has a summit, expected none", block.Height)
				}
			}
		})
	}
}

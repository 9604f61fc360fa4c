package schedule

import (
	"math"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const eraRounds = 256

// newEqualNetwork returns a network that starts under rules version 0.
func newEqualNetwork(count int) *chain.Network {
	parameters := chain.GetDefaultParameters()
	parameters.Rules = 0
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, count), parameters)
	return network
}

// Rule V2 depends on these lists, so a change splits the network.
func TestLeadersMatchGoldenVector(t *testing.T) {
	network := newEqualNetwork(200)
	schedule := New(network, network.GetEraStart(nil))
	var leaders []byte
	// Rounds 1 and 65 share a cache entry.
	for _, round := range []chain.Round{0, 1, 2, 65, 1} {
		for _, leader := range schedule.GetLeaders(round) {
			leaders = append(leaders, byte(leader))
		}
	}
	chaintest.CheckGolden(t, "leaders", leaders)
	if len(leaders) != 4*version0LeaderCount || !slices.Equal(leaders[:version0LeaderCount], leaders[3*version0LeaderCount:]) {
		t.Fatalf("leaders are %v, expected none in round 0 and the same list for round 1 twice", leaders)
	}
}

func TestFirstLeaderIsDrawnByWeightAndRanksAreDistinct(t *testing.T) {
	network := chaintest.Network
	schedule, counts := New(network, network.GetEraStart(nil)), make([]float64, 4)
	const roundCount = 20_000
	for round := chain.Round(1); round <= roundCount; round++ {
		leaders := schedule.GetLeaders(round)
		if counts[leaders[0]]++; len(slices.Compact(slices.Sorted(slices.Values(leaders)))) != len(leaders) {
			t.Fatalf("round %d has leaders %v", round, leaders)
		}
	}
	for index, weight := range network.Validators.Weights {
		if share, expected := counts[index]/roundCount, float64(weight)/10; math.Abs(share-expected) > 0.015 {
			t.Errorf("validator %d leads %.3f of the rounds, expected %.3f", index, share, expected)
		}
	}
}

func TestCheckpointContentOnlyFiltersTheOrder(t *testing.T) {
	network := newEqualNetwork(30)
	filteredStart := network.GetEraStart(nil)
	filteredStart.ID[0]++
	filteredStart.Commit.BlockID[0]++
	filteredStart.Standings[3].Banned, filteredStart.Standings[4].Suspension = true, 1
	nextStart := network.GetEraStart(nil)
	nextStart.Era++
	plain, filtered, next := New(network, network.GetEraStart(nil)), New(network, filteredStart), New(network, nextStart)
	for round := chain.Round(1); round <= eraRounds; round++ {
		expected := slices.DeleteFunc(slices.Clone(plain.GetLeaders(round)), func(leader chain.ValidatorIndex) bool { return leader == 3 || leader == 4 })
		if leaders := filtered.GetLeaders(round); !slices.Equal(leaders[:len(expected)], expected) || filtered.IsLeader(round, 3) || filtered.IsLeader(round, 4) {
			t.Fatalf("round %d has leaders %v, expected them to start with %v", round, leaders, expected)
		}
		if slices.Equal(plain.GetLeaders(round), next.GetLeaders(round)) {
			t.Fatalf("round %d has the same leaders in two eras", round)
		}
	}
}

// advanceEra replaces start by the next era's. In each round the first leader for which proposes is true has a block.
func advanceEra(network *chain.Network, start *chain.EraStart, proposes func(chain.ValidatorIndex) bool, evidence ...*chain.Evidence) {
	schedule := New(network, start)
	var blocks []*chain.Block
	for round := chain.Round(1); round <= eraRounds; round++ {
		if rank := slices.IndexFunc(schedule.GetLeaders(round), proposes); rank >= 0 {
			blocks = append(blocks, &chain.Block{Round: round, Proposer: schedule.GetLeaders(round)[rank], Evidence: evidence})
		}
	}
	*start = chain.EraStart{Era: start.Era + 1, Standings: schedule.ComputeNextStandings(blocks)}
}

func TestSuspensionsDoubleAndBansLast(t *testing.T) {
	network := newEqualNetwork(10)
	start := network.GetEraStart(nil)
	advanceEra(network, start, func(chain.ValidatorIndex) bool { return true }, chaintest.NewEvidence(2))
	var suspensions []uint8
	for range 9 {
		advanceEra(network, start, func(leader chain.ValidatorIndex) bool { return leader != 5 })
		suspensions = append(suspensions, start.Standings[5].Suspension)
	}
	if expected := []uint8{2, 1, 0, 4, 3, 2, 1, 0, 8}; !slices.Equal(suspensions, expected) {
		t.Fatalf("suspensions of the absent validator are %v, expected %v", suspensions, expected)
	}
	for range 8 + 3 {
		advanceEra(network, start, func(chain.ValidatorIndex) bool { return true })
	}
	expected := make([]chain.Standing, 10)
	if expected[2].Banned = true; !slices.Equal(start.Standings, expected) {
		t.Fatalf("standings are %v after the validator returned, expected only the ban", start.Standings)
	}
}

func TestLeadersThatOrphanAllOtherBlocksExcludeAtMostAThird(t *testing.T) {
	network := newEqualNetwork(30)
	start, peakCount := network.GetEraStart(nil), 0
	for range 100 {
		advanceEra(network, start, func(leader chain.ValidatorIndex) bool { return leader < 9 })
		eligible := slices.DeleteFunc(slices.Clone(start.Standings), func(standing chain.Standing) bool { return standing.Suspension > 0 })
		peakCount = max(peakCount, 30-len(eligible))
	}
	if peakCount != 10 {
		t.Fatalf("up to %d of 30 validators were suspended, expected 10", peakCount)
	}
}

package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// scoredChain builds eras in which the first leader that is not demoted has the block of each round.
type scoredChain struct {
	network *chain.Network
	start   *chain.EraStart
	// complains reports whether reporter complains of the turn of leader, which followed that of predecessor.
	complains func(reporter, leader, predecessor chain.ValidatorIndex) bool
	evidence  []*chain.Evidence
	// turnCounts has the blocks of each validator.
	turnCounts []int
}

func newScoredChain(validatorCount int) *scoredChain {
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, validatorCount), chain.GetDefaultParameters())
	return &scoredChain{network: network, start: network.GetEraStart(nil), turnCounts: make([]int, validatorCount)}
}

func (c *scoredChain) advanceEra() {
	schedule := New(c.network, c.start)
	board := schedule.NewScoreboard()
	var blocks []*chain.Block
	for round := chain.Round(1); round <= eraRounds; round++ {
		leaders := schedule.GetLeaders(round)
		rank := slices.IndexFunc(
			leaders,
			func(leader chain.ValidatorIndex) bool { return !board.IsDemoted(leader, round) },
		)
		block := &chain.Block{Height: c.start.Commit.Height + chain.Height(round), Round: round, Proposer: leaders[rank], Evidence: c.evidence}
		for age := chain.Round(1); age <= chain.MaxComplaintAge && age+1 < round; age++ {
			leader := blocks[round-age-1].Proposer
			if c.complains(block.Proposer, leader, blocks[round-age-2].Proposer) {
				rank := slices.Index(schedule.GetLeaders(round-age), leader)
				block.Complaints = append(block.Complaints, chain.NewComplaint(age, rank))
			}
		}
		board.AddBlock(block)
		blocks = append(blocks, block)
		c.turnCounts[block.Proposer]++
	}
	c.start = &chain.EraStart{
		Era:       c.start.Era + 1,
		Rules:     c.start.Rules,
		Commit:    chain.Commit{Height: blocks[len(blocks)-1].Height},
		Standings: schedule.ComputeNextStandings(blocks),
	}
}

func countExcluded(standings []chain.Standing) (count int) {
	for _, standing := range standings {
		if standing.Banned || standing.Suspension > 0 {
			count++
		}
	}
	return count
}

func TestPoorLeaderIsDemotedAndRetriedEverMoreRarely(t *testing.T) {
	scored := newScoredChain(30)
	scored.complains = func(_, leader, _ chain.ValidatorIndex) bool { return leader == 5 }
	var ledEras []int
	for era := range 110 {
		turnCount := scored.turnCounts[5]
		scored.advanceEra()
		if scored.turnCounts[5] > turnCount {
			ledEras = append(ledEras, era)
		}
	}
	if expected := []int{0, 9, 26, 59}; !slices.Equal(ledEras, expected) || scored.turnCounts[5] > 10 {
		t.Fatalf("%d turns in eras %v, expected at most 10 in eras %v", scored.turnCounts[5], ledEras, expected)
	}
	scored.complains = func(_, _, _ chain.ValidatorIndex) bool { return false }
	for range 20 {
		scored.advanceEra()
	}
	if standing := scored.start.Standings[5]; standing != (chain.Standing{}) {
		t.Errorf("standing is %+v after good turns, expected no strikes", standing)
	}
}

func TestFalseComplaintsOfFortyValidatorsDemoteNobody(t *testing.T) {
	scored := newScoredChain(300)
	scored.complains = func(reporter, leader, _ chain.ValidatorIndex) bool { return reporter < 40 && leader >= 40 }
	for range 100 {
		scored.advanceEra()
		if count := countExcluded(scored.start.Standings); count != 0 {
			t.Fatalf("%d validators are suspended in era %d, expected none", count, scored.start.Era)
		}
	}
}

func TestLeadersThatDelayTheirSuccessorsAreDemoted(t *testing.T) {
	scored := newScoredChain(300)
	// Only the successor sees the cause. The first call for a block is about the round before it.
	var lastReporter chain.ValidatorIndex
	scored.complains = func(reporter, leader, predecessor chain.ValidatorIndex) bool {
		isSuccessor := reporter != lastReporter
		lastReporter = reporter
		return reporter >= 40 && ((leader >= 40 && predecessor < 40) || (isSuccessor && leader < 40))
	}
	for range 100 {
		scored.advanceEra()
	}
	hostileCount, honestCount := countExcluded(scored.start.Standings[:40]), countExcluded(scored.start.Standings[40:])
	if hostileCount < 36 || honestCount > 2 {
		t.Errorf("%d hostile and %d honest validators are suspended, expected at least 36 and at most 2",
			hostileCount, honestCount)
	}
}

func TestWorstLeadersAreSuspendedFirstAndAtMostAThirdWithBans(t *testing.T) {
	scored, random := newScoredChain(30), rand.New(rand.NewPCG(1, 1))
	scored.complains = func(_, leader, _ chain.ValidatorIndex) bool { return leader >= 25 || random.IntN(5) < 2 }
	for era := range 40 {
		if era == 20 {
			scored.evidence = []*chain.Evidence{chaintest.NewEvidence(1), chaintest.NewEvidence(2)}
		}
		scored.advanceEra()
		if count := countExcluded(scored.start.Standings); count > 10 || (era > 5 && count < 10) {
			t.Fatalf("%d of 30 validators are excluded in era %d, expected 10", count, era)
		}
	}
	if count := countExcluded(scored.start.Standings[25:]); count < 4 {
		t.Errorf("%d of the 5 worst leaders are suspended, expected at least 4", count)
	}
}

func TestEarlyEraEndsDoNotShortenASuspension(t *testing.T) {
	const blocksPerEra, suspension = 16, 8
	scored := newScoredChain(30)
	start := scored.start
	start.Standings[5].Suspension = suspension
	for start.Standings[5].Suspension > 0 {
		last := &chain.Block{Height: start.Commit.Height + blocksPerEra, Round: blocksPerEra}
		standings := New(scored.network, start).ComputeNextStandings([]*chain.Block{last})
		start = &chain.EraStart{Era: start.Era + 1, Rules: start.Rules, Commit: chain.Commit{Height: last.Height}, Standings: standings}
	}
	if expected := suspension * chain.Height(scored.network.Parameters.EraRounds); start.Commit.Height != expected {
		t.Errorf("suspension ended at height %d, expected %d", start.Commit.Height, expected)
	}
}

func TestVerdictAtTheEndOfAnEraNeedsFourComplaints(t *testing.T) {
	const missedRound, lastRound = 10, 16
	scored := newScoredChain(30)
	schedule := New(scored.network, scored.start)
	for complaintCount, expected := range map[chain.Round]bool{3: false, 4: true} {
		var blocks []*chain.Block
		for round := chain.Round(1); round <= lastRound; round++ {
			block := &chain.Block{Height: chain.Height(round), Round: round, Proposer: schedule.GetLeaders(round)[0]}
			if round == missedRound {
				block.Proposer = schedule.GetLeaders(round)[1]
			} else if round > missedRound && round <= missedRound+complaintCount {
				block.Complaints = []chain.Complaint{chain.NewComplaint(round-missedRound, 0)}
			}
			blocks = append(blocks, block)
		}
		standing := schedule.ComputeNextStandings(blocks)[schedule.GetLeaders(missedRound)[0]]
		if isSuspended := standing.Suspension > 0; isSuspended != expected {
			t.Errorf("%d complaints in 6 blocks give suspended=%t, expected %t", complaintCount, isSuspended, expected)
		}
	}
}

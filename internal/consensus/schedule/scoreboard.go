package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// These constants are part of rules version 1, because the standings of a checkpoint depend on them.
const (
	// minReporterCount is the fewest blocks that can judge a round.
	minReporterCount = 4
	// A poor turn adds poorTurnStrikes. It adds missedTurnStrikes instead if the chain has no block
	// of it and the round before was in order, so that no other leader can be the cause.
	// A turn with a block and too few complaints removes a quarter of the strikes, rounded up.
	missedTurnStrikes, poorTurnStrikes = 6, 3
	// If the block of a poor turn complains of the leader before it, its proposer gets only
	// successorStrikes and that leader gets predecessorStrikes. A leader can make its successor
	// late, and nobody else can tell which of the two was the cause.
	successorStrikes, predecessorStrikes = 2, 3
	// demotionStrikes is the count from which further strikes demote a leader.
	demotionStrikes = 6
	// A demotion lasts for the rest of its era and minSuspensionEras more, which doubles with
	// every strikesPerDoubling above demotionStrikes.
	minSuspensionEras, strikesPerDoubling = 8, 3
	maxSuspensionShift                    = 3
	// maxScoredStrikes leaves room to rank the leaders that all have the longest suspension.
	maxScoredStrikes = 40
)

// demotionDelay is the number of rounds from the block that demotes a leader to the first round in
// which validators skip it. By then they agree on that block.
const demotionDelay = 4

// notDemoted is the demotion round of a validator that is not demoted.
const notDemoted chain.Round = math.MaxUint32

// Scoreboard scores the leaders of one era from a chain of its blocks. A turn is poor if at least
// half of the blocks of the following chain.MaxComplaintAge rounds complain of it. Their proposers
// are a sample by weight, so a minority rarely decides one verdict, and the demotion of a leader with blocks takes two.
//
// Invariant: the banned, suspended and demoted validators together have at most a third of the
// weight, unless the banned alone have more.
type Scoreboard struct {
	schedule *Schedule
	// blocks holds the added blocks from the last judged round on.
	blocks []*chain.Block
	// nextRound is the first round without a verdict.
	nextRound chain.Round
	// isLastRoundInOrder is set if the round before it has a block, and complaints in under a quarter of the reports.
	isLastRoundInOrder bool
	strikes            []uint8
	demotionRounds     []chain.Round
	// hasOffended marks the validators that got strikes in this era and then had at least demotionStrikes.
	hasOffended    []bool
	excludedWeight chain.Weight
}

// NewScoreboard returns the scores at the start of the era.
func (s *Schedule) NewScoreboard() *Scoreboard {
	count := len(s.start.Standings)
	board := &Scoreboard{
		schedule: s, nextRound: 1, strikes: make([]uint8, count), hasOffended: make([]bool, count),
		demotionRounds: slices.Repeat([]chain.Round{notDemoted}, count),
	}
	for index, standing := range s.start.Standings {
		board.strikes[index] = standing.Strikes
		if standing.Banned || standing.Suspension > 0 {
			board.excludedWeight += s.network.Validators.Weights[index]
		}
	}
	return board
}

// IsDemoted reports whether validators skip leader in round, although the schedule may name it.
func (b *Scoreboard) IsDemoted(leader chain.ValidatorIndex, round chain.Round) bool {
	return round >= b.demotionRounds[leader]
}

// AddBlock adds the next block of the chain.
func (b *Scoreboard) AddBlock(block *chain.Block) {
	b.blocks = append(b.blocks, block)
	for b.nextRound+chain.MaxComplaintAge <= block.Round {
		b.judgeNextRound()
	}
}

func (b *Scoreboard) judgeNextRound() {
	round := b.nextRound
	b.nextRound++
	b.blocks = slices.DeleteFunc(b.blocks, func(block *chain.Block) bool { return block.Round+1 < round })
	var complaintCounts [chain.MaxLeaderCount]int
	var judged, previous *chain.Block
	reporterCount := 0
	for _, block := range b.blocks {
		switch {
		case block.Round < round:
			previous = block
		case block.Round == round:
			judged = block
		case block.Round <= round+chain.MaxComplaintAge:
			reporterCount++
			for _, complaint := range block.Complaints {
				if round+complaint.GetAge() == block.Round {
					complaintCounts[complaint.GetRank()]++
				}
			}
		}
	}
	wasInOrder := b.isLastRoundInOrder
	b.isLastRoundInOrder = judged != nil && 4*slices.Max(complaintCounts[:]) < reporterCount
	if reporterCount < minReporterCount {
		return
	}
	requiredCount := (reporterCount + 1) / 2
	// Eras of rules version 2 can be short, so many verdicts have few reporters.
	if b.schedule.start.Rules >= chain.RulesVersion2 {
		requiredCount = max(requiredCount, minReporterCount)
	}
	for rank, leader := range b.schedule.GetLeaders(round) {
		hasBlock, isPoor := judged != nil && judged.Proposer == leader, complaintCounts[rank] >= requiredCount
		switch {
		case isPoor && hasBlock && b.complainsOf(judged, previous):
			b.addStrikes(leader, successorStrikes)
			b.addStrikes(previous.Proposer, predecessorStrikes)
		case isPoor && (hasBlock || !wasInOrder):
			b.addStrikes(leader, poorTurnStrikes)
		case isPoor:
			b.addStrikes(leader, missedTurnStrikes)
		case hasBlock && b.demotionRounds[leader] == notDemoted:
			b.strikes[leader] = b.strikes[leader] * 3 / 4
		}
	}
}

// complainsOf reports whether block complains of the turn of previous, which is nil or one round older.
func (b *Scoreboard) complainsOf(block, previous *chain.Block) bool {
	if previous == nil {
		return false
	}
	rank := slices.Index(b.schedule.GetLeaders(previous.Round), previous.Proposer)
	return slices.Contains(block.Complaints, chain.NewComplaint(1, rank))
}

// addStrikes ignores the turns that a demoted leader had before validators skipped it.
func (b *Scoreboard) addStrikes(leader chain.ValidatorIndex, count uint8) {
	if b.demotionRounds[leader] != notDemoted {
		return
	}
	b.strikes[leader] = min(b.strikes[leader]+count, maxScoredStrikes)
	if b.strikes[leader] < demotionStrikes {
		return
	}
	b.hasOffended[leader] = true
	validators := b.schedule.network.Validators
	if !validators.ExceedsOneThird(b.excludedWeight + validators.Weights[leader]) {
		b.excludedWeight += validators.Weights[leader]
		b.demotionRounds[leader] = b.blocks[len(b.blocks)-1].Round + demotionDelay
	}
}

// countSuspensionPeriods returns the number of periods of a suspension that end in the era of lastBlock.
// From rules version 2 on, a period is era_rounds blocks, so that early era ends do not shorten suspensions.
func (s *Schedule) countSuspensionPeriods(lastBlock *chain.Block) uint8 {
	if s.start.Rules < chain.RulesVersion2 {
		return 1
	}
	length := chain.Height(s.network.Parameters.EraRounds)
	return uint8(lastBlock.Height/length - s.start.Commit.Height/length)
}

// updateStandings judges the remaining rounds and sets the strikes and suspensions of the next era
// in standings, which has its bans.
func (b *Scoreboard) updateStandings(standings []chain.Standing) {
	lastBlock := b.blocks[len(b.blocks)-1]
	for b.nextRound < lastBlock.Round {
		b.judgeNextRound()
	}
	elapsedCount := b.schedule.countSuspensionPeriods(lastBlock)
	for index := range standings {
		standing := &standings[index]
		standing.Strikes = b.strikes[index]
		standing.Suspension -= min(standing.Suspension, elapsedCount)
		if b.hasOffended[index] && standing.Strikes >= demotionStrikes {
			shift := min((standing.Strikes-demotionStrikes)/strikesPerDoubling, maxSuspensionShift)
			standing.Suspension = minSuspensionEras << shift
		}
		if standing.Banned {
			*standing = chain.Standing{Banned: true}
		}
	}
	LimitSuspensions(b.schedule.network.Validators, standings)
}

// LimitSuspensions ends the suspensions in standings that, with the bans, exceed a third of the weight of validators.
// The validators with the most strikes stay suspended first.
func LimitSuspensions(validators *chain.ValidatorSet, standings []chain.Standing) {
	var excludedWeight chain.Weight
	var candidates []int
	for index, standing := range standings {
		if standing.Banned {
			excludedWeight += validators.Weights[index]
		} else if standing.Suspension > 0 {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(first, second int) int {
		return cmp.Compare(standings[second].Strikes, standings[first].Strikes)
	})
	for _, index := range candidates {
		if validators.ExceedsOneThird(excludedWeight + validators.Weights[index]) {
			standings[index].Suspension = 0
		} else {
			excludedWeight += validators.Weights[index]
		}
	}
}

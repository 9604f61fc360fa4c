package schedule

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// maxStrikes limits a suspension under rules version 0 to 2^maxStrikes eras.
const maxStrikes = 6

// suspendForMissedTurns updates standings under rules version 0. A validator that missed at least
// half of its turns in blocks is suspended, for twice as many eras with each strike.
func (s *Schedule) suspendForMissedTurns(standings []chain.Standing, blocks []*chain.Block) {
	validators := s.network.Validators
	ledCounts, missedCounts := s.countTurns(blocks)
	var excludedWeight chain.Weight
	var struck []int
	for index := range standings {
		standing := &standings[index]
		standing.Suspension -= min(standing.Suspension, 1)
		switch {
		case standing.Banned || standing.Suspension > 0:
			excludedWeight += validators.Weights[index]
		case missedCounts[index] > 0 && missedCounts[index] >= ledCounts[index]:
			standing.Strikes = min(standing.Strikes+1, maxStrikes)
			struck = append(struck, index)
		case ledCounts[index] > 0:
			standing.Strikes -= min(standing.Strikes, 1)
		}
	}
	slices.SortStableFunc(struck, func(a, b int) int { return cmp.Compare(standings[b].Strikes, standings[a].Strikes) })
	for _, index := range struck {
		if weight := excludedWeight + validators.Weights[index]; !validators.ExceedsOneThird(weight) {
			excludedWeight = weight
			standings[index].Suspension = 1 << standings[index].Strikes
		}
	}
}

// countTurns counts a missed turn for each leader ranked above a block's
// proposer, and for the first leader of each round without a block.
func (s *Schedule) countTurns(blocks []*chain.Block) (ledCounts, missedCounts []int) {
	ledCounts, missedCounts = make([]int, len(s.start.Standings)), make([]int, len(s.start.Standings))
	round := chain.Round(1)
	for _, block := range blocks {
		for ; round < block.Round; round++ {
			if leaders := s.GetLeaders(round); len(leaders) != 0 {
				missedCounts[leaders[0]]++
			}
		}
		round = block.Round + 1
		for _, leader := range s.GetLeaders(block.Round) {
			if leader == block.Proposer {
				ledCounts[leader]++
				break
			}
			missedCounts[leader]++
		}
	}
	return ledCounts, missedCounts
}

// Package schedule assigns ranked leaders to rounds and adapts round timeouts.
package schedule

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// LeaderCount is the greatest number of ranked leaders in one round.
	LeaderCount = 8
	// maxDraws ends the sampling when few validators are eligible.
	maxDraws = 96
	// maxStrikes limits a suspension to 2^maxStrikes eras.
	maxStrikes = 6
	// maxCachedRounds bounds the cache of leader lists.
	maxCachedRounds = 64
)

// Schedule gives the leaders of one era. Leaders are drawn by weight from a
// stream seeded with the chain id, era number and round. Standings only filter
// that stream, so no block content can reshuffle it.
type Schedule struct {
	network           *chain.Network
	start             *chain.EraStart
	cumulativeWeights []chain.Weight
	cache             [maxCachedRounds]cachedRound
}

type cachedRound struct {
	round   chain.Round
	leaders []chain.ValidatorIndex
}

// New returns the schedule of the era that begins at start.
func New(network *chain.Network, start *chain.EraStart) *Schedule {
	schedule := &Schedule{network: network, start: start}
	var sum chain.Weight
	for _, weight := range network.Validators.Weights {
		sum += weight
		schedule.cumulativeWeights = append(schedule.cumulativeWeights, sum)
	}
	return schedule
}

// GetLeaders returns the leaders of round, first rank first. Round 0 has none.
// The caller must not modify the slice.
func (s *Schedule) GetLeaders(round chain.Round) []chain.ValidatorIndex {
	if round == 0 {
		return nil
	}
	cached := &s.cache[round%maxCachedRounds]
	if cached.round == round {
		return cached.leaders
	}
	position := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(s.start.Era)), uint32(round))
	stream := rand.NewChaCha8(chain.HashParts(chain.DomainSchedule, s.network.ChainID[:], position))
	leaders := make([]chain.ValidatorIndex, 0, LeaderCount)
	for draw := 0; draw < maxDraws && len(leaders) < min(LeaderCount, len(s.cumulativeWeights)); draw++ {
		index, _ := slices.BinarySearch(s.cumulativeWeights, chain.Weight(stream.Uint64())%s.network.Validators.TotalWeight+1)
		standing, validator := s.start.Standings[index], chain.ValidatorIndex(index)
		if !standing.Banned && standing.Suspension == 0 && !slices.Contains(leaders, validator) {
			leaders = append(leaders, validator)
		}
	}
	*cached = cachedRound{round, leaders}
	return leaders
}

// IsLeader reports whether validator has any rank in round.
func (s *Schedule) IsLeader(round chain.Round, validator chain.ValidatorIndex) bool {
	return slices.Contains(s.GetLeaders(round), validator)
}

// ComputeNextStandings returns the standings of the next era from the era's
// chain of blocks, oldest first. Evidence in a block bans a validator. One that
// missed at least half of its turns is suspended, for twice as many eras with
// each strike. Suspensions stop at a third of the weight, bans included, so
// hostile leaders cannot capture the schedule by making others miss turns.
func (s *Schedule) ComputeNextStandings(blocks []*chain.Block) []chain.Standing {
	validators := s.network.Validators
	standings := slices.Clone(s.start.Standings)
	for _, block := range blocks {
		for _, evidence := range block.Evidence {
			standings[evidence.GetValidator()].Banned = true
		}
	}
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
	return standings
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

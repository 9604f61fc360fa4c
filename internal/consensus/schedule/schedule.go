// Package schedule assigns ranked leaders to rounds and scores their turns.
package schedule

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// version0LeaderCount is the greatest number of leaders of one round under rules version 0.
	// With a third of the weight absent, all of them fail once in 6,600 rounds.
	version0LeaderCount = 8
	// maxDraws ends the sampling when few validators are eligible.
	maxDraws = 96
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
	leaderCount := chain.MaxLeaderCount
	if s.start.Rules < chain.RulesVersion1 {
		leaderCount = version0LeaderCount
	}
	leaders := make([]chain.ValidatorIndex, 0, leaderCount)
	for draw := 0; draw < maxDraws && len(leaders) < min(leaderCount, len(s.cumulativeWeights)); draw++ {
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

// ComputeNextStandings returns the standings of the next era from the era's chain of blocks,
// oldest first. Evidence in a block bans a validator. Suspensions stop at a third of the weight,
// bans included, so hostile leaders cannot capture the schedule by making others miss turns.
func (s *Schedule) ComputeNextStandings(blocks []*chain.Block) []chain.Standing {
	standings, board := slices.Clone(s.start.Standings), s.NewScoreboard()
	for _, block := range blocks {
		board.AddBlock(block)
		for _, evidence := range block.Evidence {
			standings[evidence.GetValidator()].Banned = true
		}
	}
	if s.start.Rules >= chain.RulesVersion1 {
		board.updateStandings(standings)
	} else {
		s.suspendForMissedTurns(standings, blocks)
	}
	return standings
}

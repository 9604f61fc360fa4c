package consensus

import (
	"cmp"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
)

// The caller may broadcast the entries of a proposal before its round, in parts. The core sees only
// whole payloads. These methods give the caller what it needs to schedule parts.

// GetRecentPayloadSize returns the median payload size of the latest blocks. isKnown is false while the era has too few.
func (c *Core) GetRecentPayloadSize() (size int, isKnown bool) {
	if c.head == nil {
		return 0, false
	}
	sizes := c.listPayloadSizes(c.head)
	return int(computeMedian(sizes)), len(sizes) == comparedBlockCount
}

// GetPayloadLimit returns the limit on the payload of the next block, or 0 if the era has no further block.
func (c *Core) GetPayloadLimit() int {
	if c.head != nil && c.head.IsLastOfEra() {
		return 0
	}
	return c.computePayloadLimit(cmp.Or(c.head, c.graph.Genesis))
}

// CountLateRounds returns the number of rounds by which the own units miss their leaders.
func (c *Core) CountLateRounds() chain.Round {
	units := c.listUnsharedUnits()
	if len(units) == 0 || units[0].Body.Round+1 >= c.round || isBelow(units[0], c.base) {
		return 0
	}
	return (c.round - 1 - units[0].Body.Round) % maxLateRounds
}

// IsPunctual reports whether validator is on time in the last bundle that this node has followed.
func (c *Core) IsPunctual(validator chain.ValidatorIndex) bool {
	return c.base != nil && c.isOnTime(validator, c.base)
}

// IsFollowing reports whether validator has a unit of the last followingRounds rounds, or had one at the end of the last era.
func (c *Core) IsFollowing(validator chain.ValidatorIndex) bool {
	const followingRounds = 8
	return c.isActive(validator, max(c.round, followingRounds)-followingRounds+activeRounds) ||
		(c.round <= followingRounds && c.isTimely(validator, nil))
}

// RankPartHolder ranks peer for the request of a part, which punctual validators usually hold.
func (c *Core) RankPartHolder(peer chain.ValidatorIndex) requester.Rank {
	return c.rankPeer(peer, c.IsPunctual(peer))
}

// ListDisseminators returns the first count leaders of round, each of which may broadcast a part for it.
func (c *Core) ListDisseminators(round chain.Round, count int) []chain.ValidatorIndex {
	leaders := c.rankLeaders(round)
	return leaders[:min(count, len(leaders))]
}

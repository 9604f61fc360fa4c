package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// minStallDuration is the lowest result of GetStallDuration.
const minStallDuration = time.Second

// GetStallDuration returns the time without a new round that counts as a stall. It grows with the usual duration of a round.
func (c *Core) GetStallDuration() time.Duration {
	return c.config.Timing.MinRound + max(minStallDuration, 2*c.pacemaker.GetTimeout())
}

// recordPendingChanges updates changeRounds after the node has signed a unit of round.
func (c *Core) recordPendingChanges(round chain.Round) {
	previousRounds, pending := c.changeRounds, c.config.Host.ListChanges()
	if c.now > c.challengesExpireAt {
		previousRounds = nil
	}
	c.challengesExpireAt = c.now + c.GetStallDuration()
	if c.changeRounds = nil; len(pending) != 0 {
		c.changeRounds = make(map[*membership.Change]chain.Round, len(pending))
	}
	for _, change := range pending {
		firstRound, found := previousRounds[change]
		if !found {
			firstRound = round
		}
		c.changeRounds[change] = firstRound
	}
}

// findOwnUnit returns the last own unit that is at least age rounds before round, or else the last one of its first round. The node has signed a unit.
func (c *Core) findOwnUnit(round, age chain.Round) *dag.Unit {
	units := c.graph.GetChain(c.config.Self)
	for _, unit := range slices.Backward(units[1:]) {
		if unit.Body.Round+age <= round || unit.Body.Round == units[0].Body.Round {
			return unit
		}
	}
	return units[0]
}

// addChanges gives an own block the pending changes whose new set has a live quorum (journal/decisions/live-quorum-of-a-change.md).
//
// The round of a unit does not show when its creator last ran, since rounds do not advance in a stall. Citations do: the challenge
// is an own unit that the node signed after it had received the changes, so a validator that cites it has run since.
// A stall expires all earlier challenges, which bounds their age by the monotonic clock.
func (c *Core) addChanges(panorama *dag.Panorama, block *chain.Block) {
	if len(c.changeRounds) == 0 || c.now > c.challengesExpireAt {
		return
	}
	// The older challenge is for validators that lag.
	for _, age := range []chain.Round{activeRounds, dag.ActiveRounds} {
		challenge := c.findOwnUnit(block.Round, age)
		changes := slices.DeleteFunc(slices.Clone(c.config.Host.ListChanges()), func(change *membership.Change) bool {
			firstRound, found := c.changeRounds[change]
			return !found || firstRound > challenge.Body.Round
		})
		c.graph.AddChanges(panorama, block, changes, func(validator chain.ValidatorIndex) bool {
			return c.graph.GetCited(panorama, validator).HasCited(challenge) && c.isSigningSteadily(validator, panorama, block.Round)
		})
		if len(block.Changes) != 0 {
			return
		}
	}
}

// isSigningSteadily reports whether new units of validator have arrived in the activeRounds before the own proposal of round with panorama,
// and in as many rounds twice as long ago. So a validator that has just returned never counts together with one that had failed before.
func (c *Core) isSigningSteadily(validator chain.ValidatorIndex, panorama *dag.Panorama, round chain.Round) bool {
	recent := c.findOwnUnit(round, activeRounds)
	if recent.Body.Round+2*activeRounds <= round {
		// The node has been absent, so it cannot tell when the units arrived.
		return false
	}
	hasNewUnit := func(earlier, later *dag.Panorama) bool {
		return validator == c.config.Self || later.GetEntries()[validator] > earlier.GetEntries()[validator]
	}
	return hasNewUnit(recent.Panorama, panorama) &&
		(round < dag.ActiveRounds || hasNewUnit(c.findOwnUnit(round, 3*activeRounds).Panorama, c.findOwnUnit(round, 2*activeRounds).Panorama))
}

// awaitsChanges reports whether a pending change has not passed the first round in which this node can propose it.
// One that has passed it may never apply, so it does not hasten later rounds.
func (c *Core) awaitsChanges() bool {
	return slices.ContainsFunc(c.config.Host.ListChanges(), func(change *membership.Change) bool {
		firstRound, found := c.changeRounds[change]
		return c.round <= leases.MinEraRounds || (found && c.round <= firstRound+activeRounds)
	})
}

package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// recordPendingChanges updates changeRounds after the node has signed a unit of round.
func (c *Core) recordPendingChanges(round chain.Round) {
	previousRounds, pending := c.changeRounds, c.config.Host.ListChanges()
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

// findChallenge returns the last own unit that is at least activeRounds before round, or nil.
// The age is lower if the era could otherwise end before a unit of round 1 has reached it.
func (c *Core) findChallenge(round chain.Round) *dag.Unit {
	minAge := min(activeRounds, c.config.Network.Parameters.EraRounds-1)
	for _, unit := range slices.Backward(c.graph.GetChain(c.config.Self)) {
		if unit.Body.Round+minAge <= round {
			return unit
		}
	}
	return nil
}

// addChanges gives an own block the pending changes whose new set has a live quorum.
//
// The round of a unit does not show when its creator last ran, since rounds do not advance in a stall. Citations do:
// the challenge is an own unit that the node signed after it had received the changes, so a validator that cites it has run
// since. The challenge must also cite a recent unit of that validator, or one that has returned would count together
// with one that had failed before the return (journal/decisions/live-quorum-of-a-change.md).
func (c *Core) addChanges(panorama *dag.Panorama, block *chain.Block) {
	challenge := c.findChallenge(block.Round)
	if challenge == nil {
		return
	}
	var changes []*membership.Change
	for _, change := range c.config.Host.ListChanges() {
		if firstRound, found := c.changeRounds[change]; found && firstRound <= challenge.Body.Round {
			changes = append(changes, change)
		}
	}
	c.graph.AddChanges(panorama, block, changes, func(validator chain.ValidatorIndex) bool {
		before, after := c.graph.GetCited(challenge.Panorama, validator), c.graph.GetCited(panorama, validator)
		wasActive := challenge.Body.Round < activeRounds || (before != nil && before.Body.Round+activeRounds >= challenge.Body.Round)
		return validator == c.config.Self || (wasActive && after != nil && after.HasCited(challenge))
	})
}

// awaitsChanges reports whether a pending change has not passed the first round in which this node can propose it.
// One that has passed it may never apply, so it does not hasten later rounds.
func (c *Core) awaitsChanges() bool {
	return slices.ContainsFunc(c.config.Host.ListChanges(), func(change *membership.Change) bool {
		firstRound, found := c.changeRounds[change]
		return c.round <= leases.MinEraRounds || (found && c.round <= firstRound+activeRounds)
	})
}

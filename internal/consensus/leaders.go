package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

func (c *Core) isActingLeader() bool {
	rank := slices.Index(c.leaders, c.config.Self)
	return rank >= 0 && rank <= c.escalation
}

// isActive reports whether validator has a recent unit in the base panorama.
// Most validators share that panorama, so they skip the same leaders.
func (c *Core) isActive(validator chain.ValidatorIndex, round chain.Round) bool {
	var unit *dag.Unit
	switch {
	case c.graph.IsFaulty(validator):
		return false
	case c.base != nil && c.base.Creator == validator:
		unit = c.base
	case c.base != nil:
		unit = c.graph.GetCited(c.base.Panorama, validator)
	}
	if unit != nil {
		return unit.Body.Round+activeRounds >= round
	}
	return (c.base == nil || round <= 2) && (c.config.WasInactive == nil || !c.config.WasInactive[validator])
}

func (c *Core) sumActiveWeight(round chain.Round) (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		if c.isActive(chain.ValidatorIndex(index), round) {
			weight += validatorWeight
		}
	}
	return weight
}

func (c *Core) listActiveLeaders(round chain.Round) []chain.ValidatorIndex {
	ranked := c.schedule.GetLeaders(round)
	active := slices.DeleteFunc(slices.Clone(ranked), func(leader chain.ValidatorIndex) bool { return !c.isActive(leader, round) })
	if len(active) == 0 {
		return ranked
	}
	return active
}

// isEligible reports whether proposer ranks at or above leaders[escalation] in round.
func (c *Core) isEligible(proposer chain.ValidatorIndex, round chain.Round, leaders []chain.ValidatorIndex, escalation int) bool {
	ranked := c.schedule.GetLeaders(round)
	rank := slices.Index(ranked, proposer)
	return rank >= 0 && !c.graph.IsFaulty(proposer) && (escalation >= len(leaders) || rank <= slices.Index(ranked, leaders[escalation]))
}

// findProposal returns the first accepted proposal of round that is eligible, or nil.
func (c *Core) findProposal(round chain.Round, leaders []chain.ValidatorIndex, escalation int) *dag.Unit {
	for _, proposal := range c.proposals[round] {
		if c.isEligible(proposal.Creator, round, leaders, escalation) {
			return proposal
		}
	}
	// More than a third includes an honest validator that has timed out, so this one need not wait for its own timeouts.
	for _, proposal := range c.proposals[round] {
		if !c.graph.IsFaulty(proposal.Creator) && c.validators.ExceedsOneThird(c.sumCitingWeight(proposal)) {
			return proposal
		}
	}
	return nil
}

// sumCitingWeight returns the weight of the validators, equivocators aside, whose latest unit is or cites unit.
func (c *Core) sumCitingWeight(unit *dag.Unit) (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		latest := c.graph.GetLatest(validator)
		if latest != nil && !c.graph.IsFaulty(validator) && (latest == unit || latest.Panorama.GetEntries()[unit.Creator] >= unit.GetEntry()) {
			weight += validatorWeight
		}
	}
	return weight
}

// ExpectsBroadcast reports whether a broadcast of leader for round is worth relaying and decoding.
func (c *Core) ExpectsBroadcast(round chain.Round, leader chain.ValidatorIndex) bool {
	switch {
	case round+pendingRounds < c.round:
		return false
	case round == c.round:
		return c.isEligible(leader, round, c.leaders, c.escalation+1)
	case round > c.round+maxLiveLead:
		return c.isEligible(leader, round, c.schedule.GetLeaders(round), 1)
	}
	return c.isEligible(leader, round, c.listActiveLeaders(round), 1)
}

// FindLeader returns the validator whose proposal the node waits for.
func (c *Core) FindLeader() (leader chain.ValidatorIndex, found bool) {
	if c.escalation >= len(c.leaders) {
		return 0, false
	}
	return c.leaders[c.escalation], true
}

// FindFirstLeader returns the leader that the node would await first in round.
func (c *Core) FindFirstLeader(round chain.Round) (leader chain.ValidatorIndex, found bool) {
	leaders := c.listActiveLeaders(round)
	if len(leaders) == 0 {
		return 0, false
	}
	return leaders[0], true
}

package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
)

const (
	// activeRounds is the age of a validator's latest unit, in rounds, up to which it counts as active.
	activeRounds = 4
	// timelyRounds is the number of rounds in one of whose bundles a validator must be on time to lead.
	// Only that many hostile leaders in succession can keep an honest one from its turn.
	timelyRounds = 4
	// maxLateSkipCount limits the leaders of a round that are skipped for lateness. Without it, such a
	// succession could omit every honest candidate, and so lead for the rest of the era.
	maxLateSkipCount = 3
	// absentRounds is the age of a validator's latest unit from which it is skipped beyond that limit.
	absentRounds = 32
	// rankingLag is the age of the latest of those bundles. Validators that confirm
	// different proposals therefore disagree at most on whether the first leader is stalled.
	rankingLag = 2
	// retainedProposalRounds is the age up to which proposals are needed for that order.
	retainedProposalRounds = rankingLag + timelyRounds
)

// rankLeaders returns the schedule's leaders of round, with those that are not expected to lead
// moved to the end. Validators that follow one base get one order.
func (c *Core) rankLeaders(round chain.Round) []chain.ValidatorIndex {
	if round == 1 && c.config.Handover != nil {
		return c.config.Handover.leaders
	}
	scheduled, bundles := c.schedule.GetLeaders(round), c.listRecentBundles(max(round, rankingLag)-rankingLag)
	preferred := make([]chain.ValidatorIndex, 0, len(scheduled))
	var skipped []chain.ValidatorIndex
	lateCount := 0
	for _, leader := range scheduled {
		switch {
		case c.graph.IsFaulty(leader):
		case c.scoreboard.IsDemoted(leader, round):
			skipped = append(skipped, leader)
		case c.isTimely(leader, bundles):
			preferred = append(preferred, leader)
		case c.isAbsent(leader, bundles) || isAwaitingLease(leader, bundles):
			skipped = append(skipped, leader)
		case lateCount == maxLateSkipCount && len(preferred) == 0:
			preferred = append(preferred, leader)
		default:
			skipped = append(skipped, leader)
			lateCount++
		}
	}
	// Only one leader is skipped for the last bundle, so a hostile proposer that omits units chooses among two successors at most.
	if len(preferred) >= 2 && lateCount < maxLateSkipCount && c.seemsStalled(preferred[0], round) && !c.seemsStalled(preferred[1], round) {
		return slices.Concat(preferred[1:], preferred[:1], skipped)
	}
	return append(preferred, skipped...)
}

// seemsStalled reports whether leader is not on time in the bundle of the round before round. Stalls of a machine last
// longer than a round, so it would probably be late again (journal/decisions/stalled-leaders.md).
func (c *Core) seemsStalled(leader chain.ValidatorIndex, round chain.Round) bool {
	switch {
	case round == 2 && c.skipsRoundZero():
		// The proposal of round 1 has no bundle.
		return c.config.Handover.wasUnsteady(leader)
	case c.base == nil || c.base.Body.GetSlot() != chain.NewSlot(round-1, chain.PhaseProposal) || c.isOpeningProposal(c.base):
		return false
	}
	return leader != c.base.Creator && !c.isOnTime(leader, c.base)
}

// listCandidates returns those of a later round's leaders of which one becomes the first, once the bundle before it is known.
func listCandidates(leaders []chain.ValidatorIndex) []chain.ValidatorIndex {
	return leaders[:min(len(leaders), 2)]
}

// countMissedBundles returns the number of bundles in which validator is not on time.
func (c *Core) countMissedBundles(validator chain.ValidatorIndex, bundles []*dag.Unit) (count int) {
	for _, top := range bundles {
		if !c.isOnTime(validator, top) {
			count++
		}
	}
	return count
}

// listRecentBundles returns the proposals in the base's downset from its last timelyRounds up to lastRound.
func (c *Core) listRecentBundles(lastRound chain.Round) (bundles []*dag.Unit) {
	if c.base == nil {
		return nil
	}
	lastRound = min(lastRound, c.base.Body.Round)
	for age := range min(timelyRounds, lastRound) {
		for _, proposal := range c.proposals[lastRound-age] {
			if !c.graph.IsFaulty(proposal.Creator) && !c.isOpeningProposal(proposal) && (proposal == c.base || c.base.HasCited(proposal)) {
				bundles = append(bundles, proposal)
			}
		}
	}
	return bundles
}

// isOnTime reports whether the bundle that ends in top has a unit of validator from the collected round.
func (c *Core) isOnTime(validator chain.ValidatorIndex, top *dag.Unit) bool {
	collectedRound := top.Body.Round
	if top.Body.Phase == chain.PhaseProposal {
		collectedRound--
	}
	cited := c.graph.GetCited(top.Panorama, validator)
	return cited != nil && cited.Body.Round >= collectedRound
}

// isTimely reports whether validator is on time in any of bundles. Without bundles, the last era decides.
func (c *Core) isTimely(validator chain.ValidatorIndex, bundles []*dag.Unit) bool {
	if len(bundles) == 0 {
		return c.config.Handover.wasTimely(validator)
	}
	return slices.ContainsFunc(bundles, func(top *dag.Unit) bool { return c.isOnTime(validator, top) })
}

// isAbsent reports whether no bundle cites a unit of validator from its last absentRounds.
func (c *Core) isAbsent(validator chain.ValidatorIndex, bundles []*dag.Unit) bool {
	return !slices.ContainsFunc(bundles, func(top *dag.Unit) bool {
		if cited := c.graph.GetCited(top.Panorama, validator); cited != nil {
			return cited.Body.Round+absentRounds >= top.Body.Round
		}
		return top.Body.Round < absentRounds && c.isTimely(validator, nil)
	})
}

// isAwaitingLease reports whether the chain of any of bundles has a lease request of validator.
func isAwaitingLease(validator chain.ValidatorIndex, bundles []*dag.Unit) bool {
	return slices.ContainsFunc(bundles, func(top *dag.Unit) bool { return top.Vote.Leases.FindRequest(validator) != nil })
}

// isActive reports whether validator has a recent unit in the base panorama.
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
	return (c.base == nil || round <= 2) && c.isTimely(validator, nil)
}

// IsRelayCandidate reports whether validator is on time in the bundle that this node has just made,
// so that it probably runs and has a fast link. For a bundle without a quorum, any active one is.
func (c *Core) IsRelayCandidate(validator chain.ValidatorIndex) bool {
	if c.base == nil || c.base.Creator != c.config.Self || c.isOpeningProposal(c.base) {
		return c.isActive(validator, c.round)
	}
	return c.isOnTime(validator, c.base)
}

// listCollectors returns the leaders that get the own units in the current attempt.
func (c *Core) listCollectors() []chain.ValidatorIndex {
	return c.leaders[:pacemaker.CountCollectors(len(c.leaders), c.pacemaker.GetAttempt())]
}

// listNewCollectors returns the collectors that the current attempt has added.
func (c *Core) listNewCollectors() []chain.ValidatorIndex {
	if !c.hasTimedOut() {
		return c.listCollectors()
	}
	return c.listCollectors()[pacemaker.CountCollectors(len(c.leaders), c.pacemaker.GetAttempt()-1):]
}

// listEligibleProposals returns the proposals of round that the node may confirm: those of
// collectors, and those that over a third of the weight, and so an honest validator, has cited.
func (c *Core) listEligibleProposals(round chain.Round, collectors []chain.ValidatorIndex) (eligible []*dag.Unit) {
	for _, proposal := range c.proposals[round] {
		if c.graph.IsFaulty(proposal.Creator) || c.isUnconfirmable(proposal) || c.isAheadOfClock(proposal) || c.hasExpiredChange(proposal) {
			continue
		}
		if (slices.Contains(collectors, proposal.Creator) && !c.exceedsComplaintLimit(proposal)) ||
			c.validators.ExceedsOneThird(c.sumCitingWeight(proposal)) {
			eligible = append(eligible, proposal)
		}
	}
	return eligible
}

// isUnconfirmable depends only on proposal, so all honest validators agree.
// A proposal that could have a block but has none would only waste the round.
func (c *Core) isUnconfirmable(proposal *dag.Unit) bool {
	return (!proposal.Body.HasBlock && !proposal.Vote.IsLastOfEra()) || c.exceedsPayloadLimit(proposal)
}

// hasUnconfirmableProposal reports whether leader has spent its turn of this round, since a second proposal would be an equivocation.
func (c *Core) hasUnconfirmableProposal(leader chain.ValidatorIndex) bool {
	return slices.ContainsFunc(c.proposals[c.round], func(proposal *dag.Unit) bool {
		return proposal.Creator == leader && (c.isUnconfirmable(proposal) || c.exceedsComplaintLimit(proposal))
	})
}

// hasNextProposal reports whether the next round already has an eligible proposal.
func (c *Core) hasNextProposal() bool {
	if len(c.proposals[c.round+1]) == 0 {
		return false
	}
	leaders := c.rankLeaders(c.round + 1)
	return len(c.listEligibleProposals(c.round+1, leaders[:min(1, len(leaders))])) != 0
}

// sumCitingWeight returns the weight of the validators, equivocators aside, whose latest unit is or cites unit.
func (c *Core) sumCitingWeight(unit *dag.Unit) (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		latest := c.graph.GetLatest(validator)
		if latest != nil && !c.graph.IsFaulty(validator) && (latest == unit || latest.HasCited(unit)) {
			weight += validatorWeight
		}
	}
	return weight
}

// ExpectsBroadcast reports whether a broadcast of leader for round is worth relaying and decoding.
// Other validators may be one attempt ahead, and a node that lags may have an outdated order.
func (c *Core) ExpectsBroadcast(round chain.Round, leader chain.ValidatorIndex) bool {
	leaders, attempt := c.leaders, c.pacemaker.GetAttempt()+1
	switch {
	case round+pendingRounds < c.round:
		return false
	case c.base != nil && round == c.base.Body.Round && leader == c.base.Creator:
		return true
	case round != c.round:
		leaders, attempt = c.rankLeaders(round), 1
	}
	return slices.Contains(leaders[:pacemaker.CountCollectors(len(leaders), attempt)], leader)
}

// FindLeader returns the validator whose proposal the node waits for first in the current attempt.
func (c *Core) FindLeader() (leader chain.ValidatorIndex, found bool) {
	if c.nextEra != nil && c.certifiedHeight == c.lastCommit.Height && c.executed.IsLastOfEra() {
		return c.FindNextEraLeader()
	}
	return getFirst(c.listNewCollectors())
}

// FindFirstLeader returns the leader that the node would await first in round.
func (c *Core) FindFirstLeader(round chain.Round) (leader chain.ValidatorIndex, found bool) {
	return getFirst(c.rankLeaders(round))
}

func getFirst(validators []chain.ValidatorIndex) (first chain.ValidatorIndex, found bool) {
	if len(validators) == 0 {
		return 0, false
	}
	return validators[0], true
}

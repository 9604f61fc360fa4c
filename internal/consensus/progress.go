package consensus

import (
	"cmp"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
)

// expectation is what the recent bundles say about a validator's next unit. Each value implies the lower ones.
type expectation uint8

const (
	expectationNone expectation = iota
	// expectationActive is for a validator with a recent unit, however late.
	expectationActive
	// expectationTimely is for one that was on time in a recent bundle.
	expectationTimely
	// expectationInBase is for one that was on time in the bundle of the base.
	expectationInBase
)

// measureProgress returns the pacemaker's view. For a follower in a timely round it takes constant time.
func (c *Core) measureProgress() pacemaker.Progress {
	var progress pacemaker.Progress
	if own := c.graph.GetLatest(c.config.Self); own != nil && own.PreviousUnit != nil {
		progress.HasUncertifiedSummit = own.PreviousUnit.Finalized.Height > c.certifiedHeight
	}
	progress.IsQuorumAligned = c.pacemaker.IsCertificateOverdue(&progress) && c.isQuorumAligned()
	leader, found := c.FindLeader()
	if found && leader != c.config.Self {
		progress.HasLeaderFailed = c.isKnownEquivocator(leader) || c.hasUnconfirmableProposal(leader) ||
			(!c.config.Host.IsConnected(leader) && !c.hasSparseLinks())
	}
	if c.round == 0 || (!c.isCollecting() && !c.hasTimedOut()) {
		return progress
	}
	progress.Units = c.tallyUnits(chain.PhaseProposal)
	progress.IsRepairRound, progress.AwaitsOffers = c.isRepairRound(), c.awaitsOffers()
	if c.pacemaker.HasWitnessStep() {
		progress.Witnesses = c.tallyUnits(chain.PhaseWitness)
	}
	progress.NeedsWitnessStep = c.allowsWitnessStep() && c.quorums.NeedsWitnessStep(progress.Units.Arrived)
	// A leader holds a new certificate before the others do, and clients wait for it.
	progress.IsIdle = c.hasNothingToOrder() && c.round > c.publishRound && c.round >= c.recoveryEndRound
	progress.HasRoundEnded = c.highestRound >= c.round &&
		c.validators.ExceedsOneThird(c.sumWeightFrom(c.round, chain.PhaseProposal))
	return progress
}

// hasUnitFrom reports whether validator is no equivocator and has a unit at or after slot.
func (c *Core) hasUnitFrom(validator chain.ValidatorIndex, slot chain.Slot) bool {
	latest := c.graph.GetLatest(validator)
	return latest != nil && latest.Body.GetSlot() >= slot && !c.graph.IsFaulty(validator)
}

// sumWeightFrom returns the weight of the validators for which hasUnitFrom holds.
func (c *Core) sumWeightFrom(round chain.Round, phase chain.Phase) (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		if c.hasUnitFrom(chain.ValidatorIndex(index), chain.NewSlot(round, phase)) {
			weight += validatorWeight
		}
	}
	return weight
}

// tallyUnits counts the units from phase of the previous round on.
func (c *Core) tallyUnits(phase chain.Phase) (tally pacemaker.Tally) {
	c.updateExpectations()
	slot := chain.NewSlot(c.round-1, phase)
	var headWeight chain.Weight
	for index, weight := range c.validators.Weights {
		validator, expected := chain.ValidatorIndex(index), c.expectations[index]
		if c.isKnownEquivocator(validator) {
			continue
		}
		hasArrived := c.hasUnitFrom(validator, slot)
		addWeight := func(sum *chain.Weight, isIncluded bool) {
			if isIncluded {
				*sum += weight
			}
		}
		addWeight(&tally.Arrived, hasArrived)
		addWeight(&tally.Expected, hasArrived || expected >= expectationTimely)
		addWeight(&tally.Active, hasArrived || expected >= expectationActive)
		addWeight(&tally.Previous, expected == expectationInBase)
		addWeight(&tally.Repeated, hasArrived && expected == expectationInBase)
		addWeight(&headWeight, hasArrived && (c.head == nil || c.graph.GetLatest(validator).Vote.Supports(c.head)))
	}
	tally.OrphansHead = 2*headWeight <= c.validators.TotalWeight-c.graph.GetFaultyWeight()
	return tally
}

func (c *Core) updateExpectations() {
	if len(c.expectations) != 0 {
		return
	}
	bundles := c.listRecentBundles(c.round - 1)
	for index := range c.validators.Len() {
		validator, expected := chain.ValidatorIndex(index), expectationNone
		switch {
		case c.base != nil && c.isOnTime(validator, c.base):
			expected = expectationInBase
		case c.isTimely(validator, bundles):
			expected = expectationTimely
		case c.isActive(validator, c.round):
			expected = expectationActive
		}
		c.expectations = append(c.expectations, expected)
	}
}

// isQuorumAligned computes pacemaker.Progress.IsQuorumAligned.
func (c *Core) isQuorumAligned() bool {
	own := c.graph.GetLatest(c.config.Self)
	if own == nil || !c.canSign() {
		// Such a node adds no unit to the DAG, and must not hold up its first one.
		return true
	}
	successor := own.Vote.GetAncestor(own.Finalized.Height + 1)
	var weight chain.Weight
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		if !c.hasUnitFrom(validator, chain.NewSlot(c.round-1, chain.PhaseProposal)) {
			continue
		}
		unit := c.graph.GetLatest(validator)
		isAhead := unit.Finalized.Height > own.Finalized.Height
		isEqual := unit.Finalized == own.Finalized && unit.Body.CommitHash == own.Body.CommitHash
		if (isAhead || isEqual) && unit.Vote.Supports(successor) {
			weight += validatorWeight
		}
	}
	return c.validators.IsQuorum(weight)
}

// hasNothingToOrder reports whether no entry is pending, every block with content is certified, and nobody waits for the era's end.
func (c *Core) hasNothingToOrder() bool {
	return c.contentHeight <= c.certifiedHeight && !c.config.Host.HasPending() && !c.isEraEndAwaited()
}

// isEraEndAwaited reports whether the next era brings a lease, or the rules under which transfers are ordered.
func (c *Core) isEraEndAwaited() bool {
	tally := cmp.Or(c.head, c.graph.Genesis).Leases
	return c.awaitsChanges() || c.config.Start.Rules < chain.RulesVersion2 || !tally.IsEmpty() || len(tally.SelectRequests(c.config.Host.ListLeaseRequests())) != 0
}

// countAbsentIfSoleQuorum computes pacemaker.RoundStart.AbsentCount.
func (c *Core) countAbsentIfSoleQuorum() (count int) {
	if !c.validators.IsQuorum(c.validators.Weights[c.config.Self]) {
		return 0
	}
	for index := range c.validators.Len() {
		if validator := chain.ValidatorIndex(index); !c.isActive(validator, c.round) && !c.graph.IsFaulty(validator) {
			count++
		}
	}
	return count
}

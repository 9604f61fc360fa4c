package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// maxExecutionLag is the number of certified blocks that a node may lack and still count as caught up.
const maxExecutionLag = 8

// GetDAG returns the era's DAG. The caller must not modify it.
func (c *Core) GetDAG() *dag.DAG { return c.graph }

// GetRound returns the current round.
func (c *Core) GetRound() chain.Round { return c.round }

// GetHighestRound returns the highest round of an accepted unit. A core that is not synchronized stays below it.
func (c *Core) GetHighestRound() chain.Round { return c.highestRound }

// GetHaltReason returns why the validator stopped signing for good, or "".
func (c *Core) GetHaltReason() string { return c.haltReason }

// IsBehind reports whether the node is still fetching the era's units or executing its final blocks.
func (c *Core) IsBehind() bool {
	return !c.isSynchronized || c.executed == nil || c.executed.Height+maxExecutionLag < c.certifiedHeight
}

// GetStallTime returns the time at which the node entered the current round, if that round is stalled.
func (c *Core) GetStallTime() (since time.Duration, isStalled bool) {
	return c.pacemaker.GetEntryTime(), c.isStalled()
}

// IsCertificationStalled reports whether rounds go on without a quorum that would certify a block. A node that cannot
// sign detects no overdue certificate and completes none, so it leaves the verdict to the others.
func (c *Core) IsCertificationStalled() bool {
	return !c.canSign() || c.pacemaker.IsCertificationStalled()
}

// ListEvidence returns the recorded and the unrecorded evidence.
func (c *Core) ListEvidence() []*chain.Evidence {
	var records []*chain.Evidence
	for _, validator := range c.forks.ListEquivocators() {
		records = append(records, c.forks.GetEquivocator(validator).Evidence)
	}
	for _, validator := range c.unrecordedEquivocators {
		records = append(records, c.unrecorded[validator].evidence)
	}
	return records
}

// GetStatus returns a summary.
func (c *Core) GetStatus() Status {
	return Status{
		Round: c.round, Attempt: c.pacemaker.GetAttempt(), Step: c.pacemaker.GetStep(), Timeout: c.pacemaker.GetTimeout(),
		RoundEstimate: c.config.Estimator.GetEstimate(),
		ActiveWeight:  c.sumWeightFrom(max(c.round, activeRounds)-activeRounds, chain.PhaseProposal),
		FaultyWeight:  c.graph.GetFaultyWeight(), StoredUnits: len(c.graph.GetUnits()), HighestSeenRound: c.highestRound,
	}
}

// GetValidatorView returns what the node knows of validator.
func (c *Core) GetValidatorView(validator chain.ValidatorIndex) ValidatorView {
	standing, forkCount := c.config.Start.Standings[validator], len(c.graph.GetForks(validator))
	view := ValidatorView{
		IsActive: c.isActive(validator, c.round), IsBanned: standing.Banned, IsEquivocator: c.isKnownEquivocator(validator),
		IsSuspended: standing.Suspension > 0 || c.scoreboard.IsDemoted(validator, c.round),
		StoredUnits: len(c.graph.GetChain(validator)) + forkCount, StoredForks: c.graph.CountForks(validator), PendingBytes: c.pending.GetBytes(validator),
	}
	if latest := c.graph.GetLatest(validator); latest != nil {
		view.HasUnit, view.LastRound = true, latest.Body.Round
	}
	return view
}

// GetRecentUnits returns the units of the last roundCount rounds, by creator.
func (c *Core) GetRecentUnits(roundCount int) []UnitView {
	var views []UnitView
	for index := range c.validators.Len() {
		validator := chain.ValidatorIndex(index)
		for _, units := range [][]*dag.Unit{c.graph.GetChain(validator), c.graph.GetForks(validator)} {
			for _, unit := range slices.Backward(units[max(0, len(units)-2*roundCount):]) {
				if int(unit.Body.Round)+roundCount > int(c.highestRound) {
					views = append(views, UnitView{
						Creator: validator, Sequence: unit.Sequence, Round: unit.Body.Round, Phase: unit.Body.Phase, HasBlock: unit.Body.HasBlock,
						IsFork: unit.IsFork, VoteHeight: unit.Vote.Height, FinalizedHeight: unit.Finalized.Height,
						Citations: c.graph.GetExactPanorama(unit).GetEntries(),
					})
				}
			}
		}
	}
	return views
}

// IsLeading reports whether the validators wait for this node's proposal, or will after the proposal of the current round.
func (c *Core) IsLeading() bool {
	return c.isCollecting() || c.leadsNextRound || c.LeadsNextEra()
}

// Urgency says how soon the other validators depend on this node.
type Urgency uint8

const (
	// UrgencyNone is that of a follower.
	UrgencyNone Urgency = iota
	// UrgencyUpcoming may lead within two rounds. With one processor, the step that enters
	// a round includes its sync, so a priority that began with UrgencyLeading would come a step too late.
	UrgencyUpcoming
	// UrgencyLeading applies while IsLeading holds.
	UrgencyLeading
)

// GetUrgency returns the node's urgency.
func (c *Core) GetUrgency() Urgency {
	switch {
	case c.IsLeading():
		return UrgencyLeading
	case c.leadsSoon || (c.nextEra != nil && c.nextEra.leadsSoon):
		return UrgencyUpcoming
	}
	return UrgencyNone
}

package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// MaxClockLead is the most by which a block's time may exceed the clock of a validator that confirms it.
	MaxClockLead = time.Second
	// maxUncertifiedTimedRounds is the number of rounds without a certificate after which leaders stop
	// advancing the time, since the clocks may be the cause.
	maxUncertifiedTimedRounds = 4
)

// chooseBlockTime returns the time of an own block on parent. Every validator accepts the parent's time,
// so a backup leader repeats it.
func (c *Core) chooseBlockTime(parent *dag.Block) chain.Timestamp {
	isFirstLeader := slices.Index(c.leaders, c.config.Self) == 0
	if c.config.Start.Rules < chain.RulesVersion2 || !isFirstLeader || c.round > c.certifiedRound+maxUncertifiedTimedRounds {
		return parent.Time
	}
	return max(parent.Time, c.config.Host.GetWallTime())
}

// isAheadOfClock reports whether proposal votes for a new block whose time no honest validator is known to accept.
// Citations prove nothing here, because witnesses and proposals cite every valid unit.
func (c *Core) isAheadOfClock(proposal *dag.Unit) bool {
	block := proposal.Vote
	return votesForNewBlock(proposal) && block.Time > block.Parent.Time &&
		block.Time > c.config.Host.GetWallTime().Add(MaxClockLead) &&
		!c.validators.ExceedsOneThird(c.sumSupportingWeight(block))
}

// sumSupportingWeight returns the weight of the validators, equivocators aside, whose latest unit votes for block or a descendant.
func (c *Core) sumSupportingWeight(block *dag.Block) (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		if latest := c.graph.GetLatest(validator); latest != nil && !c.graph.IsFaulty(validator) && latest.Vote.Supports(block) {
			weight += validatorWeight
		}
	}
	return weight
}

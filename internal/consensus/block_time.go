package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// MaxClockLead is the most by which a block's time may exceed the clock of a validator that confirms it.
	MaxClockLead = time.Second
	// MaxVotedClockLead applies instead once over a third of the weight has voted for the block, so that clocks which are
	// a few seconds slow cost no rounds. It is far below the lifetime of a transfer.
	MaxVotedClockLead = 5 * time.Second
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

// isAheadOfClock reports whether proposal votes for a new block whose time is further ahead than its votes justify. The time
// never moves back, so a large lead also needs a majority of the active weight. One of the total would let absent validators and a few slow clocks stop the time.
// Citations prove nothing here, because witnesses and proposals cite every valid unit.
func (c *Core) isAheadOfClock(proposal *dag.Unit) bool {
	block := proposal.Vote
	if !votesForNewBlock(proposal) || block.Time <= block.Parent.Time {
		return false
	}
	switch now := c.config.Host.GetWallTime(); {
	case block.Time <= now.Add(MaxClockLead):
		return false
	case block.Time <= now.Add(MaxVotedClockLead):
		return !c.validators.ExceedsOneThird(c.sumSupportingWeight(block))
	}
	weight := c.sumSupportingWeight(block)
	return !c.validators.ExceedsOneThird(weight) || 2*weight <= c.sumActiveWeight()
}

// sumActiveWeight returns the weight of the validators for which isActive holds in the current round.
func (c *Core) sumActiveWeight() (weight chain.Weight) {
	for index, validatorWeight := range c.validators.Weights {
		if c.isActive(chain.ValidatorIndex(index), c.round) {
			weight += validatorWeight
		}
	}
	return weight
}

// hasExpiredChange reports whether proposal votes for a new block with a change that has expired by the local clock, and that no
// honest validator is known to accept. The block's time cannot show that, since it may be the parent's from before a stall.
func (c *Core) hasExpiredChange(proposal *dag.Unit) bool {
	block := proposal.Vote
	return block.NextEpoch != nil && votesForNewBlock(proposal) &&
		slices.ContainsFunc(block.NextEpoch.Changes, func(change *membership.Change) bool {
			return change.CheckExpiry(c.config.Host.GetWallTime().Add(-MaxClockLead)) != nil
		}) && !c.validators.ExceedsOneThird(c.sumSupportingWeight(block))
}

// findVoteHolder returns the next leader, which collects the votes for this round's proposal, if the node's own clock
// keeps it from confirming. The node then polls that leader. If a quorum needed it to wait for a timeout instead, each
// round would lengthen the next timeout. A hostile leader cannot cause the polls, since the parent must be ahead too.
func (c *Core) findVoteHolder() (holder chain.ValidatorIndex, found bool) {
	if !slices.ContainsFunc(c.proposals[c.round], func(proposal *dag.Unit) bool {
		return c.isAheadOfClock(proposal) && proposal.Vote.Parent.Time > c.config.Host.GetWallTime().Add(MaxClockLead)
	}) {
		return 0, false
	}
	holder, found = c.FindFirstLeader(c.round + 1)
	return holder, found && holder != c.config.Self
}

func (c *Core) beginVotePolls() {
	if _, awaitsVotes := c.findVoteHolder(); awaitsVotes {
		c.beginPolls()
	}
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

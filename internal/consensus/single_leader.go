package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// isBackupRelay reports whether validator may only broadcast a bundle in round.
//
// With Timing.SingleLeader, the first rank of the schedule is the round's only leader, and the later
// ranks are its backup relays. A relay acts after a timeout, or at once if the leader is faulty or absent.
// Its bundle ends in a proposal without a block, so the confirmations that follow it share one panorama.
func (c *Core) isBackupRelay(validator chain.ValidatorIndex, round chain.Round) bool {
	if !c.config.Timing.SingleLeader {
		return false
	}
	ranked := c.schedule.GetLeaders(round)
	return len(ranked) != 0 && ranked[0] != validator
}

func (c *Core) isBlockOfBackupRelay(proposal *dag.Unit) bool {
	return proposal.Body.HasBlock && c.isBackupRelay(proposal.Creator, proposal.Body.Round)
}

package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// awaitsResumedValidators reports whether an early era end with the own block on parent could leave validators without
// a lease that sign now. They would have to query all peers to find a stall again (journal/decisions/start-up.md).
//
// A proposer with a request of its own has resumed its lease, and assumes that the other active validators have too.
// It waits for their requests, but only for maxVerdictWaitBlocks once those of a quorum are ordered.
func (c *Core) awaitsResumedValidators(parent *dag.Block, block *chain.Block) bool {
	tally := parent.Leases.AddRequests(block.LeaseRequests)
	earlier := parent.GetAncestor(max(parent.Height, maxVerdictWaitBlocks) - maxVerdictWaitBlocks)
	if tally.FindRequest(c.config.Self) == nil || earlier.Leases.HasQuorum() {
		return false
	}
	for validator := range chain.ValidatorIndex(c.validators.Len()) {
		if tally.FindRequest(validator) == nil && c.isActive(validator, c.round) {
			return true
		}
	}
	return false
}

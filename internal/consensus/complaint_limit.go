package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// maxBlocklessRoundComplaints limits the complaints of one block about a round without a block in its chain.
const maxBlocklessRoundComplaints = 2

// limitComplaints returns those of complaints that a block of round on parent may carry. A leader that ranks
// behind the proposer of a round's block had no turn. Two blocks decide a verdict at the end of an
// era, so they could otherwise suspend every backup leader of a round.
func (c *Core) limitComplaints(parent *dag.Block, round chain.Round, complaints []chain.Complaint) (allowed []chain.Complaint) {
	var blocklessCounts [chain.MaxComplaintAge + 1]int
	for _, complaint := range complaints {
		age, judged := complaint.GetAge(), parent
		for judged.Header != nil && judged.Header.Round+age > round {
			judged = judged.Parent
		}
		var isAllowed bool
		if header := judged.Header; header != nil && header.Round+age == round {
			isAllowed = complaint.GetRank() <= slices.Index(c.schedule.GetLeaders(header.Round), header.Proposer)
		} else {
			blocklessCounts[age]++
			isAllowed = blocklessCounts[age] <= maxBlocklessRoundComplaints
		}
		if isAllowed {
			allowed = append(allowed, complaint)
		}
	}
	return allowed
}

// exceedsComplaintLimit reports whether proposal votes for a new block with a complaint that limitComplaints omits.
func (c *Core) exceedsComplaintLimit(proposal *dag.Unit) bool {
	if !votesForNewBlock(proposal) {
		return false
	}
	header := proposal.Vote.Header
	return len(c.limitComplaints(proposal.Vote.Parent, header.Round, header.Complaints)) < len(header.Complaints)
}

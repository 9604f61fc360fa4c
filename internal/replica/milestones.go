package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// Milestone names a point of a round, for timing. Each comes with a round and a value.
type Milestone string

// The milestones.
const (
	// MilestoneProposed has the size in bytes of the own proposal, whose broadcast begins.
	MilestoneProposed Milestone = "proposed"
	// MilestoneReceived has the leader of a proposal that has arrived whole.
	MilestoneReceived Milestone = "received"
	// MilestoneConfirmed has the first receiver of the own confirmation, which is synced and about to leave.
	MilestoneConfirmed Milestone = "confirmed"
	// MilestoneTimedOut has the number of leaders whose timeouts have just expired.
	MilestoneTimedOut Milestone = "timed_out"
	// MilestoneSpeculated has the height and the round of a block whose commit is known.
	MilestoneSpeculated Milestone = "speculated"
	// MilestoneProved has the height of a summit proof that this node has assembled as the collector.
	MilestoneProved Milestone = "proved"
	// MilestoneFinal has the height that is durably final at the network threshold.
	MilestoneFinal Milestone = "final"
)

func (r *Replica) markMilestone(milestone Milestone, round chain.Round, value int) {
	r.config.Profiler.Mark(milestone, r.era, round, value)
}

// markOutput records the milestones of an output that is about to be sent.
func (r *Replica) markOutput(output *consensus.Output) {
	if output.LeaderTimeoutCount != 0 {
		r.markMilestone(MilestoneTimedOut, r.core.GetRound(), output.LeaderTimeoutCount)
	}
	if own := r.core.GetDAG().GetLatest(r.self); output.MustSync && len(output.Sends) != 0 && own != nil && own.Body.Phase == chain.PhaseConfirmation {
		r.markMilestone(MilestoneConfirmed, own.Body.Round, int(output.Sends[0].Peer))
	}
}

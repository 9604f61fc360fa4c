package pacemaker

import "github.com/bulrush-network/bulrush/internal/chain"

// Progress is the pacemaker's only view of the DAG and the network.
type Progress struct {
	// Units counts the units of the previous round, and Witnesses its witnesses. The caller may
	// omit Units for a follower in attempt 0, and Witnesses outside a witness step.
	Units, Witnesses Tally
	// NeedsWitnessStep is set if the validator, as leader, could and should add a witness step.
	NeedsWitnessStep bool
	// IsIdle is set if a proposal would neither order nor prove anything.
	IsIdle bool
	// HasLeaderFailed is set if the last collector is disconnected, has equivocated, or has made a proposal that nobody may confirm.
	HasLeaderFailed bool
	// IsRepairRound is set if the previous round's proposal has forks, and AwaitsOffers while the validator gathers their proofs.
	IsRepairRound, AwaitsOffers bool
	// HasRoundEnded is set if more than a third of the weight has a unit of this round or a later one.
	HasRoundEnded bool

	// HasUncertifiedSummit is set if the last two own units name a finalized block that has no certificate.
	HasUncertifiedSummit bool
	// IsQuorumAligned is set if the units of a quorum in the previous round agree with the
	// validator's own on the finalized block and on its successor. It matters only if IsCertificateOverdue.
	IsQuorumAligned bool
}

// Tally holds the weights of one collection, without equivocators.
type Tally struct {
	// Arrived have delivered their unit. Expected adds the validators that were on time in a recent
	// round, and Active adds all with a recent unit.
	Arrived, Expected, Active chain.Weight
	// Previous were on time in the previous collection, and Repeated are those of them that have
	// arrived. A summit level counts only validators that are in the level below.
	Previous, Repeated chain.Weight
	// OrphansHead is set if a block on the arrived units would not extend the block that the validator voted for.
	OrphansHead bool
}

// QuorumTable holds, at index k-1, the least weight whose summit of k levels reaches the network threshold.
type QuorumTable []chain.Weight

// CountLevels returns the levels that a summit of weight needs, or len(t)+1 if no level count is enough.
func (t QuorumTable) CountLevels(weight chain.Weight) int {
	for index, required := range t {
		if weight >= required {
			return index + 1
		}
	}
	return len(t) + 1
}

// GetRequiredWeight returns the least weight that needs no more levels than weight.
func (t QuorumTable) GetRequiredWeight(weight chain.Weight) chain.Weight {
	return min(weight, t[min(t.CountLevels(weight), len(t))-1])
}

// NeedsWitnessStep reports whether a summit of weight needs several levels, of which a round can then add two.
func (t QuorumTable) NeedsWitnessStep(weight chain.Weight) bool {
	return t.CountLevels(weight) > 1
}

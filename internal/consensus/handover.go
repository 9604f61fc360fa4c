package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
)

// minUnsteadyMissCount is the number of an era's last bundles that a leader must miss to lose its rank in the first rounds of the next.
const minUnsteadyMissCount = 2

// Handover passes the round state of a finished era to the next, so that the first round of that era runs like any other:
//  1. A validator that names the last block as finalized forwards its entries to the next era's first leader.
//  2. The collector of the checkpoint sends it to that leader first.
//  3. That leader proposes at once. The checkpoint stands in for the quorum of round 0 (rule V2).
//  4. The others start in round 1. They sign a unit of round 0 only if the leader fails, for the quorum of a backup.
//
// It affects only speed. journal/decisions/era-handover.md has the measurements.
type Handover struct {
	// leaders are those of round 1, in the order in which the validator awaits them.
	leaders []chain.ValidatorIndex
	// leadsSoon is set if this node is among the first two leaders of round 1 or 2.
	leadsSoon bool
	// missCounts has, by validator, the number of the era's last bundleCount bundles in which it was not on time.
	missCounts  []int
	bundleCount int
}

// wasTimely reports whether validator was on time in one of the last bundles. Without a handover, every validator was.
func (h *Handover) wasTimely(validator chain.ValidatorIndex) bool {
	return h == nil || h.missCounts[validator] < max(h.bundleCount, 1)
}

func (h *Handover) wasUnsteady(validator chain.ValidatorIndex) bool {
	return h != nil && h.missCounts[validator] >= minUnsteadyMissCount
}

// GetHandover returns the handover to the next era. It is set once Advance has returned a checkpoint.
func (c *Core) GetHandover() *Handover { return c.nextEra }

// prepareHandover sets c.nextEra once. last is the era's last block, which is final and executed.
// The result depends only on the bundles up to the round after last, so validators that are a round apart agree on it.
func (c *Core) prepareHandover(last *dag.Block) {
	if c.nextEra != nil {
		return
	}
	bundles := c.listRecentBundles(max(last.Header.Round+1, max(c.round, rankingLag)-rankingLag))
	network := c.config.Network
	if last.NextEpoch != nil {
		network = last.NextEpoch.Network
	}
	// A new key has no lease yet.
	isNewKey := func(validator chain.ValidatorIndex) bool { return !network.KeepsKey(c.config.Network, validator) }
	handover := &Handover{missCounts: make([]int, network.Validators.Len()), bundleCount: len(bundles)}
	for index := range chain.ValidatorIndex(len(handover.missCounts)) {
		if handover.missCounts[index] = timelyRounds; int(index) < c.validators.Len() && !isNewKey(index) {
			handover.missCounts[index] = c.countMissedBundles(index, bundles)
		}
	}
	start := network.GetEraStart(&chain.Checkpoint{Block: last.Header, Certificate: &chain.Certificate{Commit: c.commits[last]}})
	nextSchedule := schedule.New(network, start)
	// Every scheduled leader keeps a rank, since the next era may follow its proposal.
	handover.leaders = slices.Clone(nextSchedule.GetLeaders(1))
	countPenalty := func(leader chain.ValidatorIndex) int {
		if isNewKey(leader) || c.graph.IsFaulty(leader) {
			return timelyRounds + 1
		}
		if !handover.wasTimely(leader) {
			return timelyRounds
		}
		return handover.missCounts[leader] / minUnsteadyMissCount
	}
	slices.SortStableFunc(handover.leaders, func(first, second chain.ValidatorIndex) int {
		return countPenalty(first) - countPenalty(second)
	})
	secondLeaders := slices.DeleteFunc(slices.Clone(nextSchedule.GetLeaders(2)), func(leader chain.ValidatorIndex) bool { return !handover.wasTimely(leader) })
	handover.leadsSoon = slices.Contains(listCandidates(handover.leaders), c.config.Self) || slices.Contains(listCandidates(secondLeaders), c.config.Self)
	c.nextEra = handover
}

// FindNextEraLeader returns the first leader of the next era, once this node has seen the era's last block become final.
func (c *Core) FindNextEraLeader() (leader chain.ValidatorIndex, found bool) {
	if c.nextEra == nil {
		return 0, false
	}
	return getFirst(c.nextEra.leaders)
}

// LeadsNextEra reports whether FindNextEraLeader returns this node.
func (c *Core) LeadsNextEra() bool {
	leader, found := c.FindNextEraLeader()
	return found && leader == c.config.Self
}

// skipsRoundZero reports whether the era begins with the proposal of a leader that has collected no units.
func (c *Core) skipsRoundZero() bool {
	return c.config.Handover != nil && c.graph.AllowsOpeningProposal()
}

// mustOpenEra reports whether this node is that leader, and its turn is not over.
func (c *Core) mustOpenEra() bool {
	leader, found := getFirst(c.leaders)
	return c.round == 1 && c.skipsRoundZero() && found && leader == c.config.Self && len(c.proposals[1]) == 0
}

// isOpeningProposal reports whether unit is a proposal without a bundle, which says nothing about who is on time.
func (c *Core) isOpeningProposal(unit *dag.Unit) bool {
	return unit.Body.GetSlot() == chain.NewSlot(1, chain.PhaseProposal) && !c.validators.IsQuorum(unit.Panorama.MaxRoundWeight)
}

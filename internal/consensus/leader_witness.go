package consensus

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// A large network that is close to a bare quorum needs up to seven summit levels and cannot afford full
// rounds. There a leader collects the witnesses of the last round before it proposes, which adds a level:
//  1. The leader broadcasts the confirmations as a bundle that ends in its own witness.
//  2. Validators sign a witness that cites that one, and send it to the leader.
//  3. The proposal carries the witnesses.
//
// The leader alone decides, and nobody waits for step 1, so validators need not agree on the active weight.

// twoLevelPercent is the active weight from which a summit at the network threshold needs at most two levels.
const twoLevelPercent = 72

// leaderWitnessState is reset in each round.
type leaderWitnessState struct {
	// leaderWitness is the witness of the last round that this node has broadcast or followed, or nil.
	leaderWitness *dag.Unit
	// leaderWitnessAt is the time at which it did.
	leaderWitnessAt time.Duration
	// witnessQuorumAt is the time at which the leader held a quorum of witnesses, if hasWitnessQuorum.
	hasWitnessQuorum bool
	witnessQuorumAt  time.Duration
}

// isLargeNetworkBelow reports whether a large pipelined network has less than percent of its weight in the two rounds before round.
func (c *Core) isLargeNetworkBelow(percent chain.Percent, round chain.Round) bool {
	return c.config.Timing.Mode == ModePipelined && c.validators.Len() > maxSmallNetwork && round >= 2 &&
		c.validators.ToPercent(c.sumWeightFrom(round-2, chain.PhaseProposal)) < percent
}

// AllowsLeaderWitness reports whether to relay and follow a witness of a leader of round. The margin over
// twoLevelPercent covers differing views. In a healthy network a hostile leader gains no second timeout.
func (c *Core) AllowsLeaderWitness(round chain.Round) bool {
	return c.isLargeNetworkBelow(degradedPercent, round)
}

// tryBroadcastWitness is step 1. It reports whether the node has broadcast a witness instead of a proposal.
func (c *Core) tryBroadcastWitness() bool {
	if c.leaderWitness != nil || c.isFullMode() || !c.canOccupy(c.round-1, chain.PhaseWitness) || !c.isLargeNetworkBelow(twoLevelPercent, c.round) {
		return false
	}
	// A complete checkpoint needs no further level.
	if c.detectFinality(); c.output.Checkpoint != nil {
		return false
	}
	unit := c.signLateWitness(c.buildLatestPanorama(c.round-1, chain.PhaseWitness))
	if unit == nil {
		return false
	}
	c.output.Proposals = append(c.output.Proposals, &wire.Proposal{Batch: c.buildBundle(unit)})
	c.noteLeaderWitness(unit)
	return true
}

// tryFollowWitness is step 2. It reports whether the node has followed the witness of an eligible leader.
func (c *Core) tryFollowWitness() bool {
	if c.witnessedRoundCount != c.round || c.round < 2 || c.leaderWitness != nil || c.isFullMode() || c.isActingLeader() || !c.canOccupy(c.round-1, chain.PhaseWitness) {
		return false
	}
	for _, leader := range c.leaders[:min(c.escalation+1, len(c.leaders))] {
		witness := c.graph.GetLatest(leader)
		if witness == nil || witness.Body.GetSlot() != chain.NewSlot(c.round-1, chain.PhaseWitness) || c.graph.IsFaulty(leader) || !c.AllowsLeaderWitness(c.round) {
			continue
		}
		c.detectFinality()
		if c.signLateWitness(c.buildJoinedPanorama(witness)) == nil {
			continue
		}
		if c.escalation == 0 {
			c.sampleRoundDuration()
		}
		c.noteLeaderWitness(witness)
		c.sendOwnUnits(leader)
		return true
	}
	return false
}

// signLateWitness signs a witness of the last round, and returns nil if the rules allow none with panorama.
func (c *Core) signLateWitness(panorama *dag.Panorama) *dag.Unit {
	draft, ok := c.draftUnit(c.round-1, chain.PhaseWitness, panorama, nil)
	if !ok {
		return nil
	}
	return c.signUnit(draft)
}

// noteLeaderWitness restarts the wait for the proposal, at most once per round.
func (c *Core) noteLeaderWitness(witness *dag.Unit) {
	c.leaderWitness, c.leaderWitnessAt = witness, c.now
	c.isExtended, c.escalateAt = false, max(c.escalateAt, c.now+c.getTimeout())
	c.setBase(witness)
}

// awaitsWitnesses reports whether the leader's proposal must wait for the answers to its witness.
// The confirmations are a quorum of the last round, so the proposal is valid without them.
func (c *Core) awaitsWitnesses() bool {
	if c.leaderWitness == nil || c.leaderWitness.Creator != c.config.Self {
		return false
	}
	weight := c.sumWeightFrom(c.round-1, chain.PhaseWitness)
	if weight >= c.sumWeightFrom(c.round-1, chain.PhaseProposal) || c.hasReached(c.leaderWitnessAt+c.getTimeout()*3/4) {
		return false
	}
	if !c.hasWitnessQuorum && c.validators.IsQuorum(weight) {
		c.hasWitnessQuorum, c.witnessQuorumAt = true, c.now
	}
	return !c.hasWitnessQuorum || !c.hasReached(c.witnessQuorumAt+c.config.Estimator.GetEstimate()/3)
}

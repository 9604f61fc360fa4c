package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// With Timing.WitnessStep, a pipelined round has two leader hops and one block:
//  1. Validators send their confirmations to the proposer.
//  2. The proposer broadcasts them as a bundle that ends in its own witness.
//  3. Validators sign a witness that cites that one, and send it to the next leaders.
//  4. The next proposal carries the witnesses.
//
// After one timeout without the bundle, a validator enters the next round without a witness.
type witnessStepState struct {
	// collectedProposal is the proposal whose confirmations are being collected, or nil outside steps 1 to 3.
	collectedProposal *dag.Unit
	// witnessQuorumAt is the time at which a leader held a quorum of the last round's witnesses, if hasWitnessQuorum.
	hasWitnessQuorum bool
	witnessQuorumAt  time.Duration
}

// beginWitnessStep sends the confirmation to the proposer, and reports whether the round has a witness step.
func (c *Core) beginWitnessStep() bool {
	if !c.config.Timing.WitnessStep || c.round == 0 || c.isStalled {
		return false
	}
	c.collectedProposal, c.isExtended, c.escalateAt = c.base, false, c.now+c.getTimeout()
	c.sendOwnUnits(c.collectedProposal.Creator)
	return true
}

func (c *Core) isCollectingConfirmations() bool {
	return c.collectedProposal != nil && c.collectedProposal.Creator == c.config.Self
}

// advanceWitnessStep enters the next round once the witness step is over, and reports whether it did.
func (c *Core) advanceWitnessStep() bool {
	var isComplete bool
	if c.isCollectingConfirmations() {
		isComplete = c.hasEnoughUnits(c.round) && c.broadcastConfirmations()
	} else {
		isComplete = c.followProposerWitness()
	}
	if !isComplete {
		if !c.hasReached(c.escalateAt) {
			return false
		}
		c.config.Counters.LeaderTimeouts++
	}
	c.enterRound(c.round + 1)
	return true
}

// broadcastConfirmations signs the proposer's witness and broadcasts it with its new downset.
func (c *Core) broadcastConfirmations() bool {
	c.recordSuspects(0)
	unit := c.signStepWitness(c.buildLatestPanorama(c.round, chain.PhaseWitness), nil)
	if unit == nil {
		return false
	}
	c.config.Counters.WitnessBundles++
	c.output.Proposals = append(c.output.Proposals, &wire.Proposal{Batch: c.buildBundle(unit)})
	c.setBase(unit)
	return true
}

// followProposerWitness signs a witness that cites the proposer's, if that has arrived.
// The step is also over for a node that cannot sign.
func (c *Core) followProposerWitness() bool {
	units := c.graph.GetChain(c.collectedProposal.Creator)
	units = units[min(len(units), int(c.collectedProposal.Sequence)):]
	index := slices.IndexFunc(units, func(unit *dag.Unit) bool { return unit.Body.GetSlot() == chain.NewSlot(c.round, chain.PhaseWitness) })
	if index < 0 || c.graph.IsFaulty(c.collectedProposal.Creator) {
		return false
	}
	panorama := c.buildJoinedPanorama(units[index])
	if !c.isAvailable(panorama.Majority) {
		return false
	}
	c.signStepWitness(panorama, units[index].Vote)
	c.setBase(units[index])
	return true
}

// signStepWitness returns nil if the rules allow no witness with panorama.
func (c *Core) signStepWitness(panorama *dag.Panorama, preferred *dag.Block) *dag.Unit {
	if !c.canOccupy(c.round, chain.PhaseWitness) {
		return nil
	}
	c.detectAndExecute()
	draft, ok := c.draftUnit(c.round, chain.PhaseWitness, panorama, preferred)
	if !ok {
		return nil
	}
	return c.signUnit(draft)
}

// hasEnoughWitnesses is hasEnoughUnits for the witnesses of the last round. It is true if that round had no witness step.
func (c *Core) hasEnoughWitnesses() bool {
	if !c.config.Timing.WitnessStep || c.isFullMode() || c.base == nil || c.base.Body.GetSlot() != chain.NewSlot(c.round-1, chain.PhaseWitness) {
		return true
	}
	weight := c.sumWeightFrom(c.round-1, chain.PhaseWitness)
	if !c.validators.IsQuorum(weight) {
		// The confirmations are a quorum of the last round, so a proposal is valid without the witnesses.
		return c.hasReached(c.enteredAt + c.getTimeout()*3/4)
	}
	if !c.hasWitnessQuorum {
		c.hasWitnessQuorum, c.witnessQuorumAt = true, c.now
	}
	grace := c.config.Estimator.GetEstimate() / 3
	if c.validators.ToPercent(weight) >= 88 {
		grace /= 4
	}
	return weight >= c.sumWeightFrom(c.round-1, chain.PhaseProposal) || c.hasReached(c.witnessQuorumAt+min(grace, c.getTimeout()/4))
}

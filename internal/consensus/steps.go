package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// tryPropose signs and broadcasts the round's proposal if this node leads and has waited enough.
func (c *Core) tryPropose() bool {
	if c.round == 0 || c.isStalled || !c.isActingLeader() || !c.canOccupy(c.round, chain.PhaseProposal) ||
		c.findProposal(c.round, c.leaders, c.escalation) != nil || !c.hasEnoughUnits(c.round-1) || c.awaitsWitnesses() {
		return false
	}
	wait := c.getMinRound()
	// A leader holds a new certificate before the others do, and clients wait for it.
	if c.hasNothingToOrder() && c.round > c.publishRound {
		wait = max(wait, c.config.Timing.IdleRound)
	}
	if !c.hasReached(c.enteredAt + wait) {
		return false
	}
	c.recordSuspects(0)
	panorama := c.buildLatestPanorama(c.round, chain.PhaseProposal)
	// A proposal on an older majority block would orphan the block that this node confirmed.
	// Once all expected units are here, a wait would only let the next leader split the votes again.
	isIncomplete := c.sumWeightFrom(c.round-1, chain.PhaseProposal) < c.sumExpectedWeight(c.round-1)
	if isIncomplete && c.head != nil && !panorama.Majority.Supports(c.head) && !c.hasReached(c.enteredAt+c.getTimeout()/2) {
		return false
	}
	if c.tryBroadcastWitness() {
		// The next Advance schedules the end of the wait for witnesses.
		c.output.Deadline = c.now
		return false
	}
	return c.proposeBlock(panorama)
}

func (c *Core) proposeBlock(panorama *dag.Panorama) bool {
	unit := c.signProposal(c.round, panorama)
	if unit == nil {
		return false
	}
	if c.isFullMode() && c.config.Timing.Mode != ModeFull {
		c.sendToAll(c.encodeUnits([]*dag.Unit{unit}))
	}
	c.setBase(unit)
	return true
}

// finishEra broadcasts the units that complete the checkpoint, if this node collected them as leader.
func (c *Core) finishEra() {
	if c.round > 0 && !c.isConfirmed && c.isActingLeader() && c.canOccupy(c.round, chain.PhaseProposal) {
		c.proposeBlock(c.buildLatestPanorama(c.round, chain.PhaseProposal))
	}
	c.recordSuspects(0)
}

// tryConfirm follows an eligible proposal and reports whether the round's
// confirmation step is over. It is also over for a node that cannot sign it.
func (c *Core) tryConfirm() bool {
	var proposal *dag.Unit
	if c.round > 0 {
		if proposal = c.findProposal(c.round, c.leaders, c.escalation); proposal == nil {
			return false
		}
		// The payload may still arrive; after a timeout the validator confirms without voting for the block.
		if !c.requirePayloads(proposal.Vote) && c.escalation <= max(0, slices.Index(c.leaders, proposal.Creator)) {
			return false
		}
	}
	if c.canOccupy(c.round, chain.PhaseConfirmation) {
		unit, mustWait := c.signConfirmation(c.round, proposal)
		if mustWait {
			return false
		}
		if unit != nil && c.isFullByDefault() {
			c.sendToAll(c.encodeUnits([]*dag.Unit{unit}))
		}
	}
	if proposal == nil {
		return true
	}
	if c.requirePayloads(proposal.Vote) {
		c.head = proposal.Vote
	}
	if !c.isFullByDefault() && !c.isStalled && c.leaderWitness == nil && c.isEligible(proposal.Creator, c.round, c.leaders, 0) {
		c.sampleRoundDuration()
	}
	c.setBase(proposal)
	return true
}

// sampleRoundDuration feeds the delay estimate, except with rounds that were slowed on purpose or skipped.
func (c *Core) sampleRoundDuration() {
	if duration := c.now - c.enteredAt; c.isIdle {
		c.config.Estimator.NoteTimelyRound(duration - c.config.Timing.IdleRound)
	} else {
		c.config.Estimator.NoteTimelyRound(duration)
	}
	if c.now > c.enteredAt && (!c.isIdle || c.escalation > 0) && c.getBackoffShift() == 0 {
		c.config.Estimator.AddSample(min(c.now-c.enteredAt, c.config.Timing.MaxTimeout))
	}
}

// tryWitness signs a witness for the current round or, if rule V2 does not allow that yet, for the latest one that it allows.
func (c *Core) tryWitness() bool {
	unit := c.signWitness(c.round)
	if unit == nil {
		return false
	}
	if c.isConfirmed && !c.isStalled && c.escalation == 0 {
		c.sampleRoundDuration()
	}
	c.escalateAt = c.now + c.getTimeout()
	c.sendToAll(c.encodeUnits([]*dag.Unit{unit}))
	c.setBase(unit)
	return true
}

package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// tryPropose signs and broadcasts the round's proposal, if the validity rules allow one.
func (c *Core) tryPropose() bool {
	if !c.canOccupy(c.round, chain.PhaseProposal) {
		return false
	}
	c.recordOverdueEvidence(0)
	proposal := c.signProposal(c.round, c.buildLatestPanorama(c.round, chain.PhaseProposal))
	if proposal == nil {
		return false
	}
	c.completeRound(proposal)
	return true
}

// finishEra broadcasts the units that complete the checkpoint, if this node has collected them.
func (c *Core) finishEra() {
	last := c.graph.FindBlock(c.output.Checkpoint.Block.ID)
	c.prepareHandover(last)
	if c.isCollecting() && len(c.proposals[c.round]) == 0 && c.canOccupy(c.round, chain.PhaseProposal) {
		if proposal := c.signProposal(c.round, c.buildLatestPanorama(c.round, chain.PhaseProposal)); proposal != nil {
			c.setBase(proposal)
		}
	}
	if last.NextEpoch != nil && !last.NextEpoch.Network.KeepsKey(c.config.Network, c.config.Self) {
		c.addOwnSignature(last)
	}
	c.recordOverdueEvidence(0)
}

// addOwnSignature adds a unit of this validator to the checkpoint of last, which retires its key. That key signs no certificate of
// the next epoch, so only this one can give the transition its weight. Peers fetch the transition from the node afterwards.
func (c *Core) addOwnSignature(last *dag.Block) {
	certificate := c.output.Checkpoint.Certificate
	if !c.canSign() || slices.ContainsFunc(certificate.Headers, func(header *chain.Header) bool { return header.Creator == c.config.Self }) {
		return
	}
	own := c.graph.GetLatest(c.config.Self)
	if own == nil || own.Finalized != last {
		own = c.signWitness(c.round + 1)
	}
	if own != nil && own.Finalized == last && own.Body.CommitHash == certificate.Commit.ComputeHash() {
		headers := append(slices.Clone(certificate.Headers), new(own.Header))
		chain.SortByCreator(headers)
		c.output.Checkpoint = &chain.Checkpoint{Block: last.Header, Certificate: &chain.Certificate{Commit: certificate.Commit, Headers: headers}}
	}
}

// tryConfirm follows the first eligible proposal whose payloads are ready, and reports whether the
// round is over. It is also over for a node that cannot sign the confirmation.
func (c *Core) tryConfirm() bool {
	var proposal *dag.Unit
	if c.round > 0 {
		eligible := c.listEligibleProposals(c.round, c.listCollectors())
		index := slices.IndexFunc(eligible, func(unit *dag.Unit) bool {
			return !c.output.IsBlocking && c.requirePayloads(unit.Vote)
		})
		if index < 0 {
			return false
		}
		proposal = eligible[index]
	}
	if c.canOccupy(c.round, chain.PhaseConfirmation) {
		_, mustWait := c.signConfirmation(c.round, proposal)
		if mustWait {
			return false
		}
	}
	c.completeRound(proposal)
	return true
}

// completeRound leaves a round whose proposal the node has made or followed. Round 0 has none.
func (c *Core) completeRound(proposal *dag.Unit) {
	if proposal != nil {
		rank := slices.Index(c.leaders, proposal.Creator)
		isLate := c.pacemaker.RecordExchange(c.now, rank)
		// A hedge was a timeout only if the first leader has failed.
		if c.hasHedged && rank != 0 {
			c.countLeaderTimeout(1)
		}
		c.judgeTurns(proposal, rank, isLate)
		c.head = proposal.Vote
		c.setBase(proposal)
	}
	c.enterRound(c.round + 1)
}

// tryCloseRound leaves a round without a proposal. A node that cannot sign the witness stays until
// a later round has begun.
func (c *Core) tryCloseRound() bool {
	witness := c.signRoundWitness(c.round, c.buildLatestPanorama(c.round, chain.PhaseWitness))
	if witness == nil && (c.highestRound <= c.round || c.output.IsBlocking) {
		return false
	}
	c.enterRound(c.round + 1)
	return true
}

// tryCompletePreviousRound signs, after a timeout, a witness for a previous round that the node has
// left without a unit. The quorum of the collectors may need it.
func (c *Core) tryCompletePreviousRound() bool {
	if c.round == 0 || !c.hasTimedOut() || !c.canOccupy(c.round-1, chain.PhaseConfirmation) {
		return false
	}
	if c.signWitness(c.round-1) == nil {
		return false
	}
	c.sendOwnUnits(c.listCollectors()...)
	return true
}

// signRoundWitness signs a witness of exactly round. It returns nil if the rules allow none with panorama.
func (c *Core) signRoundWitness(round chain.Round, panorama *dag.Panorama) *dag.Unit {
	if !c.canOccupy(round, chain.PhaseWitness) {
		return nil
	}
	c.detectFinality()
	draft, ok := c.draftUnit(round, chain.PhaseWitness, panorama, nil)
	if !ok {
		return nil
	}
	return c.signUnit(draft)
}

// broadcastWitness broadcasts the collected units as a bundle that ends in an own witness of the
// previous round. It returns nil if the rules allow none.
func (c *Core) broadcastWitness() *dag.Unit {
	c.recordOverdueEvidence(0)
	witness := c.signRoundWitness(c.round-1, c.buildLatestPanorama(c.round-1, chain.PhaseWitness))
	if witness != nil {
		c.output.Proposals = append(c.output.Proposals, &wire.Proposal{Batch: c.buildBundle(witness)})
	}
	return witness
}

// A network that is close to a bare quorum needs up to seven summit levels. A witness step adds a
// second level to a round:
//  1. The leader broadcasts the confirmations with its own witness of the previous round.
//  2. Validators sign a witness that cites that one, and send it to the leader.
//  3. The proposal carries the witnesses.
//
// Nobody waits for step 1, so validators need not agree on the active weight.
func (c *Core) tryBeginWitnessStep() bool {
	// A complete checkpoint needs no further level.
	c.detectFinality()
	if c.output.Checkpoint != nil {
		return true
	}
	witness := c.broadcastWitness()
	if witness == nil {
		return false
	}
	c.recordWitnessStep(witness)
	return true
}

// tryFollowWitness is step 2. A network with enough weight ignores the step, so a hostile leader gains no second
// timeout.
func (c *Core) tryFollowWitness() bool {
	if !c.allowsWitnessStep() {
		return false
	}
	for _, leader := range c.listCollectors() {
		witness := c.graph.GetLatest(leader)
		if witness == nil || witness.Body.GetSlot() != chain.NewSlot(c.round-1, chain.PhaseWitness) ||
			c.graph.IsFaulty(leader) || !c.graph.AllowsRound(witness.Panorama, c.round) ||
			!c.quorums.NeedsWitnessStep(witness.Panorama.MaxRoundWeight) {
			continue
		}
		if c.signRoundWitness(c.round-1, c.buildJoinedPanorama(witness)) != nil {
			c.recordWitnessStep(witness)
			c.sendOwnUnits(c.listCollectors()...)
			return true
		}
	}
	return false
}

// allowsWitnessStep excludes round 1, because the units of round 0 vote for no block. It also
// excludes rounds that each certify a block, in which the step would only halve the block rate.
func (c *Core) allowsWitnessStep() bool {
	isPipelineFull := c.certifiedRound > 0 && c.round <= c.certifiedRound+1 && (c.head == nil || !c.head.IsLastOfEra())
	return c.round > 1 && !isPipelineFull && !c.pacemaker.HasWitnessStep() && c.canOccupy(c.round-1, chain.PhaseWitness)
}

func (c *Core) recordWitnessStep(witness *dag.Unit) {
	c.pacemaker.RecordWitnessStep(c.now, slices.Index(c.leaders, witness.Creator))
	c.setBase(witness)
	c.expectations = c.expectations[:0]
	c.forwardToCollectors()
}

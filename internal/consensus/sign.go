package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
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
	parent := panorama.Majority
	c.detectAndExecute()
	draft, ok := c.draftUnit(c.round, chain.PhaseProposal, panorama, parent)
	if !ok {
		return false
	}
	var payload []byte
	if !parent.IsLastOfEra() {
		payload = c.config.Host.BuildPayload(c.listUnexecuted(parent))
		start := c.config.Start
		block := &chain.Block{
			Era: start.Era, EraID: start.ID, Height: parent.Height + 1, Parent: parent.ID, Round: c.round, Proposer: c.config.Self,
			PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload)), Evidence: c.selectBlockEvidence(parent),
			Rules: start.Rules,
		}
		if c.round >= c.config.Network.Parameters.EraRounds {
			block.NextStandings = c.graph.ComputeNextStandings(parent, block)
			block.ActivatesNextRules = start.Rules < chain.LatestRulesVersion
		}
		draft.Block = block.Seal()
		draft.Header.Body.HasBlock, draft.Header.Body.Vote = true, block.ID
	}
	unit := c.signUnit(draft)
	if unit == nil {
		return false
	}
	// This stores the new payload, so that the sync of the unit covers it.
	c.isAvailable(unit.Vote)
	c.config.Counters.Proposals++
	c.output.Proposals = append(c.output.Proposals, &wire.Proposal{Batch: c.buildBundle(unit), Payload: payload})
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
		if !c.isAvailable(proposal.Vote) && c.escalation <= max(0, slices.Index(c.leaders, proposal.Creator)) {
			return false
		}
	}
	if c.canOccupy(c.round, chain.PhaseConfirmation) {
		panorama := c.buildJoinedPanorama(proposal)
		if !c.isAvailable(panorama.Majority) {
			return false
		}
		c.detectAndExecute()
		var preferred *dag.Block
		if proposal != nil {
			preferred = proposal.Vote
			// A proposal that adds nothing to the previous vote must not take it back, which would discard its summit levels.
			if own := c.graph.GetLatest(c.config.Self); own != nil && own.Vote.Supports(preferred) && c.graph.AllowsVote(panorama, own.Vote) {
				preferred = own.Vote
			}
		}
		if draft, ok := c.draftUnit(c.round, chain.PhaseConfirmation, panorama, preferred); ok {
			if unit := c.signUnit(draft); unit != nil && c.isFullByDefault() {
				c.sendToAll(c.encodeUnits([]*dag.Unit{unit}))
			}
		}
	}
	if proposal == nil {
		return true
	}
	if c.isAvailable(proposal.Vote) {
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
	round := c.round
	panorama := c.buildLatestPanorama(round, chain.PhaseWitness)
	if !c.graph.AllowsRound(panorama, round) {
		if round = panorama.MaxRound; c.graph.AllowsRound(panorama, round+1) {
			round++
		}
	}
	if !c.canOccupy(round, chain.PhaseWitness) || !c.isAvailable(panorama.Majority) {
		return false
	}
	c.detectAndExecute()
	draft, ok := c.draftUnit(round, chain.PhaseWitness, panorama, nil)
	if !ok {
		return false
	}
	unit := c.signUnit(draft)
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

func (c *Core) setBase(unit *dag.Unit) { c.base, c.previousBase = unit, c.base }

func (c *Core) canOccupy(round chain.Round, phase chain.Phase) bool {
	return c.canSign() && dag.IsSlotOpen(c.graph.GetLatest(c.config.Self), round, phase)
}

// buildLatestPanorama cites every accepted unit up to a slot. Rule V2 makes the result closed.
func (c *Core) buildLatestPanorama(round chain.Round, phase chain.Phase) *dag.Panorama {
	slot, entries := chain.NewSlot(round, phase), make([]dag.Entry, c.validators.Len())
	for index := range entries {
		units := c.graph.GetChain(chain.ValidatorIndex(index))
		length := len(units)
		for length > 0 && units[length-1].Body.GetSlot() > slot {
			length--
		}
		entries[index] = dag.Entry(length)
	}
	return c.resolveOwnEntries(entries)
}

// buildJoinedPanorama cites only the node's previous unit and proposal, which may be nil.
func (c *Core) buildJoinedPanorama(proposal *dag.Unit) *dag.Panorama {
	entries := make([]dag.Entry, c.validators.Len())
	for _, unit := range []*dag.Unit{c.graph.GetLatest(c.config.Self), proposal} {
		if unit == nil {
			continue
		}
		for index, entry := range unit.Panorama.GetEntries() {
			entries[index] = max(entries[index], entry)
		}
		entries[unit.Creator] = max(entries[unit.Creator], unit.GetEntry())
	}
	return c.resolveOwnEntries(entries)
}

// resolveOwnEntries marks the equivocators. Every other entry is on a first chain, so it resolves.
func (c *Core) resolveOwnEntries(entries []dag.Entry) *dag.Panorama {
	for index := range entries {
		if c.graph.IsFaulty(chain.ValidatorIndex(index)) {
			entries[index] = dag.Faulty
		}
	}
	panorama, err := c.graph.Resolve(&dag.Citations{Entries: entries})
	if err != nil {
		panic(fmt.Sprintf("own citations do not resolve: %v", err))
	}
	return panorama
}

// draftUnit returns the unsigned next unit, if the rules allow one. It votes for
// preferred if that is allowed, else for the previous vote, else for the majority block.
func (c *Core) draftUnit(round chain.Round, phase chain.Phase, panorama *dag.Panorama, preferred *dag.Block) (*dag.Candidate, bool) {
	if !c.canSign() || !c.graph.AllowsRound(panorama, round) {
		return nil, false
	}
	draft := &dag.Candidate{Header: chain.Header{Creator: c.config.Self}, Citations: &dag.Citations{Entries: panorama.GetEntries()}}
	finalized, commitHash := c.graph.Genesis, c.config.Start.Commit.ComputeHash()
	votes := []*dag.Block{preferred, nil, panorama.Majority}
	previous := c.graph.GetLatest(c.config.Self)
	if previous != nil {
		draft.Header.Sequence, draft.Header.Previous = previous.Sequence+1, previous.ID
		finalized, commitHash, votes[1] = previous.Finalized, previous.Body.CommitHash, previous.Vote
	}
	index := slices.IndexFunc(votes, func(vote *dag.Block) bool {
		return vote != nil && c.graph.AllowsVote(panorama, vote) && vote.Supports(finalized) && c.isAvailable(vote)
	})
	if index < 0 {
		return nil, false
	}
	if !c.graph.IsBackedByCitations(panorama, c.config.Self) {
		if draft.Window = c.getWindowCertificate(previous); draft.Window == nil {
			return nil, false
		}
	}
	if next := c.chooseFinalized(panorama, finalized, votes[index]); next != finalized {
		commit := c.commits[next]
		finalized, commitHash = next, commit.ComputeHash()
	}
	draft.Header.Body = &chain.HeaderBody{
		Era: c.config.Start.Era, EraID: c.config.Start.ID, Round: round, Phase: phase,
		PanoramaHash: panorama.Hash, Vote: votes[index].ID, Finalized: finalized.ID, CommitHash: commitHash,
	}
	return draft, true
}

// signUnit signs draft and adds it to the DAG, under the same rules as any other unit.
func (c *Core) signUnit(draft *dag.Candidate) *dag.Unit {
	draft.Header.Body.Seal(c.config.Network.ChainID)
	draft.Header.Sign(c.config.Signer)
	unit, err := c.graph.Add(draft)
	if err != nil {
		c.haltCore(fmt.Sprintf("own unit at sequence %d is not valid: %v", draft.Header.Sequence, err))
		return nil
	}
	c.noteAccepted(unit)
	c.hasUnsyncedUnit, c.isWindowAwaited = true, false
	c.head, c.output.MustSync = unit.Vote, true
	c.config.Logger.Debug("signed unit", "round", unit.Body.Round, "phase", unit.Body.Phase, "vote", unit.Vote.Height, "finalized", unit.Finalized.Height)
	return unit
}

package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// signProposal signs the proposal of round on panorama and emits it with its bundle.
// It returns nil if the validity rules allow no such unit.
func (c *Core) signProposal(round chain.Round, panorama *dag.Panorama) *dag.Unit {
	parent := panorama.Majority
	c.detectFinality()
	draft, ok := c.draftUnit(round, chain.PhaseProposal, panorama, parent)
	if !ok {
		return nil
	}
	var payload []byte
	if !parent.IsLastOfEra() {
		start := c.config.Start
		// An era of earlier rules only has to end, so its blocks are empty.
		if start.Rules >= chain.RulesVersion2 {
			payload, ok = c.takeBuiltPayload(BuildRequest{Round: round, Parent: parent, MaxBytes: c.computePayloadLimit(parent)})
			if !ok {
				return nil
			}
		}
		if c.omitsUnits(panorama) || c.pacemaker.IsQuorumStaggered() {
			c.blamePredecessor()
		}
		block := &chain.Block{
			Era: start.Era, EraID: start.ID, Height: parent.Height + 1, Parent: parent.ID, Round: round, Proposer: c.config.Self,
			PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload)), Evidence: c.selectBlockEvidence(parent),
			Rules: start.Rules, Complaints: c.limitComplaints(parent, round, c.listComplaints(round)),
			Time: c.chooseBlockTime(parent), LeaseRequests: parent.Leases.SelectRequests(c.config.Host.ListLeaseRequests()),
		}
		c.addChanges(panorama, block)
		if _, err := c.graph.SetEraEnd(panorama, block, !c.isVerdictPending(parent) && !c.awaitsResumedValidators(parent, block)); err != nil {
			c.haltCore(fmt.Sprintf("own block is not valid: %v", err))
			return nil
		}
		draft.Block = block.Seal()
		draft.Header.Body.HasBlock, draft.Header.Body.Vote = true, block.ID
	}
	unit := c.signUnit(draft)
	if unit == nil {
		return nil
	}
	c.payloads[unit.Vote] = payloadReady
	c.config.Counters.Proposals++
	c.output.Proposals = append(c.output.Proposals, &wire.Proposal{Batch: c.buildBundle(unit), Payload: payload})
	return unit
}

// signConfirmation signs the confirmation of proposal, which is nil in round 0. The unit is nil if
// the validity rules allow none, or if it must wait for a payload or another task.
func (c *Core) signConfirmation(round chain.Round, proposal *dag.Unit) (unit *dag.Unit, mustWait bool) {
	panorama := c.deriveOwnPanorama(round, proposal)
	isShared := panorama != nil
	if !isShared {
		panorama = c.buildJoinedPanorama(proposal)
	}
	if !c.requirePayloads(panorama.Majority) {
		return nil, true
	}
	c.detectFinality()
	if isShared {
		c.requireCommit(proposal.Panorama.Majority)
	}
	var preferred *dag.Block
	if proposal != nil {
		preferred = proposal.Vote
		// A proposal that adds nothing to the previous vote must not take it back, which would discard its summit levels.
		own := c.graph.GetLatest(c.config.Self)
		if own != nil && own.Vote.Supports(preferred) && c.graph.AllowsVote(panorama, own.Vote) {
			preferred = own.Vote
		}
	}
	draft, ok := c.draftUnit(round, chain.PhaseConfirmation, panorama, preferred)
	if !ok {
		return nil, c.output.IsBlocking
	}
	if isShared {
		body := draft.Header.Body
		draft.Citations = c.graph.GetCitations(c.graph.GetBase(proposal))
		draft.Attestation = c.buildAttestation(proposal, c.graph.FindBlock(body.Vote))
		body.PanoramaHash = chain.HashConfirmation(proposal.ID, draft.Attestation)
	}
	return c.signUnit(draft), false
}

// deriveOwnPanorama returns the derived panorama of this node's shared-body confirmation of
// proposal in round, or nil if it must use the explicit form.
func (c *Core) deriveOwnPanorama(round chain.Round, proposal *dag.Unit) *dag.Panorama {
	// Each faulty entry of an accepted unit has recorded evidence, so equal weights mean equal sets.
	if proposal == nil || proposal.Body.Round != round ||
		proposal.Panorama.GetFaultyWeight() != c.graph.GetFaultyWeight() {
		return nil
	}
	return c.graph.DerivePanorama(proposal, c.config.Self, c.graph.GetLatest(c.config.Self))
}

// signWitness signs a witness for round or, if rule V2 does not allow that yet, for the latest
// round that it allows. It returns nil if the validity rules allow none.
func (c *Core) signWitness(round chain.Round) *dag.Unit {
	panorama := c.buildLatestPanorama(round, chain.PhaseWitness)
	if !c.graph.AllowsRound(panorama, round) {
		round = panorama.MaxRound
		if c.graph.AllowsRound(panorama, round+1) {
			round++
		}
	}
	if !c.canOccupy(round, chain.PhaseWitness) || !c.requirePayloads(panorama.Majority) {
		return nil
	}
	return c.signRoundWitness(round, panorama)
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
	if c.output.IsBlocking || !c.canSign() || !c.graph.AllowsSlot(panorama, chain.NewSlot(round, phase)) || !c.citesRequiredUnits(panorama) {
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
		return vote != nil && c.graph.AllowsVote(panorama, vote) && vote.Supports(finalized) && c.requirePayloads(vote)
	})
	if index < 0 {
		return nil, false
	}
	if !c.graph.IsBackedByCitations(panorama, c.config.Self) {
		draft.Window = c.getWindowCertificate(previous)
		if draft.Window == nil {
			return nil, false
		}
	}
	finalized = c.chooseFinalized(panorama, finalized, votes[index])
	// After a repair of the ledger, the commit may differ from the one that the previous unit names.
	if commit, isKnown := c.commits[finalized]; isKnown {
		commitHash = commit.ComputeHash()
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
	c.recordPendingChanges(unit.Body.Round)
	if unit.Finalized.IsLastOfEra() {
		c.prepareHandover(unit.Finalized)
	}
	c.hasUnsyncedUnit, c.isWindowAwaited = true, false
	c.head, c.output.MustSync = unit.Vote, true
	c.config.Logger.Debug("signed unit", "round", unit.Body.Round, "phase", unit.Body.Phase, "vote", unit.Vote.Height, "finalized", unit.Finalized.Height)
	return unit
}

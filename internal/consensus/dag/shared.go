package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A shared-body confirmation names a proposal P instead of a panorama. The base of P is its
// panorama with the proposer's entry replaced by P. The derived panorama of the confirmation is
// the base with the creator's entry replaced by the previous unit.
//
// Invariants:
//  1. Every rule is evaluated on the derived panorama, so a stored shared-body confirmation is
//     equivalent to a valid explicit unit.
//  2. The derived panorama is not stored. Unit.Panorama is the base, which differs from it at most
//     in the creator's entry. A reader that needs that entry uses Unit.PreviousUnit.
//  3. The body hash does not identify a derived panorama. Only results that depend on the base
//     alone are cached with the body.

// ProposalReference names the proposal of a shared-body confirmation. Only ID is signed; the other
// fields locate the dependency.
type ProposalReference struct {
	Proposer chain.ValidatorIndex
	Sequence uint32
	ID       chain.Hash
}

// GetBase returns the base of proposal.
func (d *DAG) GetBase(proposal *Unit) *Panorama {
	base := d.bases[proposal]
	if base == nil {
		base = d.replaceEntry(proposal.Panorama, proposal)
		base.proposal, base.supports = proposal, d.sumSupports(base, nil)
		d.bases[proposal] = base
		d.insertPanorama(base)
	}
	return base
}

// DerivePanorama returns the derived panorama of the confirmation of proposal that creator would
// sign after previous, which may be nil. It returns nil if the era's rules or rule V1 forbid the
// shared-body form. The result has no Hash or Index of its own.
func (d *DAG) DerivePanorama(proposal *Unit, creator chain.ValidatorIndex, previous *Unit) *Panorama {
	if d.Start.Rules < chain.RulesVersion1 {
		return nil
	}
	base := d.GetBase(proposal)
	if d.checkDerivedClosure(base, creator, previous) != nil {
		return nil
	}
	if d.GetCited(base, creator) == previous {
		return base
	}
	return d.replaceEntry(base, previous)
}

// GetExactPanorama returns the derived panorama of a shared-body confirmation, and unit.Panorama
// of any other unit.
func (d *DAG) GetExactPanorama(unit *Unit) *Panorama {
	if unit.Proposal == nil {
		return unit.Panorama
	}
	return d.DerivePanorama(unit.Proposal, unit.Creator, unit.PreviousUnit)
}

// replaceEntry returns a copy of original that cites unit, whose creator is not faulty in original.
func (d *DAG) replaceEntry(original *Panorama, unit *Unit) *Panorama {
	panorama := &Panorama{entries: slices.Clone(original.GetEntries()), faultyWeight: original.faultyWeight}
	panorama.entries[unit.Creator] = unit.GetEntry()
	panorama.forks = slices.Clone(original.forks)
	index, found := findFork(panorama.forks, unit.Creator)
	if found {
		panorama.forks = slices.Delete(panorama.forks, index, index+1)
	}
	if unit.IsFork {
		panorama.forks = slices.Insert(panorama.forks, index, unit)
	}
	d.summarizePanorama(panorama)
	return panorama
}

// findPrevious returns the unit that header follows: nil at sequence 0.
func (d *DAG) findPrevious(header *chain.Header) (*Unit, error) {
	if header.Sequence == 0 {
		return nil, nil
	}
	previous := d.FindUnit(header.Creator, header.Sequence-1, header.Previous)
	if previous == nil {
		return nil, &MissingError{Validator: header.Creator, Entry: Entry(header.Sequence)}
	}
	return previous, nil
}

// checkSharedBody checks the rules that depend only on the body of a shared-body confirmation.
func (d *DAG) checkSharedBody(candidate *Candidate) (*checkedBody, error) {
	body, reference := candidate.Header.Body, candidate.Citations.Proposal
	if d.Start.Rules < chain.RulesVersion1 || body.Phase != chain.PhaseConfirmation {
		return nil, newRuleError("V0", "a %s names a proposal under rules version %d", body.Phase, d.Start.Rules)
	}
	if body.PanoramaHash != chain.HashConfirmation(reference.ID, candidate.Attestation) {
		return nil, newRuleError("V0", "proposal %s and the attestation do not match the header", reference.ID)
	}
	proposal := d.FindUnit(reference.Proposer, reference.Sequence, reference.ID)
	if proposal == nil {
		return nil, &MissingError{Validator: reference.Proposer, Entry: Entry(reference.Sequence + 1)}
	}
	if proposal.slot != chain.NewSlot(body.Round, chain.PhaseProposal) {
		return nil, newRuleError("V0", "a confirmation of round %d names a %s of round %d",
			body.Round, proposal.Body.Phase, proposal.Body.Round)
	}
	// The vote may be a block that only the downset of the previous unit contains.
	if _, err := d.findPrevious(&candidate.Header); err != nil {
		return nil, err
	}
	vote := d.blocks[body.Vote]
	if vote == nil {
		return nil, newRuleError("V3", "vote %s is no block of a cited unit", body.Vote)
	}
	checked, err := d.checkFinalized(body, d.GetBase(proposal), vote)
	if err != nil {
		return nil, err
	}
	checked.Proposal, checked.Attestation = proposal, candidate.Attestation
	checked.isVoteAllowedByBase = d.AllowsVote(checked.Panorama, vote)
	return checked, nil
}

// linkSharedUnit sets the previous unit of a shared-body confirmation, and checks rules V1 and V3
// on its derived panorama. Rule V2 needs only IsSlotOpen, because the proposal is of the unit's
// round and no other cited unit is later.
func (d *DAG) linkSharedUnit(unit *Unit) error {
	previous, err := d.findPrevious(&unit.Header)
	if err != nil {
		return err
	}
	unit.PreviousUnit = previous
	base := unit.Panorama
	if err := d.checkDerivedClosure(base, unit.Creator, previous); err != nil {
		return err
	}
	isVoteAllowed := unit.isVoteAllowedByBase
	if replaced := d.GetCited(base, unit.Creator); replaced != previous {
		isVoteAllowed = d.allowsDerivedVote(base, replaced, previous, unit.Vote)
	}
	if !isVoteAllowed {
		return newRuleError("V3", "vote %s of validator %d is not allowed by its derived panorama",
			unit.Vote.ID, unit.Creator)
	}
	return nil
}

// checkDerivedClosure checks rule V1 for base with the entry of creator replaced by previous.
// base is closed, so only that entry can break the rule.
func (d *DAG) checkDerivedClosure(base *Panorama, creator chain.ValidatorIndex, previous *Unit) error {
	if creator == base.proposal.Creator {
		return newRuleError("V0", "validator %d confirms its own proposal", creator)
	}
	isFaulty, replaced := base.GetEntries()[creator] == Faulty, d.GetCited(base, creator)
	if isFaulty || !d.coversUnit(previous, replaced) {
		return newRuleError("V1", "the previous unit of validator %d does not cover its entry in proposal %s",
			creator, base.proposal.ID)
	}
	if replaced != previous && !d.coversOtherEntries(base, previous) {
		return newRuleError("V1", "proposal %s does not cover the panorama of the previous unit of validator %d",
			base.proposal.ID, creator)
	}
	return nil
}

// coversOtherEntries reports whether the closed panorama upper covers the panorama of unit in
// every entry but that of its creator.
func (d *DAG) coversOtherEntries(upper *Panorama, unit *Unit) bool {
	if proposal := unit.Proposal; proposal != nil && d.coversUnit(d.GetCited(upper, proposal.Creator), proposal) {
		return true
	}
	return d.coversPanoramaExcept(upper, unit.Panorama, int(unit.Creator))
}

// allowsDerivedVote checks rule V3 for base with its cited unit replaced, which may be nil,
// exchanged for previous.
func (d *DAG) allowsDerivedVote(base *Panorama, replaced, previous *Unit, vote *Block) bool {
	weight := d.Validators.Weights[previous.Creator]
	supports := addSupport(append(d.supportBuffer[:0], base.supports...), previous.Vote, weight)
	if replaced != nil {
		supports = removeSupport(supports, replaced.Vote, weight)
	}
	d.supportBuffer = supports
	isCited := slices.ContainsFunc(supports, func(support blockSupport) bool { return support.block.Supports(vote) })
	majority := d.findMajorityBlock(supports, d.Validators.TotalWeight-base.faultyWeight)
	return vote == majority || (isCited && vote.Supports(majority))
}

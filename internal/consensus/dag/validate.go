package dag

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Candidate is a unit as it is sent and stored, before validation.
type Candidate struct {
	Header    chain.Header
	Citations *Citations
	// Block is set if and only if Header.Body.HasBlock is.
	Block  *chain.Block
	Window *WindowCertificate
	// Attestation is empty unless Citations.Proposal is set.
	Attestation []byte
}

// GetSharedSize returns the approximate memory of the fields that the candidates of one body in
// one message share.
func (c *Candidate) GetSharedSize() int {
	size := 256 + 4*len(c.Citations.Entries) + 34*len(c.Citations.IDs) + len(c.Attestation)
	if c.Block != nil {
		size += c.Block.EstimateMemory()
	}
	return size
}

// MissingError reports a dependency that the DAG lacks: a unit of Validator at
// Entry, or evidence against it if Entry is Faulty.
type MissingError struct {
	Validator chain.ValidatorIndex
	Entry     Entry
}

func (e *MissingError) Error() string {
	return fmt.Sprintf("missing entry %d of validator %d", e.Entry, e.Validator)
}

// ErrAmbiguous reports citations whose sequences resolve to other units than
// the panorama hash covers. Either side may be on another branch of a fork, so
// it does not prove that the sender is at fault.
var ErrAmbiguous = errors.New("citations do not match the panorama hash")

// checkedBody is a header body that passed the rules that do not depend on the creator.
type checkedBody struct {
	// Panorama is the base of Proposal if that is set.
	Panorama        *Panorama
	Vote, Finalized *Block
	// Proposal and Attestation belong to a shared-body confirmation, and are otherwise nil.
	Proposal    *Unit
	Attestation []byte

	// isVoteAllowedByBase is the result of rule V3 for the creators whose previous unit Proposal cites.
	isVoteAllowedByBase bool
	body                *chain.HeaderBody
	slot                chain.Slot
	// groupIndex is the body's index in DAG.citedGroups while stamp equals DAG.stamp.
	stamp, groupIndex uint32
}

func newRuleError(rule, format string, arguments ...any) error {
	return fmt.Errorf("%w unit: rule %s: %s", chain.ErrInvalid, rule, fmt.Sprintf(format, arguments...))
}

// GetCandidate returns the form in which unit is sent and stored.
func (d *DAG) GetCandidate(unit *Unit, citations *Citations) *Candidate {
	candidate := &Candidate{
		Header: unit.Header, Citations: citations, Window: d.GetSentCertificate(unit), Attestation: unit.Attestation,
	}
	if unit.Body.HasBlock {
		candidate.Block = unit.Vote.Header
	}
	return candidate
}

// Add validates a new candidate whose signatures were verified, and stores it.
// The error is a *MissingError, ErrAmbiguous, or wraps chain.ErrInvalid. The
// caller decides on admission, and marks the creator faulty before it adds a fork.
// Add keeps no reference to candidate itself.
func (d *DAG) Add(candidate *Candidate) (*Unit, error) {
	header := &candidate.Header
	checked := d.findBody(&header.Body.Hash)
	isNewBody := checked == nil
	if isNewBody {
		var err error
		if checked, err = d.checkBody(candidate); err != nil {
			return nil, err
		}
	}
	// The unit leaves the free list only in insertUnit, so an invalid one takes no memory.
	if len(d.freeUnits) == 0 {
		// The allocator rounds the size up, by a seventh at 300 validators.
		d.freeUnits = slices.Grow(d.freeUnits, d.Validators.Len())
		d.freeUnits = d.freeUnits[:cap(d.freeUnits)]
	}
	unit := &d.freeUnits[0]
	*unit = Unit{Header: *header, checkedBody: checked}
	unit.Body = checked.body
	if checked.Proposal == nil {
		unit.PreviousUnit = d.GetCited(checked.Panorama, header.Creator)
	} else if err := d.linkSharedUnit(unit); err != nil {
		return nil, err
	}
	if err := d.checkCreator(unit); err != nil {
		return nil, err
	}
	if !d.isSequenceBacked(unit.Panorama, unit.Creator, Entry(unit.Sequence)) {
		if err := d.addWindowCertificate(unit, candidate.Window); err != nil {
			return nil, err
		}
	}
	if isNewBody {
		d.insertBody(checked)
	}
	d.lastBody = checked
	d.insertUnit(unit)
	return unit, nil
}

// findBody returns the stored body with hash, or nil.
func (d *DAG) findBody(hash *chain.Hash) *checkedBody {
	if d.lastBody != nil && d.lastBody.body.Hash == *hash {
		return d.lastBody
	}
	return d.bodies[*hash]
}

// checkBody checks the rules that depend only on the header body and the block.
func (d *DAG) checkBody(candidate *Candidate) (*checkedBody, error) {
	body := candidate.Header.Body
	if body.Era != d.Start.Era || body.EraID != d.Start.ID {
		return nil, newRuleError("V0", "era %d with id %s, expected era %d with id %s", body.Era, body.EraID, d.Start.Era, d.Start.ID)
	}
	if candidate.Citations.Proposal != nil {
		return d.checkSharedBody(candidate)
	}
	panorama, err := d.resolveClosed(body.PanoramaHash, candidate.Citations)
	if err != nil {
		return nil, err
	}
	if panorama.MaxSlot > body.GetSlot() || !d.AllowsSlot(panorama, body.GetSlot()) {
		return nil, newRuleError("V2", "a %s of round %d cites weight %d of round %d", body.Phase, body.Round, panorama.MaxRoundWeight, panorama.MaxRound)
	}
	vote := d.blocks[body.Vote]
	if body.HasBlock {
		if err := d.checkBlock(candidate.Block, body, panorama); err != nil {
			return nil, err
		}
		nextEpoch, err := d.checkEraEnd(panorama, candidate.Block)
		if err != nil {
			return nil, err
		}
		if vote == nil {
			vote = newBlock(candidate.Block, panorama.Majority, len(d.blocks))
			vote.NextEpoch = nextEpoch
		}
	} else if vote == nil || !d.AllowsVote(panorama, vote) {
		return nil, newRuleError("V3", "vote %s is not allowed with majority block %s", body.Vote, panorama.Majority.ID)
	}
	return d.checkFinalized(body, panorama, vote)
}

// checkFinalized checks that vote supports the finalized block of body, which completes its rules.
func (d *DAG) checkFinalized(body *chain.HeaderBody, panorama *Panorama, vote *Block) (*checkedBody, error) {
	finalized := d.blocks[body.Finalized]
	if body.Finalized == vote.ID {
		finalized = vote
	}
	if finalized == nil || !vote.Supports(finalized) {
		return nil, newRuleError("V4", "vote %s does not support finalized block %s", body.Vote, body.Finalized)
	}
	return &checkedBody{Panorama: panorama, Vote: vote, Finalized: finalized, body: body, slot: body.GetSlot()}, nil
}

// resolveClosed returns the panorama with hash, and checks it if it is new.
func (d *DAG) resolveClosed(hash chain.Hash, citations *Citations) (*Panorama, error) {
	if stored := d.panoramas[hash]; stored != nil {
		return stored, nil
	}
	panorama, err := d.Resolve(citations)
	if err != nil {
		return nil, err
	}
	if panorama.Hash != hash {
		return nil, ErrAmbiguous
	}
	for index, standing := range d.Start.Standings {
		if standing.Banned && panorama.GetEntries()[index] != Faulty {
			return nil, newRuleError("V0", "banned validator %d is not marked faulty", index)
		}
	}
	if !d.isClosed(panorama) {
		return nil, newRuleError("V1", "panorama %s does not cover the panorama of a cited unit", hash)
	}
	return panorama, nil
}

// AllowsVote checks rule V3 for a unit that does not introduce a block.
func (d *DAG) AllowsVote(panorama *Panorama, vote *Block) bool {
	if vote == panorama.Majority {
		return true
	}
	if !vote.Supports(panorama.Majority) {
		return false
	}
	if panorama.latest != nil && panorama.latest.Vote.Supports(vote) {
		return true
	}
	for index := range panorama.GetEntries() {
		if unit := d.GetCited(panorama, chain.ValidatorIndex(index)); unit != nil && unit.Vote.Supports(vote) {
			return true
		}
	}
	return false
}

// checkBlock checks rule V3 for a proposal with a new block, and the block's own fields.
func (d *DAG) checkBlock(block *chain.Block, body *chain.HeaderBody, panorama *Panorama) error {
	parent := panorama.Majority
	if block.ID != body.Vote || block.Parent != parent.ID || block.Height != parent.Height+1 || parent.IsLastOfEra() {
		return newRuleError("V3", "block %s at height %d does not extend majority block %s within the era", block.ID, block.Height, parent.ID)
	}
	if block.Era != body.Era || block.EraID != body.EraID || block.Round != body.Round {
		return newRuleError("V0", "block of era %d and round %d in a proposal of round %d", block.Era, block.Round, body.Round)
	}
	if block.Rules != d.Start.Rules {
		return newRuleError("V0", "block has rules version %d in an era of version %d", block.Rules, d.Start.Rules)
	}
	for _, evidence := range block.Evidence {
		if panorama.GetEntries()[evidence.GetValidator()] != Faulty {
			return newRuleError("V0", "block has evidence against validator %d, which the proposal does not mark faulty", evidence.GetValidator())
		}
	}
	if block.Time < parent.Time {
		return newRuleError("V0", "block has the time %d, expected at least its parent's %d", block.Time, parent.Time)
	}
	if err := parent.Leases.CheckRequests(block.LeaseRequests); err != nil {
		return newRuleError("V0", "%v", err)
	}
	return nil
}

// checkCreator checks the rules that tie a unit to its creator's chain.
func (d *DAG) checkCreator(unit *Unit) error {
	body, previous := unit.Body, unit.PreviousUnit
	var previousID chain.Hash
	if previous != nil {
		previousID = previous.ID
	}
	hasOwnEntry := unit.Proposal != nil || unit.Panorama.GetEntries()[unit.Creator] == Entry(unit.Sequence)
	if !hasOwnEntry || unit.Previous != previousID {
		return newRuleError("V0", "validator %d at sequence %d does not cite its previous unit", unit.Creator, unit.Sequence)
	}
	if body.HasBlock && unit.Vote.Header.Proposer != unit.Creator {
		return newRuleError("V0", "validator %d proposes a block of validator %d", unit.Creator, unit.Vote.Header.Proposer)
	}
	if body.Phase == chain.PhaseProposal && !d.schedule.IsLeader(body.Round, unit.Creator) {
		return newRuleError("V2", "validator %d is no leader of round %d", unit.Creator, body.Round)
	}
	if !IsSlotOpen(previous, body.Round, body.Phase) {
		return newRuleError("V2", "a %s of round %d follows a %s of round %d", body.Phase, body.Round, previous.Body.Phase, previous.Body.Round)
	}
	if previous != nil && !unit.Finalized.Supports(previous.Finalized) {
		return newRuleError("V4", "finalized block %s does not extend %s", unit.Finalized.ID, previous.Finalized.ID)
	}
	return nil
}

// IsSlotOpen reports whether rule V2 lets a unit of round and phase follow previous, which may be nil.
func IsSlotOpen(previous *Unit, round chain.Round, phase chain.Phase) bool {
	if previous == nil || round > previous.Body.Round {
		return true
	}
	return round == previous.Body.Round && phase == chain.PhaseWitness && previous.Body.Phase != chain.PhaseWitness
}

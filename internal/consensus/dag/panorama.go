package dag

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Entry is one validator's entry in a panorama: None, Faulty, or the sequence
// of the cited unit plus one. On one chain, a greater entry covers a lesser one.
type Entry uint32

const (
	// None cites no unit.
	None Entry = 0
	// Faulty marks an equivocator.
	Faulty Entry = math.MaxUint32
)

// IsCorrect reports whether the entry cites a unit.
func (e Entry) IsCorrect() bool { return e != None && e != Faulty }

// Panorama is a resolved vector of citations, shared by all units that have it.
type Panorama struct {
	Hash chain.Hash
	// Index numbers the panoramas of stored units densely from 0.
	Index int
	// Majority is the majority block of rule V3.
	Majority *Block
	// MaxSlot is the latest slot of a cited unit, and MaxRound its round.
	MaxSlot  chain.Slot
	MaxRound chain.Round
	// MaxRoundWeight is the weight of the cited units of MaxRound.
	MaxRoundWeight chain.Weight

	// entries is nil while the panorama is compacted. compact is nil if it never will be.
	entries []Entry
	compact *compactEntries
	// forks holds the cited units that are not on a first chain, by ascending creator.
	forks []*Unit
	// latest is the body of a cited unit at MaxSlot, or nil.
	latest *checkedBody
	// quorumPanorama is nil, or the panorama that cited units of a quorum have.
	quorumPanorama *Panorama
	// faultyWeight is the weight of the Faulty entries.
	faultyWeight chain.Weight
	// proposal and supports are set only in a base. supports has the weight of each cited vote.
	proposal *Unit
	supports []blockSupport
	stamp    uint32
}

// GetFaultyWeight returns the weight of the Faulty entries.
func (p *Panorama) GetFaultyWeight() chain.Weight { return p.faultyWeight }

// ExplicitID identifies the unit that an entry cites where forks make its sequence ambiguous.
type ExplicitID struct {
	Validator chain.ValidatorIndex
	ID        chain.Hash
}

// Citations is a panorama as it is sent and stored: not yet resolved to units,
// and authenticated only by the panorama hash in the header.
type Citations struct {
	Entries []Entry
	// IDs are in ascending order of validator.
	IDs []ExplicitID
	// Proposal is set, instead of the other fields, for a shared-body confirmation.
	Proposal *ProposalReference
}

// PanoramaHasher computes a panorama hash from the entries in validator order. Call Reset first.
type PanoramaHasher struct{ buffer []byte }

// Reset starts a new panorama.
func (h *PanoramaHasher) Reset() { h.buffer = append(h.buffer[:0], chain.DomainPanorama) }

// AddUnit adds a correct entry.
func (h *PanoramaHasher) AddUnit(id *chain.Hash) { h.buffer = append(append(h.buffer, 1), id[:]...) }

// AddEmpty adds None or Faulty.
func (h *PanoramaHasher) AddEmpty(entry Entry) { h.buffer = append(h.buffer, byte(entry&2)) }

// ComputeHash returns the hash of the entries added since Reset.
func (h *PanoramaHasher) ComputeHash() chain.Hash { return sha256.Sum256(h.buffer) }

// GetCited returns the unit that panorama cites for validator, or nil for None and Faulty.
func (d *DAG) GetCited(panorama *Panorama, validator chain.ValidatorIndex) *Unit {
	entry := panorama.GetEntries()[validator]
	if !entry.IsCorrect() {
		return nil
	}
	if len(panorama.forks) != 0 {
		if index, found := findFork(panorama.forks, validator); found {
			return panorama.forks[index]
		}
	}
	return d.chains[validator][entry-1]
}

func findFork(forks []*Unit, creator chain.ValidatorIndex) (index int, found bool) {
	return slices.BinarySearchFunc(forks, creator, func(fork *Unit, target chain.ValidatorIndex) int {
		return cmp.Compare(fork.Creator, target)
	})
}

// GetCitations returns the compact form of panorama, with ids for the validators that are faulty now.
func (d *DAG) GetCitations(panorama *Panorama) *Citations {
	if proposal := panorama.proposal; proposal != nil {
		return &Citations{Proposal: &ProposalReference{proposal.Creator, proposal.Sequence, proposal.ID}}
	}
	citations := &Citations{Entries: panorama.GetEntries()}
	if d.faultyWeight == 0 {
		return citations
	}
	for index, entry := range panorama.GetEntries() {
		if validator := chain.ValidatorIndex(index); d.faulty[index] && entry.IsCorrect() {
			citations.IDs = append(citations.IDs, ExplicitID{validator, d.GetCited(panorama, validator).ID})
		}
	}
	return citations
}

// Resolve returns the panorama that citations denote in this DAG, or a
// *MissingError. It takes ownership of citations.Entries.
func (d *DAG) Resolve(citations *Citations) (*Panorama, error) {
	panorama := &Panorama{entries: citations.Entries}
	explicit := citations.IDs
	// A missing unit is reported first, because it may cite a unit that the evidence would keep out.
	var missingEvidence error
	d.hasher.Reset()
	d.resetGroups()
	for index, entry := range citations.Entries {
		validator := chain.ValidatorIndex(index)
		var unit *Unit
		switch {
		case entry == Faulty && d.faulty[index]:
			panorama.faultyWeight += d.Validators.Weights[index]
			fallthrough
		case entry == None:
			d.hasher.AddEmpty(entry)
			continue
		case entry == Faulty:
			if missingEvidence == nil {
				missingEvidence = &MissingError{Validator: validator, Entry: Faulty}
			}
			continue
		case len(explicit) != 0 && explicit[0].Validator == validator:
			unit, explicit = d.FindUnit(validator, uint32(entry-1), explicit[0].ID), explicit[1:]
		case int(entry) <= len(d.chains[index]):
			unit = d.chains[index][entry-1]
		}
		if unit == nil {
			return nil, &MissingError{Validator: validator, Entry: entry}
		}
		if unit.IsFork {
			panorama.forks = append(panorama.forks, unit)
		}
		d.hasher.AddUnit(&unit.ID)
		d.addToGroup(unit.checkedBody, d.Validators.Weights[index])
	}
	if missingEvidence != nil {
		return nil, missingEvidence
	}
	panorama.Hash = d.hasher.ComputeHash()
	if stored := d.panoramas[panorama.Hash]; stored != nil {
		return stored, nil
	}
	d.citedGroups.owner = panorama
	d.summarizePanorama(panorama)
	return panorama, nil
}

// summarizePanorama sets the fields of panorama that follow from the cited units.
func (d *DAG) summarizePanorama(panorama *Panorama) {
	groups := d.groupCitedUnits(panorama)
	var heaviest citedGroup
	for _, group := range groups {
		if latest := panorama.latest; latest == nil || group.slot > latest.slot || (group.slot == latest.slot && group.Panorama.Index > latest.Panorama.Index) {
			panorama.latest, panorama.MaxSlot, panorama.MaxRound = group.checkedBody, group.slot, group.slot.GetRound()
		}
		if group.weight >= heaviest.weight {
			heaviest = group
		}
	}
	var sharingWeight chain.Weight
	for _, group := range groups {
		if group.slot.GetRound() == panorama.MaxRound {
			panorama.MaxRoundWeight += group.weight
		}
		if group.Panorama == heaviest.Panorama {
			sharingWeight += group.weight
		}
	}
	if d.Validators.IsQuorum(sharingWeight) {
		panorama.quorumPanorama = heaviest.Panorama
	}
	d.supportBuffer = d.sumSupports(panorama, d.supportBuffer[:0])
	panorama.Majority = d.findMajorityBlock(d.supportBuffer, d.Validators.TotalWeight-panorama.faultyWeight)
}

// sumSupports adds the votes of the units that panorama cites to supports.
func (d *DAG) sumSupports(panorama *Panorama, supports []blockSupport) []blockSupport {
	for _, group := range d.groupCitedUnits(panorama) {
		supports = addSupport(supports, group.Vote, group.weight)
	}
	return supports
}

// AllowsRound reports whether the citations entitle a unit to round under rule V2.
func (d *DAG) AllowsRound(panorama *Panorama, round chain.Round) bool {
	return round == panorama.MaxRound || (round == panorama.MaxRound+1 && d.Validators.IsQuorum(panorama.MaxRoundWeight))
}

// AllowsOpeningProposal reports whether a proposal of round 1 needs no units of round 0. The era's checkpoint is a quorum before it.
func (d *DAG) AllowsOpeningProposal() bool {
	return d.Start.Era > 0 && d.Start.Rules >= chain.RulesVersion2
}

// AllowsSlot is AllowsRound with the exception for an opening proposal.
func (d *DAG) AllowsSlot(panorama *Panorama, slot chain.Slot) bool {
	return d.AllowsRound(panorama, slot.GetRound()) || (slot == chain.NewSlot(1, chain.PhaseProposal) && d.AllowsOpeningProposal())
}

// coversPanorama reports whether every entry of upper covers the same entry of lower.
func (d *DAG) coversPanorama(upper, lower *Panorama) bool {
	return d.coversPanoramaExcept(upper, lower, -1)
}

// coversPanoramaExcept is coversPanorama without the entry at ignoredIndex.
func (d *DAG) coversPanoramaExcept(upper, lower *Panorama, ignoredIndex int) bool {
	lowerEntries := lower.GetEntries()
	upperEntries := upper.GetEntries()[:len(lowerEntries)]
	for index, entry := range lowerEntries {
		if upperEntries[index] < entry && index != ignoredIndex {
			return false
		}
	}
	for _, forks := range [2][]*Unit{upper.forks, lower.forks} {
		for _, fork := range forks {
			high, low := d.GetCited(upper, fork.Creator), d.GetCited(lower, fork.Creator)
			if high != nil && int(fork.Creator) != ignoredIndex && !d.coversUnit(high, low) {
				return false
			}
		}
	}
	return true
}

// isClosed checks rule V1. A stored panorama is closed, so once panorama covers
// that of its latest cited unit, only the entries that differ need a check.
func (d *DAG) isClosed(panorama *Panorama) bool {
	if panorama.latest == nil || d.panoramas[panorama.Hash] != nil {
		return true
	}
	base := panorama.latest.Panorama
	if !d.coversPanorama(panorama, base) {
		return false
	}
	d.stamp++
	base.stamp = d.stamp
	baseEntries, hasForks := base.GetEntries(), len(panorama.forks)+len(base.forks) != 0
	for index, entry := range panorama.GetEntries() {
		if entry == baseEntries[index] && !hasForks {
			continue
		}
		validator := chain.ValidatorIndex(index)
		unit := d.GetCited(panorama, validator)
		if unit == nil || unit.Panorama.stamp == d.stamp || unit == d.GetCited(base, validator) {
			continue
		}
		unit.Panorama.stamp = d.stamp
		if !d.coversPanorama(panorama, unit.Panorama) {
			return false
		}
	}
	return true
}

package admission

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// Equivocator is the record of one validator against which evidence is held.
type Equivocator struct {
	Evidence *chain.Evidence
	// Position is the number of units in the DAG when the evidence was recorded.
	Position uint32
	// Tip is the last unit accepted before then, or nil.
	Tip *dag.Unit

	// ownGrants has the proofs for the pages of the first chain, up to Tip, that a quorum has endorsed.
	ownGrants map[wire.TipPage]*Grant
}

// EndorsedSet is a tip set with a quorum's endorsements.
type EndorsedSet struct {
	Set          wire.TipSet
	Endorsements chain.QuorumSignatures
}

// Grant is the proof that admits the units of one branch.
type Grant struct {
	Endorsed *EndorsedSet
	Branch   wire.Branch
	tipID    chain.Hash
}

type grantKey struct {
	tipID chain.Hash
	page  wire.TipPage
}

func (g *Grant) getTipKey() grantKey { return grantKey{g.tipID, g.Endorsed.Set.Page} }

// Grants maps the ids of units to the proofs that admit them.
type Grants map[chain.Hash]*Grant

// Forks implements rule A2 for one era.
//
// Invariant: every accepted unit of an equivocator is at or below this node's
// own tip, or has a grant. So the node can prove each of them to any peer,
// after at most one collection of endorsements per page.
type Forks struct {
	graph        *dag.DAG
	equivocators []*Equivocator
	recorded     []chain.ValidatorIndex
	grants       map[*dag.Unit]*Grant
	endorsedSets map[chain.Hash]*EndorsedSet
	// grantsByTip lets the units of all messages share one branch per tip.
	grantsByTip map[grantKey]*Grant
}

// NewForks returns the state without evidence.
func NewForks(graph *dag.DAG) *Forks {
	return &Forks{
		graph: graph, equivocators: make([]*Equivocator, graph.Validators.Len()),
		grants: map[*dag.Unit]*Grant{}, endorsedSets: map[chain.Hash]*EndorsedSet{}, grantsByTip: map[grantKey]*Grant{},
	}
}

// GetEquivocator returns the record against validator, or nil.
func (f *Forks) GetEquivocator(validator chain.ValidatorIndex) *Equivocator {
	return f.equivocators[validator]
}

// ListEquivocators returns the validators with a record, in the order of recording.
func (f *Forks) ListEquivocators() []chain.ValidatorIndex { return f.recorded }

// Record stores the first evidence against a validator and fixes this node's tip for it.
func (f *Forks) Record(evidence *chain.Evidence) bool {
	validator := evidence.GetValidator()
	if f.equivocators[validator] != nil {
		return false
	}
	f.equivocators[validator] = &Equivocator{
		Evidence: evidence, Position: uint32(len(f.graph.GetUnits())), Tip: f.graph.GetLatest(validator),
		ownGrants: map[wire.TipPage]*Grant{},
	}
	f.recorded = append(f.recorded, validator)
	f.graph.MarkFaulty(validator)
	return true
}

// IsEndorsedSetKnown reports whether the endorsements of the set with digest need no second check.
func (f *Forks) IsEndorsedSetKnown(digest chain.Hash) bool { return f.endorsedSets[digest] != nil }

// AddProof adds to grants the units that proof admits.
func (f *Forks) AddProof(grants Grants, proof *wire.TipProof) error {
	endorsed := f.endorsedSets[proof.Set.ComputeDigest(f.graph.Start.ID)]
	if endorsed == nil {
		endorsed = &EndorsedSet{proof.Set, proof.Endorsements}
	}
	for _, branch := range proof.Branches {
		ids := branch.ComputeIDs()
		tip := wire.Tip{Equivocator: branch.Equivocator, UnitID: ids[len(ids)-1]}
		if !slices.Contains(proof.Set.Tips, tip) {
			return fmt.Errorf("%w: branch of validator %d does not end in a tip of validator %d", chain.ErrInvalid, branch.Equivocator, proof.Set.Signer)
		}
		grant := &Grant{endorsed, branch, tip.UnitID}
		if stored := f.grantsByTip[grant.getTipKey()]; stored != nil {
			grant = stored
		}
		if branch.FirstSequence < grant.Branch.FirstSequence {
			grant.Branch = branch
		}
		for _, id := range ids {
			grants[id] = grant
		}
	}
	return nil
}

// SetGrant keeps the proof that admitted unit.
func (f *Forks) SetGrant(unit *dag.Unit, grant *Grant) {
	f.grants[unit] = grant
	if key := grant.getTipKey(); f.grantsByTip[key] != grant {
		f.grantsByTip[key] = grant
		f.endorsedSets[grant.Endorsed.Set.ComputeDigest(f.graph.Start.ID)] = grant.Endorsed
	}
}

// GetGrant returns the proof that admitted unit, or nil if it was accepted without evidence.
func (f *Forks) GetGrant(unit *dag.Unit) *Grant { return f.grants[unit] }

// GetOwnGrant returns the proof for unit, which is at or below this node's tip, or nil if its page is not endorsed.
func (f *Forks) GetOwnGrant(unit *dag.Unit) *Grant {
	if equivocator := f.equivocators[unit.Creator]; equivocator != nil {
		return equivocator.ownGrants[wire.GetTipPage(unit.Sequence)]
	}
	return nil
}

// listOwnUnits returns the units of page that are at or below this node's tip for equivocator.
func (f *Forks) listOwnUnits(equivocator *Equivocator, page wire.TipPage) []*dag.Unit {
	tip, first := equivocator.Tip, page.GetFirstSequence()
	if tip == nil || tip.Sequence < first {
		return nil
	}
	return f.graph.GetChain(tip.Creator)[first:min(tip.Sequence+1, first+wire.TipPageSize)]
}

// BuildTipSet returns this node's tips in page that are not endorsed, or nil.
func (f *Forks) BuildTipSet(self chain.ValidatorIndex, page wire.TipPage) *wire.TipSet {
	set := &wire.TipSet{Signer: self, Page: page}
	for _, equivocator := range f.equivocators {
		if equivocator == nil || equivocator.ownGrants[page] != nil {
			continue
		}
		if units := f.listOwnUnits(equivocator, page); len(units) != 0 {
			last := units[len(units)-1]
			set.Tips = append(set.Tips, wire.Tip{Equivocator: last.Creator, UnitID: last.ID})
		}
	}
	if len(set.Tips) == 0 {
		return nil
	}
	return set
}

// SetOwnEndorsements stores the proof for own, a result of BuildTipSet. endorsed includes its tips.
func (f *Forks) SetOwnEndorsements(own *wire.TipSet, endorsed *EndorsedSet) {
	for _, tip := range own.Tips {
		f.equivocators[tip.Equivocator].ownGrants[own.Page] = f.BuildOwnGrant(tip, endorsed)
	}
}

// BuildOwnGrant links this node's first chain to tip, which is from BuildTipSet and is part of endorsed.
func (f *Forks) BuildOwnGrant(tip wire.Tip, endorsed *EndorsedSet) *Grant {
	page := endorsed.Set.Page
	grant := &Grant{endorsed, wire.Branch{Equivocator: tip.Equivocator, FirstSequence: page.GetFirstSequence()}, tip.UnitID}
	for _, unit := range f.listOwnUnits(f.equivocators[tip.Equivocator], page) {
		grant.Branch.BodyHashes = append(grant.Branch.BodyHashes, unit.Body.Hash)
	}
	return grant
}

// FindProof returns the proof that admitted unit, else the one for this node's own tip, else nil.
func (f *Forks) FindProof(unit *dag.Unit) *Grant {
	if f.equivocators[unit.Creator] == nil {
		return nil
	}
	return cmp.Or(f.GetGrant(unit), f.GetOwnGrant(unit))
}

// BuildProofs returns the proofs that admit the units with the given grants,
// one per endorsed set. Each branch starts at its lowest unit in units.
func BuildProofs(units []*dag.Unit, getGrant func(*dag.Unit) *Grant) []*wire.TipProof {
	var proofs []*wire.TipProof
	proofBySet, hasBranch := map[*EndorsedSet]*wire.TipProof{}, map[grantKey]bool{}
	for _, unit := range units {
		grant := getGrant(unit)
		// units is in acceptance order, so the first unit of a branch is its lowest.
		if grant == nil || hasBranch[grant.getTipKey()] {
			continue
		}
		hasBranch[grant.getTipKey()] = true
		proof := proofBySet[grant.Endorsed]
		if proof == nil {
			proof = &wire.TipProof{Set: grant.Endorsed.Set, Endorsements: grant.Endorsed.Endorsements}
			proofBySet[grant.Endorsed], proofs = proof, append(proofs, proof)
		}
		proof.Branches = append(proof.Branches, wire.Branch{
			Equivocator: unit.Creator, FirstSequence: unit.Sequence, Previous: unit.Previous,
			BodyHashes: grant.Branch.BodyHashes[unit.Sequence-grant.Branch.FirstSequence:],
		})
	}
	return proofs
}

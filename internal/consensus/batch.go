package consensus

import (
	"cmp"
	"iter"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxPageUnits limits the units of one batch. With a proof for each unit and
	// evidence against each validator, the batch stays within wire.MaxBatchItems.
	maxPageUnits = 1536
	// maxPageBytes limits the approximate size of the units of one batch, with their proofs.
	maxPageBytes = 512 << 10
)

func sortByPosition(units []*dag.Unit) {
	slices.SortFunc(units, func(a, b *dag.Unit) int { return cmp.Compare(a.Position, b.Position) })
}

// countPageUnits returns how many of the first units fit in one batch of about byteLimit: at least one.
func (c *Core) countPageUnits(units []*dag.Unit, byteLimit int, getGrant func(*dag.Unit) *admission.Grant) int {
	quorumBytes, equivocators := 66*c.validators.Len(), c.forks.ListEquivocators()
	bodyBytes := max(maxPageBytes/wire.MaxBatchBodies, chain.HeaderBodySize+2*c.validators.Len()) + 2*len(equivocators)
	// A batch omits an explicit id that equals its last one for that validator.
	lastCited := make([]*dag.Unit, len(equivocators))
	bodies, sets, grants := map[*chain.HeaderBody]bool{}, map[*admission.EndorsedSet]bool{}, map[*admission.Grant]bool{}
	size := 0
	for count, unit := range units {
		size += chain.MinHeaderFieldsSize
		if !bodies[unit.Body] {
			bodies[unit.Body], size = true, size+bodyBytes+len(unit.Attestation)
			for index, validator := range equivocators {
				if cited := c.graph.GetCited(unit.Panorama, validator); cited != nil && cited != lastCited[index] {
					lastCited[index], size = cited, size+len(cited.ID)
				}
			}
		}
		if c.graph.GetSentCertificate(unit) != nil {
			size += quorumBytes
		}
		if grant := getGrant(unit); grant != nil && !grants[grant] {
			grants[grant], size = true, size+32*len(grant.Branch.BodyHashes)
			if !sets[grant.Endorsed] {
				sets[grant.Endorsed], size = true, size+quorumBytes
			}
		}
		if count == maxPageUnits || (size > byteLimit && count > 0) {
			return count
		}
	}
	return len(units)
}

// buildBatch lists units, which are in acceptance order, after their proofs.
// Each record of equivocators stands where this node recorded it, so that the
// receiver can accept the earlier units of that validator without a proof.
func (c *Core) buildBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant func(*dag.Unit) *admission.Grant) wire.Batch {
	itemCount, items := c.iterateBatch(units, equivocators, getGrant)
	batch, candidates := make(wire.Batch, 0, itemCount), make([]dag.Candidate, 0, len(units))
	for item := range items {
		if item.Unit != nil {
			candidates = append(candidates, *item.Unit)
			item.Unit = &candidates[len(candidates)-1]
		}
		batch = append(batch, item)
	}
	return batch
}

// iterateBatch yields the items of buildBatch. Each unit overwrites the candidate of the one before.
func (c *Core) iterateBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant func(*dag.Unit) *admission.Grant) (itemCount int, items iter.Seq[wire.Item]) {
	proofs := admission.BuildProofs(units, getGrant)
	return len(proofs) + len(units) + len(equivocators), func(yield func(wire.Item) bool) {
		for _, proof := range proofs {
			if !yield(wire.Item{Proof: proof}) {
				return
			}
		}
		var candidate dag.Candidate
		citations := map[*dag.Panorama]*dag.Citations{}
		for units, equivocators := units, equivocators; len(units)+len(equivocators) != 0; {
			item := wire.Item{Unit: &candidate}
			if len(equivocators) != 0 && (len(units) == 0 || equivocators[0].Position <= units[0].Position) {
				item, equivocators = wire.Item{Evidence: equivocators[0].Evidence}, equivocators[1:]
			} else {
				panorama := units[0].Panorama
				if citations[panorama] == nil {
					citations[panorama] = c.graph.GetCitations(panorama)
				}
				candidate, units = *c.graph.GetCandidate(units[0], citations[panorama]), units[1:]
			}
			if !yield(item) {
				return
			}
		}
	}
}

// buildBundle returns proposal with the part of its downset that the peers do not hold yet.
func (c *Core) buildBundle(proposal *dag.Unit) wire.Batch {
	base, units := c.base, []*dag.Unit{proposal}
	if base != nil && (base.Creator != c.config.Self || base == c.leaderWitness) && !c.isCitedByQuorum(base, proposal.Panorama) {
		base = c.previousBase
	}
	if c.config.Timing.Mode == ModePipelined {
		units = c.graph.CollectDownset(units, func(unit *dag.Unit) bool { return isBelow(unit, base) })
		sortByPosition(units)
		// Peers fetch the oldest units if not all fit.
		slices.Reverse(units)
		units = units[:c.countPageUnits(units, maxPageBytes, c.forks.GetGrant)]
		slices.Reverse(units)
	}
	return c.buildBatch(units, c.listUnsharedEquivocators(base), c.forks.GetGrant)
}

// isBelow reports whether unit is probably base or in its downset. For a
// validator that base marks faulty, the acceptance order has to stand in.
func isBelow(unit, base *dag.Unit) bool {
	if base == nil || unit.Position > base.Position {
		return false
	}
	return unit == base || unit.GetEntry() <= base.Panorama.GetEntries()[unit.Creator]
}

func (c *Core) isCitedByQuorum(unit *dag.Unit, panorama *dag.Panorama) bool {
	var weight chain.Weight
	for index, validatorWeight := range c.validators.Weights {
		cited := c.graph.GetCited(panorama, chain.ValidatorIndex(index))
		if cited != nil && cited.HasCited(unit) {
			weight += validatorWeight
		}
	}
	return c.validators.IsQuorum(weight)
}

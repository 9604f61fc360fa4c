package consensus

import (
	"cmp"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxPageUnits limits the units of one batch, except in a response to a peer that joins the era.
	maxPageUnits = 1536
	// maxPageBytes limits the approximate size of the units of one batch, with their proofs.
	maxPageBytes = 512 << 10
	// maxForkedBundleBytes applies to the bundle after an equivocating leader, which can have a fork and a body per validator.
	// Receivers that lack any of them fetch for longer than a timeout.
	maxForkedBundleBytes = 1 << 20
)

func sortByPosition(units []*dag.Unit) {
	slices.SortFunc(units, func(a, b *dag.Unit) int { return cmp.Compare(a.Position, b.Position) })
}

// countPageUnits returns how many of the first units fit in one batch of about byteLimit: at least one.
func (c *Core) countPageUnits(units []*dag.Unit, byteLimit int, getGrant func(*dag.Unit) *admission.Grant) int {
	quorumBytes, equivocators := 66*c.validators.Len(), c.forks.ListEquivocators()
	bodyBytes := max(max(byteLimit, maxPageBytes)/wire.MaxBatchBodies, chain.HeaderBodySize+2*c.validators.Len()) + 2*len(equivocators)
	// A batch omits an explicit id that equals its last one for that validator.
	lastCited := make([]*dag.Unit, len(equivocators))
	bodies, sets, grants := map[*chain.HeaderBody]bool{}, map[*admission.EndorsedSet]bool{}, map[*admission.Grant]bool{}
	size := 0
	for count, unit := range units {
		size += chain.MinHeaderFieldsSize
		if (count == 0 || unit.Body != units[count-1].Body) && !bodies[unit.Body] {
			bodies[unit.Body], size = true, size+bodyBytes+len(unit.Attestation)
			if unit.Body.HasBlock {
				size += unit.Vote.Header.EstimateListsSize()
			}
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
			grants[grant], size = true, size+40+32*len(grant.Branch.BodyHashes)
			if !sets[grant.Endorsed] {
				sets[grant.Endorsed], size = true, size+quorumBytes+34*len(grant.Endorsed.Set.Tips)
			}
		}
		// Each grant may need a proof, and each equivocator a record.
		if count+len(grants)+len(equivocators) >= wire.MaxBatchItems || (size > byteLimit && count > 0) {
			return count
		}
	}
	return len(units)
}

// grantFunc returns the proof that admits a unit, or nil.
type grantFunc = func(*dag.Unit) *admission.Grant

// buildBatch lists units, which are in acceptance order, each as an item of its own.
func (c *Core) buildBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant grantFunc) wire.Batch {
	return c.buildColumnBatch(units, equivocators, getGrant, func(*dag.Unit) bool { return false })
}

// buildColumnBatch lists units, which are in acceptance order, after their proofs. It uses columns
// for the confirmations of the proposals for which isResolvable is true. Each record of equivocators
// stands where this node recorded it, so that the receiver can accept the earlier units of that
// validator without a proof.
func (c *Core) buildColumnBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant grantFunc,
	isResolvable func(proposal *dag.Unit) bool) wire.Batch {
	builder := batchBuilder{graph: c.graph, isResolvable: isResolvable, citations: map[*dag.Panorama]*dag.Citations{}}
	for _, proof := range admission.BuildProofs(units, getGrant) {
		builder.batch = append(builder.batch, wire.Item{Proof: proof})
	}
	for _, equivocator := range equivocators {
		count := sort.Search(len(units), func(index int) bool { return units[index].Position >= equivocator.Position })
		builder.addUnits(units[:count])
		builder.batch, units = append(builder.batch, wire.Item{Evidence: equivocator.Evidence}), units[count:]
	}
	builder.addUnits(units)
	return builder.batch
}

// batchBuilder appends the units of graph to batch.
type batchBuilder struct {
	graph        *dag.DAG
	isResolvable func(proposal *dag.Unit) bool
	citations    map[*dag.Panorama]*dag.Citations
	batch        wire.Batch
}

// addUnits appends units, which are in acceptance order. With columns it orders them by slot, and
// shared-body confirmations first within a slot. That is a topological order too: by rule V2 no unit
// cites a later slot, and a shared-body confirmation cites only earlier ones.
func (b *batchBuilder) addUnits(units []*dag.Unit) {
	groups := b.groupUnits(units)
	if len(groups) < len(units) {
		getOrder := func(unit *dag.Unit) chain.Slot {
			if unit.Proposal != nil {
				return 2 * unit.Body.GetSlot()
			}
			return 2*unit.Body.GetSlot() + 1
		}
		slices.SortStableFunc(groups, func(a, b []*dag.Unit) int { return cmp.Compare(getOrder(a[0]), getOrder(b[0])) })
	}
	for _, group := range groups {
		template, members := b.addUnit(group[0]), group[1:]
		if bitmapSize := b.graph.Validators.Len() / 8; len(members)*wire.MinLinkSize > bitmapSize {
			b.batch = append(b.batch, wire.Item{Column: b.graph.BuildColumn(template, members)})
			continue
		}
		for _, unit := range members {
			b.addUnit(unit)
		}
	}
}

// groupUnits returns one group for the units of each possible column, and one for each other unit.
func (b *batchBuilder) groupUnits(units []*dag.Unit) (groups [][]*dag.Unit) {
	const noColumn = -1
	groupIndexes := map[*chain.HeaderBody]int{}
	for position, unit := range units {
		// Only a fork can have the creator and the body of another unit.
		if unit.Proposal != nil && !unit.IsFork && b.graph.GetSentCertificate(unit) == nil {
			index, isKnownBody := groupIndexes[unit.Body]
			switch {
			case isKnownBody && index != noColumn:
				groups[index] = append(groups[index], unit)
				continue
			case !isKnownBody && b.isResolvable(unit.Proposal):
				groupIndexes[unit.Body] = len(groups)
			default:
				groupIndexes[unit.Body] = noColumn
			}
		}
		groups = append(groups, slices.Clip(units[position:position+1]))
	}
	return groups
}

func (b *batchBuilder) addUnit(unit *dag.Unit) *dag.Candidate {
	if b.citations[unit.Panorama] == nil {
		b.citations[unit.Panorama] = b.graph.GetCitations(unit.Panorama)
	}
	candidate := b.graph.GetCandidate(unit, b.citations[unit.Panorama])
	b.batch = append(b.batch, wire.Item{Unit: candidate})
	return candidate
}

// buildBundle returns proposal with the part of its downset that the peers do not hold yet.
func (c *Core) buildBundle(proposal *dag.Unit) wire.Batch {
	base, units := c.base, []*dag.Unit{proposal}
	byteLimit := maxPageBytes
	if c.followsEquivocator() {
		// Each peer may hold another fork of the base.
		base, byteLimit = c.previousBase, maxForkedBundleBytes
	} else if base != nil && !c.isCitedByQuorum(base, proposal.Panorama) {
		base = c.previousBase
	}
	units = c.graph.CollectDownset(units, func(unit *dag.Unit) bool { return isBelow(unit, base) })
	// Peers fetch the oldest units if not all fit.
	slices.Reverse(units)
	units = units[:min(maxPageUnits, c.countPageUnits(units, byteLimit, c.forks.FindProof))]
	slices.Reverse(units)
	// A receiver checks all signatures before it accepts a proposal of the same bundle.
	isResolvable := func(confirmed *dag.Unit) bool { return !slices.Contains(units, confirmed) }
	return c.buildColumnBatch(units, c.listUnsharedEquivocators(base), c.forks.FindProof, isResolvable)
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

package finality

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// column is a set of first-chain units that have one body, and so one slot, panorama and vote.
type column struct {
	panorama *dag.Panorama
	vote     *dag.Block
	creators bitmap
}

// indexedColumn holds all first-chain units of one body.
type indexedColumn struct {
	column
	// latestCreators has the creators, equivocators aside, that have no later unit.
	latestCreators bitmap
	// isLatest is set while the column is in voteIndex.latestColumns.
	isLatest bool
}

// blockSupport is level 0 of one block, and the weight of its senders.
type blockSupport struct {
	bottom level
	weight chain.Weight
}

// voteIndex groups the units of the first chains into columns, and keeps level 0 of every block.
// A unit costs one step for each block between its vote and the previous one.
type voteIndex struct {
	graph *dag.DAG
	// unitCount, equivocators and faultyWeight describe the part of graph that was read.
	unitCount    int
	equivocators bitmap
	faultyWeight chain.Weight

	// columnsBySlot is indexed by chain.Slot.
	columnsBySlot [][]*indexedColumn
	columnsByBody map[*chain.HeaderBody]*indexedColumn
	// latestByValidator is nil for an equivocator and for a validator without units.
	latestByValidator []*indexedColumn
	// latestColumns lists the distinct values of latestByValidator.
	latestColumns []*indexedColumn
	// supports is indexed by Block.Index. That of the era's genesis is unused.
	supports []blockSupport
	// quorumBlock is the highest block that the latest votes of a quorum support, or the era's genesis.
	quorumBlock *dag.Block
}

func newVoteIndex(graph *dag.DAG) *voteIndex {
	return &voteIndex{
		graph: graph, columnsByBody: map[*chain.HeaderBody]*indexedColumn{}, quorumBlock: graph.Genesis,
		latestByValidator: make([]*indexedColumn, graph.Validators.Len()),
		equivocators:      newBitmap(graph.Validators.Len()),
	}
}

// updateVotes reads the units and equivocators that were added since the last call.
func (v *voteIndex) updateVotes() {
	v.supports = extendSlice(v.supports, v.graph.GetBlockCount())
	if v.faultyWeight != v.graph.GetFaultyWeight() {
		v.faultyWeight = v.graph.GetFaultyWeight()
		v.removeEquivocators()
	}
	var lastBody *chain.HeaderBody
	var target *indexedColumn
	for _, unit := range v.graph.GetUnits()[v.unitCount:] {
		if slot := int(unit.Body.GetSlot()); slot >= len(v.columnsBySlot) {
			v.columnsBySlot = extendSlice(v.columnsBySlot, slot+1)
		}
		if v.graph.IsFaulty(unit.Creator) {
			continue
		}
		if unit.Body != lastBody {
			lastBody, target = unit.Body, v.openColumn(unit)
		}
		v.addUnit(unit, target)
	}
	v.unitCount = len(v.graph.GetUnits())
	v.latestColumns = slices.DeleteFunc(v.latestColumns, func(listed *indexedColumn) bool {
		listed.isLatest = !listed.latestCreators.isEmpty()
		return !listed.isLatest
	})
}

// extendSlice appends zero values to slice up to length.
func extendSlice[T any](slice []T, length int) []T {
	return append(slice, make([]T, max(0, length-len(slice)))...)
}

func (v *voteIndex) removeEquivocators() {
	for index, latest := range v.latestByValidator {
		validator := chain.ValidatorIndex(index)
		if !v.graph.IsFaulty(validator) {
			continue
		}
		v.equivocators.addValidator(validator)
		if latest != nil {
			v.removeSupport(validator, latest.vote, v.graph.Genesis)
			latest.latestCreators.removeValidator(validator)
			v.latestByValidator[index] = nil
		}
	}
}

// openColumn returns the column of the body of unit, and lists it among the latest ones.
func (v *voteIndex) openColumn(unit *dag.Unit) *indexedColumn {
	opened := v.columnsByBody[unit.Body]
	if opened == nil {
		count, slot := len(v.latestByValidator), unit.Body.GetSlot()
		opened = &indexedColumn{column: column{unit.Panorama, unit.Vote, newBitmap(count)},
			latestCreators: newBitmap(count)}
		v.columnsByBody[unit.Body] = opened
		v.columnsBySlot[slot] = append(v.columnsBySlot[slot], opened)
	}
	if !opened.isLatest {
		opened.isLatest, v.latestColumns = true, append(v.latestColumns, opened)
	}
	return opened
}

// addUnit makes unit, whose column is target, the latest one of its creator.
func (v *voteIndex) addUnit(unit *dag.Unit, target *indexedColumn) {
	creator, common := unit.Creator, v.graph.Genesis
	if previous := v.latestByValidator[creator]; previous != nil {
		previous.latestCreators.removeValidator(creator)
		common = previous.vote
		if common != target.vote.Parent {
			common = common.FindCommonAncestor(target.vote)
			v.removeSupport(creator, previous.vote, common)
		}
	}
	target.creators.addValidator(creator)
	target.latestCreators.addValidator(creator)
	v.latestByValidator[creator] = target
	for block := target.vote; block != common; block = block.Parent {
		support := &v.supports[block.Index]
		support.bottom.openCohort(unit.Body.GetSlot(), len(v.latestByValidator)).addValidator(creator)
		support.weight += v.graph.Validators.Weights[creator]
		if block.Height > v.quorumBlock.Height && v.graph.Validators.IsQuorum(support.weight) {
			v.quorumBlock = block
		}
	}
}

// removeSupport removes validator from level 0 of the blocks from vote down to above ancestor.
func (v *voteIndex) removeSupport(validator chain.ValidatorIndex, vote, ancestor *dag.Block) {
	for block := vote; block != ancestor; block = block.Parent {
		support := &v.supports[block.Index]
		support.bottom = slices.DeleteFunc(support.bottom, func(members cohort) bool {
			members.senders.removeValidator(validator)
			return members.senders.isEmpty()
		})
		support.weight -= v.graph.Validators.Weights[validator]
		if block == v.quorumBlock && !v.graph.Validators.IsQuorum(support.weight) {
			v.quorumBlock = block.Parent
		}
	}
}

// appendLatestColumns appends the latest unit of each validator but the equivocators, by column.
func (v *voteIndex) appendLatestColumns(columns []column) []column {
	for _, latest := range v.latestColumns {
		columns = append(columns, column{latest.panorama, latest.vote, latest.latestCreators})
	}
	return columns
}

package finality

import (
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// voteRun states that a validator's units from start to its latest all support
// the ancestor of its latest vote at depth blocks above the era's genesis.
type voteRun struct {
	start dag.Entry
	depth uint32
}

// voter summarizes the votes of one validator's first chain.
type voter struct {
	// runs ascend strictly in start and in depth.
	runs      []voteRun
	unitCount int
	vote      *dag.Block
	// group indexes voteIndex.groups, or is -1 if the validator does not count.
	group int
}

// voteGroup is the validators whose latest vote is block.
type voteGroup struct {
	block  *dag.Block
	weight chain.Weight
	// supportedDepth is the depth of the highest block that both block and a quorum support.
	supportedDepth uint32
}

// voteIndex finds the start of each validator's unbroken run of votes for a
// block without walking its chain. Each unit costs amortized constant time.
type voteIndex struct {
	graph  *dag.DAG
	voters []voter
	groups []voteGroup
}

func newVoteIndex(graph *dag.DAG) voteIndex {
	return voteIndex{graph: graph, voters: make([]voter, graph.Validators.Len())}
}

func (v *voteIndex) getDepth(block *dag.Block) uint32 {
	return uint32(block.Height - v.graph.Genesis.Height)
}

// updateVotes reads the units that were added since the last call, and returns the
// highest block that the latest votes of a quorum support, or the era's genesis.
func (v *voteIndex) updateVotes() *dag.Block {
	v.groups = v.groups[:0]
	var total chain.Weight
	for index, weight := range v.graph.Validators.Weights {
		validator, state := chain.ValidatorIndex(index), &v.voters[index]
		units := v.graph.GetChain(validator)
		if state.group = -1; len(units) == 0 || v.graph.IsFaulty(validator) {
			continue
		}
		for _, unit := range units[state.unitCount:] {
			v.addVote(state, unit.Vote)
		}
		state.group = slices.IndexFunc(v.groups, func(group voteGroup) bool { return group.block == state.vote })
		if state.group < 0 {
			state.group, v.groups = len(v.groups), append(v.groups, voteGroup{block: state.vote})
		}
		v.groups[state.group].weight += weight
		total += weight
	}
	if !v.graph.Validators.IsQuorum(total) {
		return v.graph.Genesis
	}
	top := v.findQuorumBlock()
	for index := range v.groups {
		v.groups[index].supportedDepth = v.getDepth(top.FindCommonAncestor(v.groups[index].block))
	}
	return top
}

func (v *voteIndex) addVote(state *voter, vote *dag.Block) {
	state.unitCount++
	if previous := state.vote; previous != nil && previous != vote && previous != vote.Parent {
		// The runs above the common ancestor end here and merge into its run.
		depth := v.getDepth(vote.FindCommonAncestor(previous))
		first := state.findRun(depth)
		state.runs = state.runs[:first+1]
		state.runs[first].depth = depth
	}
	if depth := v.getDepth(vote); len(state.runs) == 0 || state.runs[len(state.runs)-1].depth < depth {
		state.runs = append(state.runs, voteRun{start: dag.Entry(state.unitCount), depth: depth})
	}
	state.vote = vote
}

// findRun returns the index of the longest run that reaches depth, which must
// not exceed that of the latest vote. The cost is logarithmic in the distance from the end.
func (s *voter) findRun(depth uint32) int {
	high := len(s.runs) - 1
	for step := 1; ; step *= 2 {
		low := high - step
		if low < 0 || s.runs[low].depth < depth {
			low = max(low+1, 0)
			return low + sort.Search(high-low, func(offset int) bool { return s.runs[low+offset].depth >= depth })
		}
		high = low
	}
}

// findQuorumBlock returns the highest block that a quorum of v.groups supports. Their total weight must be a quorum.
func (v *voteIndex) findQuorumBlock() *dag.Block {
	var highest uint32
	for _, group := range v.groups {
		highest = max(highest, v.getDepth(group.block))
	}
	result := v.graph.Genesis
	findFirst(int(highest), func(distance int) bool {
		block := v.findQuorumBlockAt(v.graph.Genesis.Height + chain.Height(highest) - chain.Height(distance))
		if block != nil {
			result = block
		}
		return block != nil
	})
	return result
}

// findQuorumBlockAt returns the block at height that a quorum supports, or nil.
// The first pass is the weighted Boyer-Moore majority vote.
func (v *voteIndex) findQuorumBlockAt(height chain.Height) *dag.Block {
	var leading *dag.Block
	var margin, weight chain.Weight
	for _, group := range v.groups {
		switch block := group.block.GetAncestor(height); {
		case block == leading:
			margin += group.weight
		case group.weight > margin:
			leading, margin = block, group.weight-margin
		default:
			margin -= group.weight
		}
	}
	for _, group := range v.groups {
		if group.block.GetAncestor(height) == leading {
			weight += group.weight
		}
	}
	if leading.Height != height || !v.graph.Validators.IsQuorum(weight) {
		return nil
	}
	return leading
}

// fillBaseLevel sets base to level 0 of block, an ancestor of the last result of update, and returns its weight.
func (v *voteIndex) fillBaseLevel(base level, block *dag.Block) (weight chain.Weight) {
	depth := v.getDepth(block)
	for index := range v.voters {
		state := &v.voters[index]
		if base[index] = excluded; state.group >= 0 && v.groups[state.group].supportedDepth >= depth {
			base[index] = int64(state.runs[state.findRun(depth)].start)
			weight += v.graph.Validators.Weights[index]
		}
	}
	return weight
}

package replica

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
)

// maxVerdictCatchUps limits the catch-ups that look for the certified commit of an ambiguous block, which may have none.
const maxVerdictCatchUps = 8

// ambiguityState tracks the blocks with an ambiguous verdict that a start has left unexecuted. journal/decisions/ambiguous-verdicts.md has the rules.
type ambiguityState struct {
	// hasStoredBlocks is set while the store may have uncertified blocks from such a one on.
	hasStoredBlocks bool
	// isSettled is set once the core may execute such blocks.
	isSettled    bool
	catchUpCount int
}

func (r *Replica) getExecutor() executor.Executor {
	return executor.New(r.config.Application, r.config.Store)
}

// replaySignedBlocks follows the opening of the log.
func (r *Replica) replaySignedBlocks() error {
	err := r.getExecutor().ReplaySignedBlocks(r.finalHeights[1])
	r.ambiguity.hasStoredBlocks = r.getExecutor().HasUnexecutedBlock()
	return err
}

// settleAmbiguousBlocks precedes the first start of a core. It returns false if it has started a catch-up instead, or has failed.
func (r *Replica) settleAmbiguousBlocks() bool {
	if r.ambiguity.isSettled {
		return true
	}
	if r.ambiguity.catchUpCount < maxVerdictCatchUps && r.hasUnexecutedAmbiguousBlock() {
		r.ambiguity.catchUpCount++
		r.startCatchUp(r.checkpoint)
		return false
	}
	isReplaced := false
	if r.ambiguity.hasStoredBlocks {
		r.recordFailure(r.getExecutor().ReplayUncertifiedBlocks(func(commits []chain.Commit) bool {
			isReplaced = r.excludesOtherResults(commits)
			return isReplaced
		}))
	}
	if !isReplaced && r.err == nil && r.hasUnexecutedAmbiguousBlock() {
		r.repeatSignedResults()
	}
	r.ambiguity = ambiguityState{isSettled: true}
	return r.err == nil
}

// excludesOtherResults reports whether so much weight has signed commits that no other result of their first block can have had a quorum.
func (r *Replica) excludesOtherResults(commits []chain.Commit) bool {
	return !r.validators.IsQuorum(r.validators.TotalWeight - r.core.SumSignerWeight(commits))
}

// repeatSignedResults executes the blocks that this validator has named as finalized, but whose stored results a power loss has removed.
// It stops before one whose signed result is excluded.
func (r *Replica) repeatSignedResults() {
	graph, executed := r.core.GetDAG(), r.config.Store.GetLastCommit()
	units := graph.GetChain(r.self)
	finalized := units[len(units)-1].Finalized
	if finalized.Height <= executed.Height || finalized.GetAncestor(executed.Height).ID != executed.BlockID {
		return
	}
	var inputs []speculatedBlock
	for _, block := range finalized.ListAbove(executed.Height) {
		if !r.loadPayload(block) {
			break
		}
		inputs = append(inputs, speculatedBlock{header: block.Header, payload: r.payloads.entries[block.ID].payload})
	}
	for index, input := range inputs {
		if input.payload.HasAmbiguousVerdict(input.header.Rules) {
			commits, err := r.speculateBlocks(inputs[index:])
			if r.recordFailure(err); err != nil {
				return
			}
			if hasSignedOnlyOthers(units, commits) {
				if r.excludesOtherResults(commits) {
					return
				}
				input.payload.AdoptCommit(new(chain.Commit))
			}
		}
		if _, err := r.getExecutor().ExecuteBlock(input.header, input.payload, nil); err != nil {
			r.recordFailure(fmt.Errorf("execute block %d: %w", input.header.Height, err))
			return
		}
		r.releasePayloads(input.header.Height)
	}
}

// hasSignedOnlyOthers reports whether units name a block of commits, and none of them with its hash.
func hasSignedOnlyOthers(units []*dag.Unit, commits []chain.Commit) (hasOther bool) {
	for _, unit := range units {
		if index := slices.IndexFunc(commits, func(commit chain.Commit) bool { return commit.BlockID == unit.Finalized.ID }); index >= 0 {
			if commits[index].ComputeHash() == unit.Body.CommitHash {
				return false
			}
			hasOther = true
		}
	}
	return hasOther
}

// hasUnexecutedAmbiguousBlock reports whether the store or this validator's last vote has such a block above the executed ones.
func (r *Replica) hasUnexecutedAmbiguousBlock() bool {
	if r.ambiguity.hasStoredBlocks && r.getExecutor().HasUnexecutedBlock() {
		return true
	}
	graph, executed := r.core.GetDAG(), r.config.Store.GetLastCommit()
	own := graph.GetLatest(r.self)
	return graph.Start.Rules < chain.RulesVersion3 && own != nil && own.Vote.Height > executed.Height && executed.Height >= graph.Genesis.Height &&
		slices.ContainsFunc(own.Vote.ListAbove(executed.Height), r.isAmbiguous)
}

func (r *Replica) isAmbiguous(block *dag.Block) bool {
	return r.loadPayload(block) && r.payloads.entries[block.ID].payload.HasAmbiguousVerdict(block.Header.Rules)
}

// discardAmbiguousBlocks precedes a catch-up to target. If that brings every block of the log's era, their stored results do not matter.
func (r *Replica) discardAmbiguousBlocks(target *chain.Checkpoint) {
	if r.ambiguity.hasStoredBlocks && (!r.isValidator || getEraAfter(target) > r.era) {
		r.ambiguity.hasStoredBlocks = false
		r.recordFailure(r.config.Store.DeleteUnexecutedBlocks())
	}
}

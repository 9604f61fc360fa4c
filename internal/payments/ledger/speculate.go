package ledger

import (
	"bytes"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// maxSpeculatedBlocks bounds the memory of speculation and the cost of reading through it.
const maxSpeculatedBlocks = 16

// maxSpareResults covers the usual variation of the number of speculated blocks.
const maxSpareResults = 3

// Speculate returns the commit that Execute will return for block if it becomes final. Nothing of
// the block reaches a file, a snapshot, a read or the validity of payloads before then.
//
// The parent must be the last executed block or a speculated one. Speculated blocks that conflict
// with block are discarded. isKnown is false if the parent is neither, if block is more than
// maxSpeculatedBlocks ahead, or if its commit needs a snapshot root that is not computed yet.
// Speculate never waits for a flush. An error is fatal.
func (l *Ledger) Speculate(block *chain.Block, payload application.Payload) (_ chain.Commit, isKnown bool, _ error) {
	if l.failure != nil {
		return chain.Commit{}, false, l.failure
	}
	firstHeight := l.GetLastCommit().Height + 1
	maxDepth := min(len(l.speculated), maxSpeculatedBlocks-1)
	if block.Height < firstHeight || block.Height > firstHeight+chain.Height(maxDepth) {
		return chain.Commit{}, false, nil
	}
	depth := int(block.Height - firstHeight)
	if l.isSpeculated(block, depth) {
		return l.speculated[depth].commit, true, nil
	}
	parent := l.getParentCommit(depth)
	// The first state root needs the executed state of its parent.
	isActivationAhead := depth > 0 && block.Rules >= chain.RulesVersion2 && !parent.IsExtended
	if block.Parent != parent.BlockID || isActivationAhead {
		return chain.Commit{}, false, nil
	}
	if height, isDue := l.getDueSnapshot(block.Height); isDue {
		if _, found := l.findSnapshotRoot(height); !found {
			return chain.Commit{}, false, nil
		}
	}
	decoded, err := getDecodedPayload(block, payload)
	if err != nil {
		return chain.Commit{}, false, err
	}
	l.discardSpeculation(depth)
	if err := l.pushResult(block, decoded); err != nil {
		return chain.Commit{}, false, err
	}
	return l.speculated[depth].commit, true, nil
}

func (l *Ledger) isSpeculated(block *chain.Block, depth int) bool {
	return depth < len(l.speculated) && l.speculated[depth].commit.BlockID == block.ID
}

// getParentCommit returns the commit that precedes the speculated block at depth.
func (l *Ledger) getParentCommit(depth int) chain.Commit {
	if depth == 0 {
		return l.GetLastCommit()
	}
	return l.speculated[depth-1].commit
}

// discardSpeculation removes the speculated blocks from depth on.
func (l *Ledger) discardSpeculation(depth int) {
	l.speculated = slices.Delete(l.speculated, depth, len(l.speculated))
}

// recycleResult lets a later block reuse the memory of result.
func (l *Ledger) recycleResult(result *blockResult) {
	if len(l.spareResults) < maxSpareResults {
		result.recent, l.spareResults = nil, append(l.spareResults, result)
	}
}

func (l *Ledger) allocateResult() *blockResult {
	last := len(l.spareResults) - 1
	if last < 0 {
		return new(blockResult)
	}
	result := l.spareResults[last]
	l.spareResults = slices.Delete(l.spareResults, last, last+1)
	return result
}

// pushResult computes the block that follows the speculated ones and appends it to them. A
// snapshot root that is due at its height must have been computed.
func (l *Ledger) pushResult(block *chain.Block, payload *Payload) error {
	result := l.allocateResult()
	parent := l.getParentCommit(len(l.speculated))
	commit := l.config.Network.BeginCommit(&parent, block)
	if height, isDue := l.getDueSnapshot(block.Height); isDue {
		commit.SnapshotHeight = height
		commit.SnapshotRoot, _ = l.findSnapshotRoot(height)
	}
	ancestorChanges := make([]*replay.Change, len(l.speculated))
	for depth, ancestor := range l.speculated {
		ancestorChanges[depth] = &ancestor.replay
	}
	// Only this goroutine changes the replay set, so it reads it without the lock.
	result.replay.Reset(l.table.replaySet, ancestorChanges)
	view := blockView{
		viewMemory: &l.viewMemory, ledger: l, rules: block.Rules, parameters: l.config.Network.GetParametersAt(block.Height),
		network: l.config.Network.GetLatest().FindByHeight(block.Height),
		time:    block.Time, sealEnd: transfer.GetSealEnd(&parent),
		ancestors: l.speculated, changes: &result.changes, replay: &result.replay,
	}
	outcomes, err := view.applyPayload(payload)
	if err != nil {
		return err
	}
	var parentChanges *recentChanges
	if commit.IsExtended {
		if parentChanges, err = l.getParentChanges(); err != nil {
			return err
		}
	}
	// The tasks write different fields of commit.
	orderedCount := len(outcomes) - bytes.Count(outcomes, []byte{Dropped})
	parallel.RunTasks(orderedCount, func() {
		if commit.IsExtended {
			result.recent, commit.StateRoot, err = l.computeStateRoot(parentChanges, &commit, &result.changes)
		}
	}, func() {
		commit.OutcomeCount, commit.OutcomeRoot = buildOutcomeTree(&result.tree, payload, outcomes)
	}, func() {
		if block.Rules >= chain.RulesVersion2 {
			result.replay.SealExpired(l.config.Network.ChainID, &parent, &commit, baseSealLimit+orderedCount)
		}
	})
	if err != nil {
		return err
	}
	result.commit, result.outcomes, result.isLastOfEra = commit, outcomes, block.IsLastOfEra()
	l.speculated = append(l.speculated, result)
	return nil
}

package testkit

import (
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// speculatedBlock is the result of a speculative execution.
type speculatedBlock struct {
	commit  chain.Commit
	applied []string
}

// Speculate implements application.Executor. Like the ledger, it refuses a block whose commit
// needs a snapshot of a state that is not final yet.
func (a *Application) Speculate(block *chain.Block, payload application.Payload) (chain.Commit, bool, error) {
	if index := a.findSpeculated(block.ID); index >= 0 {
		return a.speculated[index].commit, true, nil
	}
	depth := 1 + a.findSpeculated(block.Parent)
	parent, isApplied := a.commit, map[string]bool{}
	for _, ancestor := range a.speculated[:depth] {
		parent = ancestor.commit
		for _, entry := range ancestor.applied {
			isApplied[entry] = true
		}
	}
	if block.Parent != parent.BlockID || (a.isSnapshotHeight(parent.Height) && depth > 1) {
		return chain.Commit{}, false, nil
	}
	var result speculatedBlock
	var outcomes []byte
	payload.(*Payload).checkEntries(block, a.RejectsAmbiguousEntries)
	for _, entry := range payload.(*Payload).Entries {
		entry = strings.Clone(trimPadding(entry))
		isNew := !a.isExecuted[entry] && !isApplied[entry] && !payload.(*Payload).dropsEntries
		outcomes = codec.AppendBool(outcomes, isNew)
		if isNew {
			isApplied[entry], result.applied = true, append(result.applied, entry)
		}
	}
	result.commit = buildCommit(a.network, parent, block, outcomes)
	if a.isSnapshotHeight(parent.Height) {
		state := appendEntries(parent.Append(nil), a.executed)
		for _, ancestor := range a.speculated[:depth] {
			state = appendEntries(state, ancestor.applied)
		}
		root := chain.HashParts(chain.DomainSnapshot, newSnapshot(parent.Height, state).manifest)
		result.commit.SnapshotHeight, result.commit.SnapshotRoot = parent.Height, root
	}
	a.speculated = append(a.speculated[:depth], result)
	return result.commit, true, nil
}

// CheckSignatures implements application.Executor. It leaves the check to execution.
func (a *Application) CheckSignatures(application.Payload) {}

// PublishExecution implements application.Executor. The pool reads the executed entries itself.
func (a *Application) PublishExecution(*chain.Commit, application.Payload, []byte) {}

func (a *Application) findSpeculated(blockID chain.Hash) int {
	return slices.IndexFunc(a.speculated, func(other speculatedBlock) bool { return other.commit.BlockID == blockID })
}

// IsSpeculated reports whether the application holds a speculative result for the block.
func (a *Application) IsSpeculated(blockID chain.Hash) bool { return a.findSpeculated(blockID) >= 0 }

func (a *Application) isSnapshotHeight(height chain.Height) bool {
	return height > 0 && height%a.network.Parameters.SnapshotInterval == 0
}

// buildCommit returns the commit of block with the snapshot fields of parent.
func buildCommit(network *chain.Network, parent chain.Commit, block *chain.Block, outcomes []byte) chain.Commit {
	// As in the ledger, a block that drops every entry has no outcomes.
	var outcomeCount uint32
	if slices.Contains(outcomes, 1) {
		outcomeCount = uint32(len(outcomes))
	}
	commit := network.BeginCommit(&parent, block)
	commit.OutcomeRoot, commit.OutcomeCount = computeOutcomeRoot(block.ID, outcomes), outcomeCount
	return commit
}

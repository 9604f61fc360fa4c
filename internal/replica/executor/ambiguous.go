package executor

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// HasUnexecutedBlock reports whether the replay has stopped before a stored block with an ambiguous verdict.
func (e Executor) HasUnexecutedBlock() bool {
	return e.store.HasBlock(e.store.GetLastCommit().Height + 1)
}

// ReplaySignedBlocks continues the replay of OpenStore. signedHeight is the highest block for which the log shows that a
// quorum has signed this node's commit hash, so a block with an ambiguous verdict keeps its result up to that height.
func (e Executor) ReplaySignedBlocks(signedHeight chain.Height) error {
	if !e.HasUnexecutedBlock() {
		return nil
	}
	return e.replayBlocks(signedHeight)
}

// ReplayUncertifiedBlocks ends the replay of a validator, whose signature of a stored result may be in a certificate that it lacks.
// So each block keeps that result, unless excludesOthers holds for the commits that it and its successors have if they are valid.
// The block is then deleted with its successors.
func (e Executor) ReplayUncertifiedBlocks(excludesOthers func(commits []chain.Commit) bool) error {
	for e.HasUnexecutedBlock() {
		height := e.store.GetLastCommit().Height + 1
		stored, err := e.store.ReadCommit(height)
		if err == nil && stored.OutcomeCount == 0 {
			var commits []chain.Commit
			if commits, err = e.speculateStoredBlocks(height); len(commits) != 0 && commits[0] != stored && excludesOthers(commits) {
				return e.store.DeleteUnexecutedBlocks()
			}
		}
		if err == nil {
			err = e.replayBlocks(height)
		}
		if err != nil {
			return fmt.Errorf("replay the uncertified block %d: %w", height, err)
		}
	}
	return nil
}

// speculateStoredBlocks returns the commits that the signatures give the stored blocks from height on, as far as the application speculates.
func (e Executor) speculateStoredBlocks(height chain.Height) (commits []chain.Commit, _ error) {
	for ; ; height++ {
		record, err := e.store.ReadRecord(height)
		if errors.Is(err, blockstore.ErrNotFound) {
			return commits, nil
		} else if err != nil {
			return nil, err
		}
		payload, err := e.state.DecodePayload(record.Payload)
		if err != nil {
			return nil, err
		}
		commit, isKnown, err := e.state.Speculate(record.Block, payload)
		if err != nil {
			return nil, err
		} else if !isKnown {
			return commits, nil
		}
		commits = append(commits, commit)
	}
}

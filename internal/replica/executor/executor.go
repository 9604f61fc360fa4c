// Package executor extends the commit chain: it applies each final block to the application and
// then stores it with its commit. Live consensus, catch-up and crash recovery all use it.
//
// Invariant: between calls, the last commit of the store is that of the application.
package executor

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

// Executor is an application with the store of its blocks. One goroutine uses it at a time, and
// every error is fatal.
type Executor struct {
	state application.Executor
	store *blockstore.Store
}

// New returns the executor of state and of the store that OpenStore returned for it.
func New(state application.Executor, store *blockstore.Store) Executor {
	return Executor{state: state, store: store}
}

// OpenStore opens the block store and executes the stored blocks that state lacks. It stops before
// an uncertified one with an ambiguous verdict, which ReplaySignedBlocks or ReplayUncertifiedBlocks decides.
func OpenStore(state application.Executor, config blockstore.Config) (*blockstore.Store, error) {
	config.State = state
	store, err := blockstore.Open(config)
	if err != nil {
		return nil, err
	}
	err = New(state, store).replayBlocks(0)
	if err == nil {
		err = store.FinishRecovery()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// replayBlocks executes the stored blocks that follow the last commit, up to the first missing one, or the first
// one above signedHeight that has an ambiguous verdict and no certificate. It checks the signatures of those that no certificate has proven.
func (e Executor) replayBlocks(signedHeight chain.Height) error {
	markedHeight, err := e.store.ReadMarkedHeight()
	if err != nil {
		return err
	}
	for {
		record, certified, err := e.store.ReadNextRecord()
		if errors.Is(err, blockstore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		payload, err := e.state.DecodePayload(record.Payload)
		if err == nil {
			if height := record.Commit.Height; height <= max(e.store.GetLoadedCertificateHeight(), markedHeight) {
				payload.AdoptCommit(&record.Commit)
			} else if certified == nil && payload.HasAmbiguousVerdict(record.Block.Rules) {
				if height > signedHeight && !e.store.IsStoredBlockCertified(height) {
					return nil
				}
				payload.AdoptCommit(&record.Commit)
			}
			_, err = e.ExecuteBlock(record.Block, payload, certified)
		}
		if err != nil {
			return fmt.Errorf("execute the stored block %d: %w", record.Block.Height, err)
		}
	}
}

// ExecuteBlock executes and stores the next block, which is durable after the store's Sync. If
// certified is not nil and differs from the computed commit, it fails and stores nothing.
func (e Executor) ExecuteBlock(
	block *chain.Block, payload application.Payload, certified *chain.Commit,
) (chain.Commit, error) {
	if parent := e.store.GetLastCommit(); parent.IsExtended && parent.NextEpochHash != e.store.GetNetwork().FindByHeight(block.Height).GetEpochHash() {
		return chain.Commit{}, fmt.Errorf("%w: block %d follows the last one of epoch %d; %s", chain.ErrLaterEpoch, block.Height, parent.Epoch, epochstore.Repair)
	}
	record, err := ApplyBlock(e.state, block, payload, certified)
	if err != nil {
		return chain.Commit{}, err
	}
	e.state.PublishExecution(&record.Commit, payload, record.Outcomes)
	return record.Commit, e.store.Append(record)
}

// ApplyBlock is the first step of ExecuteBlock. The caller publishes and stores the result before it applies another block.
func ApplyBlock(state application.Executor, block *chain.Block, payload application.Payload, certified *chain.Commit) (*blockstore.Record, error) {
	if certified != nil {
		payload.AdoptCommit(certified)
	}
	commit, outcomes, err := state.Execute(block, payload)
	if err != nil {
		return nil, err
	}
	if certified != nil && commit != *certified {
		return nil, fmt.Errorf(
			"a quorum certified commit hash %s at height %d, but this node computed %s; %s",
			certified.ComputeHash(), block.Height, commit.ComputeHash(), blockstore.LedgerRepair)
	}
	return &blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes}, nil
}

// FinishRestore replaces the state by a complete snapshot and continues the store from it.
// reportedHeight is the highest block that the node has reported as final.
func (e Executor) FinishRestore(restorer application.Restorer, reportedHeight chain.Height) error {
	if err := e.store.StoreLatestCertificate(); err != nil {
		return err
	}
	if err := restorer.Finish(); err != nil {
		return fmt.Errorf("finish the snapshot restore: %w", err)
	}
	if err := e.store.WithholdUnprovenTail(reportedHeight); err != nil {
		return err
	}
	return e.store.ContinueFrom(e.state.GetLastCommit())
}

package blockstore

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Append executes and stores the next block. It is durable after Sync. An error is fatal.
func (s *Store) Append(block *chain.Block, payload application.Payload) (chain.Commit, error) {
	commit, outcomes, err := s.config.Executor.Execute(block, payload)
	if err != nil {
		return chain.Commit{}, err
	}
	record := &Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes}
	if err := s.appendRecord(record); err != nil {
		return chain.Commit{}, err
	}
	if s.observer != nil {
		s.observer.OnAppend(record)
	}
	return commit, nil
}

// replayBlocks executes the stored blocks that follow the last commit, up to the first missing one.
func (s *Store) replayBlocks() error {
	for {
		record, err := s.ReadRecord(s.lastCommit.Height + 1)
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		payload, err := s.config.Executor.DecodePayload(record.Payload)
		if err == nil {
			_, err = s.Append(record.Block, payload)
		}
		if err != nil {
			return fmt.Errorf("execute the stored block %d: %w", record.Block.Height, err)
		}
	}
}

// FinishRestore replaces the executor's state by a complete snapshot and continues the store from it.
func (s *Store) FinishRestore(restorer application.Restorer) error {
	if err := s.storeLatestCertificate(); err != nil {
		return err
	}
	if err := restorer.Finish(); err != nil {
		return fmt.Errorf("finish the snapshot restore: %w", err)
	}
	return s.continueFrom(s.config.Executor.GetLastCommit())
}

package blockstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// unopenedState is the State of an application that a full disk keeps from opening. It has no accounts, so it accepts no record.
type unopenedState struct {
	storedHeight chain.Height
}

var errUnopenedState = fmt.Errorf("%w record: the ledger is not open", chain.ErrInvalid)

func (u unopenedState) GetLastCommit() chain.Commit   { return chain.Commit{Height: u.storedHeight} }
func (unopenedState) GetRetainedHeight() chain.Height { return 0 }
func (unopenedState) GetDiskUsage() int64             { return 0 }

func (unopenedState) VerifyOutcomes(*chain.Commit, []byte, []byte) error { return errUnopenedState }

func (unopenedState) VerifySignatures(*chain.Block, *chain.Commit, []byte) error {
	return errUnopenedState
}

// PruneWithoutState prunes as Open does on a full disk, for an application whose files reach storedHeight but that
// needs free space to open. It ignores config.State, so config.ReservedBytes must include those files.
func PruneWithoutState(config Config, storedHeight chain.Height) error {
	if _, err := config.FS.List(config.Directory); errors.Is(err, fs.ErrNotExist) || storedHeight == 0 {
		return nil
	}
	config.State = unopenedState{storedHeight}
	s := newStore(config)
	if err := s.finishCompactions(); err != nil {
		return err
	}
	return s.pruneBeforeWriting()
}

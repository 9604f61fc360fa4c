package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/fileio"
	"github.com/bulrush-network/bulrush/internal/genesis"
	"github.com/bulrush-network/bulrush/internal/history"
	"github.com/bulrush-network/bulrush/internal/home"
	"github.com/bulrush-network/bulrush/internal/sigverify"
)

// ExportSummary identifies an exported state. Operators compare it between their nodes.
type ExportSummary struct {
	Commit               chain.Commit
	AccountCount, Supply uint64
}

// ExportAccounts writes the balances after the last executed block of a stopped
// node to a new CSV file. It needs no peer, so it works on a halted network.
// Nonces are not exported: a new genesis has a new chain id, which makes every old signature invalid.
func ExportAccounts(homeDirectory, outputPath string) (summary ExportSummary, err error) {
	if _, err := os.Stat(outputPath); !errors.Is(err, fs.ErrNotExist) {
		return summary, errors.Join(err, fmt.Errorf("%s already exists", outputPath))
	}
	opened, err := home.Open(homeDirectory)
	if err != nil {
		return summary, err
	}
	defer opened.Close()
	state, err := openState(opened, sigverify.New())
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	if _, err := state.openStore(history.Config{Executor: state.ledger}); err != nil {
		return summary, err
	}
	summary.Commit = state.ledger.GetLastCommit()
	err = fileio.WriteAtomically(outputPath, func(writer io.Writer) (err error) {
		summary.AccountCount, summary.Supply, err = genesis.WriteAccountList(writer, state.ledger.StreamAccounts())
		if expected := opened.Genesis.Accounts.Supply; err == nil && summary.Supply != expected {
			return fmt.Errorf("the balances sum to %d, but the genesis supply is %d", summary.Supply, expected)
		}
		return err
	})
	return summary, err
}

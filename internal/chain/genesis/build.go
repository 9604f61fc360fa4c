package genesis

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// GetAccountsPath returns the path of the accounts file that belongs to the genesis.json at genesisPath.
func GetAccountsPath(genesisPath string) string {
	return filepath.Join(filepath.Dir(genesisPath), AccountsFileName)
}

// Build writes a new genesis.json at path and its accounts file beside it. It
// never replaces a genesis, and leaves no file after a failure. Each call gives another chain id.
func Build(path, chainName string, parameters chain.Parameters, validators []Validator, accounts AccountSequence) (*Document, error) {
	return BuildDocument(path, New(chainName, parameters, validators, AccountsSummary{}), accounts)
}

// BuildDocument is Build for a document, whose Accounts, Salt and CreatedAt it sets.
func BuildDocument(path string, document *Document, accounts AccountSequence) (*Document, error) {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, fmt.Errorf("%s already exists", path))
	}
	// Reading the accounts may take a while, so everything else is checked first.
	if _, err := document.validateDefinition(); err != nil {
		return nil, err
	}
	err := fileio.CreateDirectory(filepath.Dir(path), 0o755)
	if err != nil {
		return nil, err
	}
	_, _ = rand.Read(document.Salt[:]) // Read never returns an error.
	document.CreatedAt = uint32(time.Now().Unix())
	accountsPath := GetAccountsPath(path)
	if document.Accounts, err = WriteAccounts(accountsPath, accounts); err != nil {
		return nil, err
	}
	if err = ValidateAccounts(accountsPath, document.Accounts); err == nil {
		err = document.Save(path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(accountsPath))
	}
	return document, nil
}

// Validate checks the genesis.json at path and the accounts file beside it.
func Validate(path string) (*Document, *chain.Network, error) {
	document, network, err := LoadDocument(path)
	if err != nil {
		return nil, nil, err
	}
	return document, network, ValidateAccounts(GetAccountsPath(path), document.Accounts)
}

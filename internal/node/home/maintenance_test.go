package home

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRootMayNotWriteToTheHomeOfAnotherUser(t *testing.T) {
	directory, _ := createHome(t, true)
	ownerID := os.Geteuid()
	if ownerID == 0 {
		ownerID = 61000
		if err := os.Chown(directory, ownerID, -1); err != nil {
			t.Skipf("cannot change the owner: %v", err)
		}
	}
	testutil.RequireNoError(t, CheckOwner(directory, ownerID))
	testutil.CheckErrorContains(t, CheckOwner(directory, 0), "run the command as that user")
}

func TestHomeHasItsOwnAccountsFile(t *testing.T) {
	firstHome, options := createHome(t, false)
	source, secondHome := genesis.GetAccountsPath(options.GenesisPath), t.TempDir()
	testutil.RequireNoError(t, os.Rename(source, source+".1"))
	testutil.RequireNoError(t, os.Symlink(genesis.AccountsFileName+".1", source))
	_, err := Create(secondHome, options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(source, []byte("other accounts"), 0o600))
	for _, directory := range []string{firstHome, secondHome} {
		if _, _, err := genesis.Validate(filepath.Join(directory, genesis.FileName)); err != nil {
			t.Error(err)
		}
	}
}

func TestCreateAcceptsANewFileSystemAtTheDataDirectory(t *testing.T) {
	directory, options := createHome(t, true)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, DataDirectory, "lost+found"), 0o700))
	_, err := Create(directory, options)
	testutil.RequireNoError(t, err)
}

func TestCreateCanBeRepeatedAfterItsLastWriteFailed(t *testing.T) {
	directory, options := createHome(t, false)
	headPath := filepath.Join(directory, SigningDirectory, "log")
	testutil.RequireNoError(t, os.Rename(headPath, headPath+".tmp"))
	_, err := Create(directory, options)
	testutil.RequireNoError(t, err)
	_, err = os.Stat(headPath)
	testutil.RequireNoError(t, err)
}

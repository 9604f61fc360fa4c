package home

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// downgradeLog rewrites the new log in directory to the format of the first release: version 1, one file and no trailer.
func downgradeLog(t *testing.T, directory string) {
	const versionOffset, checksumOffset, trailerSize = 5, 14, 12
	path := filepath.Join(directory, "log")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	content[versionOffset] = 1
	binary.BigEndian.PutUint32(content[checksumOffset:], storage.UpdateChecksum(0, content[:checksumOffset]))
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(storage.OSFS{}, directory), os.WriteFile(path, content[:len(content)-trailerSize], 0o600)))
}

// Only the log shows that no later release than the first has run, so the migration must precede its change.
func TestCommandsMigrateTheHomeBeforeTheyChangeTheLog(t *testing.T) {
	discardState := func(directory string) error {
		opened, err := Open(directory)
		if err != nil {
			return err
		}
		return errors.Join(opened.DiscardSigningState(), opened.Close())
	}
	for name, runCommand := range map[string]func(directory string) error{"confirm a move": ConfirmMove, "discard the state": discardState} {
		t.Run(name, func(t *testing.T) {
			directory, _ := createHome(t, false)
			network, err := genesis.Load(filepath.Join(directory, genesis.FileName))
			testutil.RequireNoError(t, errors.Join(err, os.Mkdir(filepath.Join(directory, BlocksDirectory), 0o700)))
			downgradeLog(t, filepath.Join(directory, SigningDirectory))
			// The migration sets an active segment without blocks aside, unless it is one of the first release.
			path := filepath.Join(directory, BlocksDirectory, "0000000000000001.active")
			testutil.RequireNoError(t, os.WriteFile(path, append([]byte("BRBLK\x01"), network.ChainID[:]...), 0o600))
			testutil.RequireNoError(t, runCommand(directory))
			if content, err := os.ReadFile(path); !bytes.HasPrefix(content, []byte("BRBLK\x02")) {
				t.Errorf("the active segment has content %q and error %v, expected version 2", content, err)
			}
		})
	}
}

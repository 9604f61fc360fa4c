package home

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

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

func TestCommandsPreserveTheReleaseOfTheLog(t *testing.T) {
	useHome := func(directory string, use func(*Home) error) error {
		opened, err := Open(directory)
		if err != nil {
			return err
		}
		return errors.Join(use(opened), opened.Close())
	}
	discardState := func(directory string) error { return useHome(directory, (*Home).DiscardSigningState) }
	removeLog := func(directory string) error { return os.RemoveAll(filepath.Join(directory, SigningDirectory)) }
	for name, test := range map[string]struct {
		runCommand               func(directory string) error
		isFirstRelease, expected bool
	}{
		"confirm a move, first release":    {ConfirmMove, true, true},
		"confirm a move, later release":    {ConfirmMove, false, false},
		"discard the state, first release": {discardState, true, true},
		"discard the state, later release": {discardState, false, false},
		"lose the log":                     {removeLog, false, false},
		"lose the log, discard the state":  {func(directory string) error { return errors.Join(removeLog(directory), discardState(directory)) }, false, false},
		"discard the state, start": {func(directory string) error {
			return errors.Join(discardState(directory), useHome(directory, (*Home).RemoveDiscardMarker))
		}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory, _ := createHome(t, false)
			testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, BlocksDirectory), 0o700))
			if test.isFirstRelease {
				downgradeLog(t, filepath.Join(directory, SigningDirectory))
			}
			for range 2 {
				testutil.RequireNoError(t, errors.Join(test.runCommand(directory), useHome(directory, func(opened *Home) error {
					if actual := opened.HasFirstReleaseLog(); actual != test.expected {
						t.Errorf("HasFirstReleaseLog is %t, expected %t", actual, test.expected)
					}
					return nil
				})))
			}
		})
	}
}

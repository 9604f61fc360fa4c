package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLockCoversDataThatAnotherHomeLinksTo(t *testing.T) {
	for _, name := range []string{DataDirectory, SigningDirectory, BlocksDirectory, LedgerDirectory, IndexDirectory} {
		first, _ := createHome(t, false)
		second, _ := createHome(t, false)
		sharedDirectory := t.TempDir()
		for _, path := range []string{filepath.Join(first, name), filepath.Join(second, name)} {
			testutil.RequireNoError(t, errors.Join(os.RemoveAll(path), os.Symlink(sharedDirectory, path)))
		}
		opened, err := Open(first)
		testutil.RequireNoError(t, err)
		if _, err := Open(second); !errors.Is(err, ErrInUse) {
			t.Fatalf("%s is shared, and the second Open returned %v, expected ErrInUse", name, err)
		}
		testutil.RequireNoError(t, opened.Close())
		opened, err = Open(second)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, opened.Close())
	}
}

func TestLockSurvivesTheRemovalOfTheLockFile(t *testing.T) {
	directory, _ := createHome(t, true)
	opened, err := Open(directory)
	testutil.RequireNoError(t, errors.Join(err, os.Remove(filepath.Join(directory, lockFile))))
	defer opened.Close()
	if _, err := Open(directory); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open returned %v, expected ErrInUse", err)
	}
}

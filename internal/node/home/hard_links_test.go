package home

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLockCoversACopyOfHardLinks(t *testing.T) {
	original, linked := &Home{Directory: t.TempDir()}, &Home{Directory: t.TempDir()}
	testutil.RequireNoError(t, original.lockData())
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(original.Directory), DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.Mkdir(linked.GetPath(path), 0o700)
		}
		return os.Link(original.GetPath(path), linked.GetPath(path))
	}))
	if err := linked.lockData(); !errors.Is(err, ErrInUse) {
		t.Errorf("lockData of the copy returned %v, expected ErrInUse", err)
	}
	testutil.RequireNoError(t, errors.Join(linked.unlockData(), original.unlockData(), linked.lockData(), linked.unlockData()))
}

func TestCreateAcceptsAHomeWithoutDataThatWasOpened(t *testing.T) {
	directory, options := createHome(t, true)
	opened, err := Open(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.Close())
	_, err = Create(directory, options)
	testutil.RequireNoError(t, err)
}

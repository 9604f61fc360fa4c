package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"golang.org/x/sys/unix"
)

// dataLockFile is an empty file. A copy of the home that consists of hard links shares it, but no directory.
const dataLockFile = DataDirectory + "/inode"

// lockData locks the data directories themselves. The file lockFile alone does not protect them: it can be
// removed, and a copy of the home reaches the same directories if one of them is a symbolic link.
func (h *Home) lockData() error {
	if err := fileio.CreateDirectory(h.GetPath(DataDirectory), 0o700); err != nil {
		return err
	}
	// A full disk must not fail the start that would free it, so a failure leaves only the other locks.
	if file, err := os.OpenFile(h.GetPath(dataLockFile), os.O_CREATE|os.O_RDONLY, 0o600); err == nil {
		_ = file.Close()
	}
	for _, name := range []string{DataDirectory, SigningDirectory, BlocksDirectory, LedgerDirectory, IndexDirectory, dataLockFile} {
		directory, err := os.Open(h.GetPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			// It will be created inside DataDirectory.
			continue
		} else if name == dataLockFile && errors.Is(err, fs.ErrPermission) {
			// A command that ran as root has created it.
			continue
		} else if err != nil {
			return err
		}
		h.lockedDirectories = append(h.lockedDirectories, directory)
		switch err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
		case errors.Is(err, unix.EWOULDBLOCK) && name == dataLockFile:
			return fmt.Errorf("%s has hard links to a home that is %w; copy the files instead", h.GetPath(DataDirectory), ErrInUse)
		case errors.Is(err, unix.EWOULDBLOCK):
			return fmt.Errorf("%s is %w", directory.Name(), ErrInUse)
		// A network file system may lock only files that are open for writing.
		case err != nil && !errors.Is(err, unix.EBADF) && !errors.Is(err, errors.ErrUnsupported):
			return fmt.Errorf("lock %s: %w", directory.Name(), err)
		}
	}
	return nil
}

func (h *Home) unlockData() (err error) {
	for _, directory := range h.lockedDirectories {
		// A child process between its fork and its exec shares the descriptor, so Close alone may not end the lock.
		_ = unix.Flock(int(directory.Fd()), unix.LOCK_UN)
		err = errors.Join(err, directory.Close())
	}
	h.lockedDirectories = nil
	return err
}

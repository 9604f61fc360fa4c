package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// sharedMemoryDirectory is a file system in memory that every user may write, also in a container.
const sharedMemoryDirectory = "/dev/shm"

// selectMarkerLocation returns the zero location if the host has no usable directory.
func selectMarkerLocation(logger *slog.Logger) replica.MarkerLocation {
	directory, err := createMarkerDirectory(sharedMemoryDirectory)
	if err != nil {
		logger.Warn("cannot keep a progress marker in memory, so only peers can reveal a restored disk image", "error", err)
		return replica.MarkerLocation{}
	}
	return replica.MarkerLocation{FS: storage.OSFS{}, Directory: directory}
}

// createMarkerDirectory returns this user's directory in parent. It refuses one in which another user could forge a marker.
func createMarkerDirectory(parent string) (string, error) {
	directory := filepath.Join(parent, fmt.Sprint("bulrush-", os.Geteuid()))
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Lstat(directory, &status); err != nil {
		return "", &fs.PathError{Op: "lstat", Path: directory, Err: err}
	}
	if status.Mode&unix.S_IFMT != unix.S_IFDIR || int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0 {
		return "", fmt.Errorf("%s has mode %o and owner %d, expected a directory that only user %d can write", directory, status.Mode, status.Uid, os.Geteuid())
	}
	return directory, nil
}

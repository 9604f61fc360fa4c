package home

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// CheckOwner fails if another user than userID owns the home's data, or the home if it has no data.
// The files that a command creates are private, so the owner's node could not open them.
func CheckOwner(directory string, userID int) error {
	for _, path := range []string{filepath.Join(directory, DataDirectory), directory} {
		var status unix.Stat_t
		if unix.Stat(path, &status) != nil {
			continue
		}
		if int(status.Uid) != userID {
			return fmt.Errorf("%s belongs to user %d, who could not open the files that user %d creates; "+
				"run the command as that user, for example with sudo -u '#%[2]d'", path, status.Uid, userID)
		}
		break
	}
	return nil
}

// ConfirmMove records that the key of the home in directory has signed nothing since the home was copied.
func ConfirmMove(directory string) error {
	if err := CheckOwner(directory, os.Geteuid()); err != nil {
		return err
	}
	opened, err := Open(directory)
	if err != nil {
		return err
	}
	defer opened.Close()
	return replica.ConfirmMove(storage.OSFS{}, opened.GetPath(SigningDirectory))
}

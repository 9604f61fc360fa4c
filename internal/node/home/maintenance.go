package home

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/types"
)

// CheckOwner fails if userID is root and another user runs the node: the owner of its blocks or, before
// the first start, of its directory. That user could not open the private files that root creates.
func CheckOwner(directory string, userID int) error {
	for _, name := range []string{BlocksDirectory, DataDirectory, "."} {
		path := filepath.Join(directory, name)
		var status unix.Stat_t
		if unix.Stat(path, &status) != nil {
			continue
		}
		if userID == 0 && status.Uid != 0 {
			return fmt.Errorf("%s belongs to user %d, who could not open the files that root creates; "+
				"run the command as that user, for example with sudo -u '#%[2]d', or change the owner", path, status.Uid)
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
	if err := opened.migrateStartedHome(); err != nil {
		return err
	}
	return replica.ConfirmMove(storage.OSFS{}, opened.GetPath(SigningDirectory), types.NewTimestamp(time.Now()))
}

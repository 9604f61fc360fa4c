package storage

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// FileIdentity holds the attributes of a file that no program can give to a copy of it.
// A snapshot of the whole file system keeps them.
type FileIdentity struct {
	Inode uint64
	// ChangeTime is the time of the last change of content, owner or mode, in nanoseconds.
	ChangeTime int64
}

// GetIdentity implements FS. It omits the device number, which can change at a reboot.
func (OSFS) GetIdentity(path string) (FileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileIdentity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return FileIdentity{Inode: status.Ino, ChangeTime: status.Ctim.Nano()}, nil
}

package storage

import (
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// identityReserveBytes exceeds the space that any file system allocates to a small file by itself.
const identityReserveBytes = 256 << 10

// FileIdentity holds the attributes of a file that no program can give to another file.
// A snapshot of the whole file system keeps them.
type FileIdentity struct {
	// Inode is the inode number plus the birth time, if that is known, because a new file can reuse a number.
	Inode uint64
	// ChangeTime is the time of the last change of content, owner or mode, in nanoseconds. While the
	// file has the blocks of CreateIdentityFile, it is that of the content only.
	ChangeTime int64
}

// GetIdentity implements FS. It omits the device number, which can change at a reboot.
func (OSFS) GetIdentity(path string) (FileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileIdentity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	inode := status.Ino + getBirthTime(path)
	if status.Blocks*512 >= status.Size+identityReserveBytes {
		return FileIdentity{Inode: inode, ChangeTime: status.Mtim.Nano()}, nil
	}
	return FileIdentity{Inode: inode, ChangeTime: status.Ctim.Nano()}, nil
}

// CreateIdentityFile writes a file whose FileIdentity survives a power loss. It writes in place, because a rename would change the file's time.
//
// It also allocates blocks after the content, if the file system can. A change of owner or mode keeps them, and so does not change
// the FileIdentity. A program that overwrites the file frees them if it truncates it, but otherwise can restore the identity.
func CreateIdentityFile(fileSystem FS, path string, content []byte) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	syncFile := file.Sync
	if opened, isOSFile := file.(osFile); isOSFile {
		opened.reserveBlocks(int64(len(content)) + identityReserveBytes)
		// Unlike File.Sync, fsync covers the timestamps.
		syncFile = opened.File.Sync
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = syncFile()
	}
	if err == nil {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	return errors.Join(err, file.Close())
}

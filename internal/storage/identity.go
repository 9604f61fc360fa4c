package storage

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// identityReserveBytes exceeds the space that any file system allocates to a small file by itself.
const identityReserveBytes = 256 << 10

// FileIdentity holds the attributes of a file that no program can give to a copy of it.
// A snapshot of the whole file system keeps them.
type FileIdentity struct {
	// Inode is the inode number plus the birth time, if that is known, because a new file can reuse a number.
	Inode uint64
	// ChangeTime is the time of the last change of content, owner or mode, in nanoseconds. While the
	// file has the blocks of ReserveIdentityBlocks, it is that of the content only.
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

// ReserveIdentityBlocks allocates blocks after the first size bytes of file, if its file system can.
// A program that overwrites the file can restore its modification time, but its truncation frees
// these blocks. A change of owner or mode keeps them, and so does not change the FileIdentity.
func ReserveIdentityBlocks(file File, size int64) {
	if opened, isOSFile := file.(osFile); isOSFile {
		opened.reserveBlocks(size + identityReserveBytes)
	}
}

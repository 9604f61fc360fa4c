// Package storage provides the file system interface behind all stored data.
package storage

import (
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"path/filepath"
)

// FS is a file system. It is safe for concurrent use. Create, Remove and Rename
// are durable only after SyncDirectory. Errors for a missing path wrap fs.ErrNotExist.
type FS interface {
	// CreateDirectory durably creates a directory and its missing parents.
	CreateDirectory(path string) error
	// Create opens an empty file, private to its owner, and truncates an existing one.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// Remove unlinks a file. Open handles stay usable.
	Remove(path string) error
	// Rename atomically replaces newPath by oldPath, in the same directory.
	Rename(oldPath, newPath string) error
	// List returns the sorted names of the files in directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
	// GetIdentity returns the identity of the file at path.
	GetIdentity(path string) (FileIdentity, error)
	// GenerateSalt returns a value that no peer can predict.
	GenerateSalt() uint64
}

// File is an open file. Until Sync returns, any subset of the written sectors
// may survive a power loss.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// GetSize returns the length of the file in bytes.
	GetSize() (int64, error)
	// Truncate sets the length of the file.
	Truncate(size int64) error
	// Sync makes the content and length of the file durable. After a failure, even in an
	// earlier process, it covers only what was written since, although the rest is readable.
	Sync() error
	// StartWriteback begins to write a range to the device, so that a later Sync
	// is short. It does not wait and guarantees nothing.
	StartWriteback(offset, length int64)
	// EvictCache begins to remove the clean pages of the first length bytes from the
	// page cache. It does not wait, and changes neither content nor durability.
	EvictCache(length int64)
	// CloseInBackground closes an unlinked file without waiting for the file
	// system to free its blocks.
	CloseInBackground()
	// Map maps the file for reading. The file may later grow up to capacity bytes.
	Map(capacity int) (Mapping, error)
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// NewChecksum returns an empty CRC-32C checksum.
func NewChecksum() hash.Hash32 { return crc32.New(castagnoliTable) }

// UpdateChecksum returns the CRC-32C checksum extended by content.
func UpdateChecksum(checksum uint32, content []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, content)
}

// evictionStep is the growth of a file between two evictions, and a multiple of every page size.
const evictionStep = 256 << 10

// TrimCache follows an append from oldSize to newSize, and keeps about the last retainedBytes of file
// cached. The next appends then reuse the evicted pages. On a virtual machine, a page that has long
// been free costs several times as much (journal/decisions/transfer-cost.md).
func TrimCache(file File, oldSize, newSize, retainedBytes int64) {
	if length := (newSize - retainedBytes) / evictionStep * evictionStep; length > max(0, oldSize-retainedBytes) {
		file.EvictCache(length)
	}
}

// RangeEvicter is a File that can remove the clean pages of a range from the page cache. A length of 0 reaches the
// end of the file. The call may wait for other processors, and changes neither content nor durability.
type RangeEvicter interface {
	EvictRange(offset, length int64)
}

// EvictFile removes the clean pages of file from the page cache before it returns, so file may be closed at once.
func EvictFile(file File) {
	if evicter, isSupported := file.(RangeEvicter); isSupported {
		evicter.EvictRange(0, 0)
	}
}

// EvictPath is EvictFile for the file at path. A failure changes only the speed.
func EvictPath(fileSystem FS, path string) {
	if file, err := fileSystem.Open(path); err == nil {
		EvictFile(file)
		_ = file.Close() // Nothing was written.
	}
}

// ReadFile returns the content of a small file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content, err
}

// ReplaceFile atomically and durably replaces the file at path by content and
// returns the open file.
func ReplaceFile(fileSystem FS, path string, content []byte) (File, error) {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return nil, err
	}
	if err = WriteUncached(file, content, 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err == nil {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// WriteFile atomically and durably replaces the file at path by content.
func WriteFile(fileSystem FS, path string, content []byte) error {
	file, err := ReplaceFile(fileSystem, path, content)
	if err != nil {
		return err
	}
	return file.Close()
}

// RemoveFiles durably removes every file in directory.
func RemoveFiles(fileSystem FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := fileSystem.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(directory)
}

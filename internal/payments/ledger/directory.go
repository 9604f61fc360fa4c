package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	// addressFileName holds the addresses in index order. Bytes beyond the account
	// count of the newest state file are not trusted.
	addressFileName = "addresses"
	// A state file holds the records in index order and then its manifest. Its name ends with its height.
	stateFilePrefix = "state-"
	// A restore file becomes a state file once all its chunks have arrived.
	restoreFilePrefix = "restore-"
	flushFileName     = "flush.tmp"
	scratchFileName   = "index.tmp"
)

// hugePageSize is the size of an aligned write that Linux can cache and map as one
// page, which shortens the TLB miss of each access to a random account.
const hugePageSize = 2 << 20

// operation is a kind of change to a directory.
type operation string

const (
	operationOpen          operation = "open"
	operationWrite         operation = "write"
	operationTruncate      operation = "truncate"
	operationSync          operation = "sync"
	operationRename        operation = "rename"
	operationRemove        operation = "remove"
	operationSyncDirectory operation = "sync directory"
)

// operationHook wraps every change to a directory. Tests use it to inject
// failures and to track what is durable.
type operationHook func(operation operation, name string, perform func() error) error

// directory is the package's only access to the file system.
type directory struct {
	path string
	hook operationHook
}

func openDirectory(path string, hook operationHook) (*directory, error) {
	if hook == nil {
		hook = func(_ operation, _ string, perform func() error) error { return perform() }
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	// A killed process may have left a rename that is visible but not durable.
	d := &directory{path: path, hook: hook}
	return d, errors.Join(fileio.SyncDirectory(filepath.Dir(filepath.Clean(path))), d.syncEntries())
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *directory) syncEntries() error {
	return d.hook(operationSyncDirectory, "", func() error { return fileio.SyncDirectory(d.path) })
}

func (d *directory) removeFile(name string) error {
	err := d.hook(operationRemove, name, func() error { return os.Remove(d.getPath(name)) })
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) renameDurably(oldName, newName string) error {
	if err := d.hook(operationRename, oldName, func() error { return os.Rename(d.getPath(oldName), d.getPath(newName)) }); err != nil {
		return err
	}
	return d.syncEntries()
}

// readRange returns size bytes of a file from offset on.
func (d *directory) readRange(name string, offset int64, size int) ([]byte, error) {
	handle, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	content := make([]byte, size)
	if _, err := handle.ReadAt(content, offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", size, offset, name, err)
	}
	return content, nil
}

// mapFile maps the first size bytes of a file for reading.
func (d *directory) mapFile(name string, size int) ([]byte, error) {
	handle, err := os.Open(d.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, name)
	} else if err != nil {
		return nil, err
	}
	defer handle.Close()
	information, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	if information.Size() < int64(size) {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrCorrupt, name, information.Size(), size)
	}
	return mapHandle(handle, size, unix.PROT_READ)
}

// mapScratchFile returns size writable zero bytes that the kernel may evict.
// It writes the zeros, because a store to a hole on a full disk raises SIGBUS.
func (d *directory) mapScratchFile(size int) ([]byte, error) {
	scratch, err := d.openFile(scratchFileName)
	if err != nil {
		return nil, err
	}
	defer scratch.closeFile()
	if err := d.removeFile(scratchFileName); err != nil {
		return nil, err
	}
	zeros := make([]byte, min(size, hugePageSize))
	for offset := 0; offset < size; offset += len(zeros) {
		if err := scratch.writeAt(zeros[:min(len(zeros), size-offset)], int64(offset)); err != nil {
			return nil, err
		}
	}
	return mapHandle(scratch.handle, size, unix.PROT_READ|unix.PROT_WRITE)
}

func mapHandle(handle *os.File, size, protection int) ([]byte, error) {
	mapping, err := unix.Mmap(int(handle.Fd()), 0, size, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", size, handle.Name(), err)
	}
	return mapping, nil
}

// releaseMapping releases a mapping, which may be nil. munmap fails only for a range that is not a mapping.
func releaseMapping(mapping []byte) {
	if mapping == nil {
		return
	}
	if err := unix.Munmap(mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes: %v", len(mapping), err))
	}
}

// file is a file that is open for writing.
type file struct {
	hook   operationHook
	name   string
	handle *os.File
}

// openFile creates the file if it is missing and otherwise keeps its content.
func (d *directory) openFile(name string) (*file, error) {
	opened := &file{hook: d.hook, name: name}
	err := d.hook(operationOpen, name, func() (err error) {
		opened.handle, err = os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f *file) writeAt(content []byte, offset int64) error {
	return f.hook(operationWrite, f.name, func() error {
		_, err := f.handle.WriteAt(content, offset)
		return err
	})
}

func (f *file) truncateFile(size int64) error {
	return f.hook(operationTruncate, f.name, func() error { return f.handle.Truncate(size) })
}

func (f *file) syncFile() error { return f.hook(operationSync, f.name, f.handle.Sync) }

// closeFile ignores errors, because everything that must be durable has passed syncFile.
func (f *file) closeFile() { _ = f.handle.Close() }

// Package memfs implements storage.FS in memory and simulates power loss.
package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// ErrCrashed is returned by a FS from the operation chosen with CrashAt, and
// by handles that were opened before Crash or Restart.
var ErrCrashed = errors.New("simulated crash")

// FS is a deterministic in-memory FS that simulates power loss and I/O errors.
//
// Files keep an undo record for each unsynced write or truncation, and the file
// system keeps a list of unsynced directory changes. Crash reverts all of them
// and applies a random subset again. Operations that modify or sync anything are
// counted, so that a test can inject a fault at each of them in turn.
type FS struct {
	mutex            sync.Mutex
	random           *rand.Rand
	source           *rand.PCG
	directories      map[string]bool
	files            map[string]*memInode
	durableFiles     map[string]*memInode
	directoryChanges []directoryChange
	// generation invalidates the handles of a terminated process.
	generation     int
	operationCount int
	faultOperation int
	faultError     error
	isCrashed      bool
	capacity       int64
	// copyCount is the number of calls of CopyFiles that led to this file system.
	copyCount uint64
}

// directoryChange atomically unlinks removedPath and links inode at addedPath. Either path may be empty.
type directoryChange struct {
	directory, removedPath, addedPath string
	inode                             *memInode
}

func (c directoryChange) applyChange(files map[string]*memInode) {
	delete(files, c.removedPath)
	if c.addedPath != "" {
		files[c.addedPath] = c.inode
	}
}

// New returns an empty file system whose crashes are determined by seed.
func New(seed uint64) *FS {
	source := rand.NewPCG(seed, 0)
	return &FS{
		random: rand.New(source), source: source, directories: map[string]bool{".": true, "/": true},
		files: map[string]*memInode{}, durableFiles: map[string]*memInode{},
	}
}

// GetOperationCount returns the number of modifying and syncing operations so far.
func (m *FS) GetOperationCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.operationCount
}

// FailAt makes the count-th next counted operation (1 is the next) return err. A
// failed write stores a prefix of its bytes. After a failed sync, the file's unsynced
// sectors become durable only if they are written again. Later operations succeed.
func (m *FS) FailAt(count int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultOperation, m.faultError = m.operationCount+count, err
}

// CrashAt makes the count-th next counted operation, and every call after it,
// return ErrCrashed until Crash or Restart is called.
func (m *FS) CrashAt(count int) { m.FailAt(count, ErrCrashed) }

// HasPendingFault reports whether the operation chosen with FailAt or CrashAt is still ahead.
func (m *FS) HasPendingFault() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faultOperation > m.operationCount
}

// SetCapacity makes writes fail with ENOSPC beyond capacity bytes in total. Zero removes the limit.
func (m *FS) SetCapacity(capacity int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacity
}

// GetUsage returns the total length of all linked files.
func (m *FS) GetUsage() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileSizes()
}

func (m *FS) sumFileSizes() (total int64) {
	for _, inode := range m.files {
		total += int64(len(inode.content))
	}
	return total
}

// Restart simulates a killed process: handles become invalid and injected faults
// are cleared, while unsynced data stays visible and unsynced.
func (m *FS) Restart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.terminateProcess()
}

func (m *FS) terminateProcess() {
	m.generation++
	m.isCrashed, m.faultOperation = false, 0
}

// Crash simulates a power loss: in addition to the effects of Restart, each
// unsynced write and directory change is kept, lost or torn.
func (m *FS) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.terminateProcess()
	for _, change := range m.directoryChanges {
		if m.random.IntN(2) == 0 {
			change.applyChange(m.durableFiles)
		}
	}
	m.directoryChanges = nil
	// A lost rename beside a kept one can leave two links to one inode; the copy separates them.
	m.files = map[string]*memInode{}
	for _, path := range slices.Sorted(maps.Keys(m.durableFiles)) {
		inode := m.durableFiles[path]
		inode.losePower(m.random)
		m.files[path] = inode.cloneInode()
	}
	m.durableFiles = maps.Clone(m.files)
}

// Clone returns an independent copy with the same synced and unsynced data and no injected fault.
func (m *FS) Clone() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New(0)
	clone.copyCount = m.copyCount
	*clone.source, clone.directories, clone.capacity = *m.source, maps.Clone(m.directories), m.capacity
	copies := map[*memInode]*memInode{}
	getCopy := func(inode *memInode) *memInode {
		if inode != nil && copies[inode] == nil {
			copies[inode] = inode.cloneInode()
		}
		return copies[inode]
	}
	for path, inode := range m.files {
		clone.files[path] = getCopy(inode)
	}
	for path, inode := range m.durableFiles {
		clone.durableFiles[path] = getCopy(inode)
	}
	for _, change := range m.directoryChanges {
		change.inode = getCopy(change.inode)
		clone.directoryChanges = append(clone.directoryChanges, change)
	}
	return clone
}

// countOperation returns the injected fault of the current operation, if any.
func (m *FS) countOperation() error {
	if m.isCrashed {
		return ErrCrashed
	}
	m.operationCount++
	if m.operationCount != m.faultOperation {
		return nil
	}
	m.isCrashed = errors.Is(m.faultError, ErrCrashed)
	return m.faultError
}

// runOperation runs a counted operation on path under the mutex.
func (m *FS) runOperation(name, path string, operation func(cleanPath string) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.countOperation()
	if err == nil {
		err = operation(filepath.Clean(path))
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: path, Err: err}
	}
	return nil
}

func (m *FS) changeDirectory(change directoryChange) {
	change.applyChange(m.files)
	m.directoryChanges = append(m.directoryChanges, change)
}

// CreateDirectory implements FS.
func (m *FS) CreateDirectory(path string) error {
	return m.runOperation("mkdir", path, func(path string) error {
		for ; !m.directories[path]; path = filepath.Dir(path) {
			m.directories[path] = true
		}
		return nil
	})
}

// Create implements FS.
func (m *FS) Create(path string) (file storage.File, err error) {
	err = m.runOperation("create", path, func(path string) error {
		if !m.directories[filepath.Dir(path)] {
			return fs.ErrNotExist
		}
		if m.files[path] == nil {
			m.changeDirectory(directoryChange{directory: filepath.Dir(path), addedPath: path, inode: &memInode{}})
		}
		m.files[path].truncateContent(0)
		file = &memFile{owner: m, inode: m.files[path], generation: m.generation}
		return nil
	})
	return file, err
}

// Open implements FS.
func (m *FS) Open(path string) (storage.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isCrashed {
		return nil, ErrCrashed
	}
	inode := m.files[filepath.Clean(path)]
	if inode == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return &memFile{owner: m, inode: inode, generation: m.generation}, nil
}

// Remove implements FS.
func (m *FS) Remove(path string) error { return m.moveFile("remove", path, "") }

// Rename implements FS.
func (m *FS) Rename(oldPath, newPath string) error {
	return m.moveFile("rename", oldPath, filepath.Clean(newPath))
}

func (m *FS) moveFile(operationName, oldPath, newPath string) error {
	return m.runOperation(operationName, oldPath, func(path string) error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		m.changeDirectory(directoryChange{directory: filepath.Dir(path), removedPath: path, addedPath: newPath, inode: m.files[path]})
		return nil
	})
}

// List implements FS.
func (m *FS) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directory = filepath.Clean(directory)
	if m.isCrashed {
		return nil, ErrCrashed
	}
	if !m.directories[directory] {
		return nil, &fs.PathError{Op: "list", Path: directory, Err: fs.ErrNotExist}
	}
	var names []string
	for path := range m.files {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements FS.
func (m *FS) SyncDirectory(directory string) error {
	return m.runOperation("fsync", directory, func(directory string) error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		m.directoryChanges = slices.DeleteFunc(m.directoryChanges, func(change directoryChange) bool {
			if change.directory == directory {
				change.applyChange(m.durableFiles)
			}
			return change.directory == directory
		})
		return nil
	})
}

// GenerateSalt implements FS with the seeded generator.
func (m *FS) GenerateSalt() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.Uint64()
}

package storage

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// OSFS is the file system of the operating system.
type OSFS struct{}

// CreateDirectory implements FS.
func (o OSFS) CreateDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = o.CreateDirectory(parent); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

// Create implements FS.
func (OSFS) Create(path string) (File, error) { return openOSFile(path, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OSFS) Open(path string) (File, error) { return openOSFile(path, 0) }

// Remove implements FS.
func (OSFS) Remove(path string) error { return os.Remove(path) }

// Rename implements FS.
func (OSFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// List implements FS.
func (OSFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SyncDirectory implements FS.
func (OSFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// GenerateSalt implements FS.
func (OSFS) GenerateSalt() uint64 {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // Read never returns an error.
	return binary.BigEndian.Uint64(salt[:])
}

type osFile struct{ *os.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) CloseInBackground() { go f.Close() }

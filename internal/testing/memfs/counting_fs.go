package memfs

import (
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// CountingFS counts the bytes that are read from the files that it has opened.
type CountingFS struct {
	storage.FS
	ReadBytes atomic.Int64
}

// NewCountingFS wraps fileSystem.
func NewCountingFS(fileSystem storage.FS) *CountingFS { return &CountingFS{FS: fileSystem} }

// Open implements storage.FS.
func (c *CountingFS) Open(path string) (storage.File, error) {
	file, err := c.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return countingFile{File: file, readBytes: &c.ReadBytes}, nil
}

// MeasureReads returns the number of bytes that are read during run.
func (c *CountingFS) MeasureReads(run func()) int64 {
	previous := c.ReadBytes.Load()
	run()
	return c.ReadBytes.Load() - previous
}

type countingFile struct {
	storage.File
	readBytes *atomic.Int64
}

func (f countingFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(destination)))
	return f.File.ReadAt(destination, offset)
}

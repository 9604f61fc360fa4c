package blockindex

import (
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// descriptorCounter records whether more than limit files were open at once.
type descriptorCounter struct {
	storage.FS
	limit      int64
	openCount  atomic.Int64
	isExceeded atomic.Bool
}

type countedFile struct {
	storage.File
	counter *descriptorCounter
}

func (f countedFile) Close() error {
	f.counter.openCount.Add(-1)
	return f.File.Close()
}

func (c *descriptorCounter) countFile(file storage.File, err error) (storage.File, error) {
	if err == nil && c.openCount.Add(1) > c.limit {
		c.isExceeded.Store(true)
	}
	return countedFile{file, c}, err
}

func (c *descriptorCounter) Open(path string) (storage.File, error) {
	return c.countFile(c.FS.Open(path))
}

func (c *descriptorCounter) Create(path string) (storage.File, error) {
	return c.countFile(c.FS.Create(path))
}

func TestOpenFilesDoNotGrowWithTheSegments(t *testing.T) {
	// A merge has its inputs and its output open. A flush and a look-up have one file each.
	store, counter := newFakeStore(100, 1, 400), &descriptorCounter{FS: memfs.New(1), limit: mergeWidth + 3}
	for range 2 {
		index := openIndex(t, store.getConfig(counter, 2*pageSize))
		checkLookups(t, index, store)
		if count := index.GetStats().SegmentCount; count < 3*counter.limit || counter.isExceeded.Load() {
			t.Fatalf("the index has %d segments and %d open files", count, counter.openCount.Load())
		}
		testutil.RequireNoError(t, index.Close())
	}
}

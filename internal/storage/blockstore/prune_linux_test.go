package blockstore_test

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// fullFS creates no file until a hole has been punched.
type fullFS struct {
	storage.OSFS
	t        *testing.T
	hasSpace bool
}

type fileOnFullFS struct {
	storage.File
	owner *fullFS
}

func (f *fullFS) Create(path string) (storage.File, error) {
	if !f.hasSpace {
		return nil, syscall.ENOSPC
	}
	return f.OSFS.Create(path)
}

func (f *fullFS) Open(path string) (storage.File, error) {
	file, err := f.OSFS.Open(path)
	return fileOnFullFS{file, f}, err
}

func (f fileOnFullFS) PunchHole(offset, length int64) error {
	err := f.File.(storage.HolePuncher).PunchHole(offset, length)
	if errors.Is(err, errors.ErrUnsupported) {
		f.owner.t.Skip(err)
	}
	f.owner.hasSpace = true
	return err
}

func TestOpenOnAFullDiskPrunesTheStartOfTheOnlySegment(t *testing.T) {
	blocks, directory := blockstoretest.NewChain(t, 4, 200, 1000), t.TempDir()
	content := readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks}, 200), firstActiveName)
	testutil.RequireNoError(t, storage.WriteFile(storage.OSFS{}, filepath.Join(directory, firstActiveName), content))
	store, err := executor.OpenStore(openNode(t, blockstoretest.Node{Chain: blocks}, 190).App,
		blockstore.Config{FS: &fullFS{t: t}, Directory: directory, Network: blocks.Network, DiskCap: smallDiskCap})
	testutil.RequireNoError(t, err)
	defer store.Close()
	if ranges := store.ListRanges().String(); ranges != "191 to 200" {
		t.Errorf("stored heights are %s, expected 191 to 200", ranges)
	}
}

package blockstore_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// memfs, like the file system layer outside Linux, cannot punch holes.
func TestLowerCapFreesAFullDiskWithoutHolePunchingDespiteCrashes(t *testing.T) {
	const lastHeight = 100
	blocks := blockstoretest.NewChain(t, 4, lastHeight, 1000)
	content := readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks}, lastHeight), firstActiveName)
	// The ledger is durable at height 16 or 80, so the compaction takes six steps or one.
	for _, executedHeight := range []chain.Height{40, lastHeight} {
		t.Run(fmt.Sprint("executed height ", executedHeight), func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				node := openNode(t, blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(crashIndex))}, executedHeight)
				node.FS.Restart()
				testutil.RequireNoError(t, storage.WriteFile(node.FS, filepath.Join(blockstoretest.Directory, firstActiveName), content))
				node.FS.Crash()
				node.DiskCap = smallDiskCap
				node.FS.SetCapacity(node.FS.GetUsage())
				node.FS.CrashAt(crashIndex)
				if hasCrashed = node.Open() != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				node.FS.Crash()
				testutil.RequireNoError(t, node.Open())
				if node.RequireConsistent(t); node.GetHeight() != lastHeight || node.Store.HasBlock(1) || node.Store.GetRepairCount() != 0 {
					t.Fatalf("crash index %d: stored heights are %s after %d repairs, expected only the last ones and no repair",
						crashIndex, node.Store.ListRanges(), node.Store.GetRepairCount())
				}
				if usage := node.FS.GetUsage(); executedHeight == lastHeight && usage > node.DiskCap {
					t.Fatalf("crash index %d: usage is %d bytes, and DiskCap is %d", crashIndex, usage, node.DiskCap)
				}
			}
		})
	}
}

// holeFS accepts a hole, which frees nothing.
type holeFS struct{ *memfs.FS }

type holeFile struct{ storage.File }

func (f holeFS) Open(path string) (storage.File, error) {
	file, err := f.FS.Open(path)
	return holeFile{file}, err
}

func (f holeFile) PunchHole(offset, length int64) error {
	_, err := f.WriteAt(make([]byte, length), offset)
	return err
}

// writeOnlySegment returns a file system with one active segment and with freeBytes of free space.
func writeOnlySegment(t *testing.T, blocks *blockstoretest.Chain, freeBytes int64) *memfs.FS {
	fileSystem := memfs.New(1)
	content := readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks}, chain.Height(len(blocks.Records)-1)), firstActiveName)
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"), storage.WriteFile(fileSystem, "blocks/"+firstActiveName, content)))
	fileSystem.SetCapacity(fileSystem.GetUsage() + freeBytes)
	return fileSystem
}

func TestLowerCapFreesAFullDiskIfTheKeptBlocksExceedTheHole(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 100, 1000)
	store, err := executor.OpenStore(blockstoretest.ExecuteBlocks(t, blocks, 30), blockstore.Config{
		FS: holeFS{writeOnlySegment(t, blocks, 0)}, Directory: "blocks", Network: blocks.Network, DiskCap: smallDiskCap,
	})
	testutil.RequireNoError(t, err)
	blockstoretest.RequireStoredHeights(t, store, blocks, "31 to 100")
}

func TestOpenFreesTheSpaceForAMigration(t *testing.T) {
	const freeBytes = 20_000
	blocks := blockstoretest.NewChain(t, 4, 100, 1000)
	for migrationBytes, expected := range map[int64]string{0: "1 to 100", freeBytes: "91 to 100"} {
		store, err := executor.OpenStore(blockstoretest.ExecuteBlocks(t, blocks, 90), blockstore.Config{
			FS: writeOnlySegment(t, blocks, freeBytes), Directory: "blocks", Network: blocks.Network, DiskCap: smallDiskCap, MigrationBytes: migrationBytes,
		})
		testutil.RequireNoError(t, err)
		blockstoretest.RequireStoredHeights(t, store, blocks, expected)
	}
}

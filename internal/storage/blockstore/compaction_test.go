package blockstore_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// memfs, like the file system layer outside Linux, cannot punch holes.
func TestLowerCapFreesAFullDiskWithoutHolePunchingDespiteCrashes(t *testing.T) {
	const lastHeight = 100
	blocks := blockstoretest.NewChain(t, 4, lastHeight, 1000)
	contents := [][]byte{encodeSegment(t, blocks, 1), readBlockFile(t, openNode(t, blockstoretest.Node{Chain: blocks}, lastHeight), firstActiveName)}
	for versionIndex, content := range contents {
		// The ledger is durable at height 16 or 80, so the compaction takes six steps or one.
		for _, executedHeight := range []chain.Height{40, lastHeight} {
			t.Run(fmt.Sprint("version ", versionIndex+1, ", executed height ", executedHeight), func(t *testing.T) {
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
}

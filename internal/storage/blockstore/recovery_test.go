package blockstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runWorkload appends 25 blocks, restores the snapshot at 48, appends up to 100 and, in an archive, fills the gap.
// It continues from any state, and raises syncedHeight after each Sync.
func runWorkload(node, source *blockstoretest.Node, syncedHeight *chain.Height) error {
	for node.GetHeight() < 100 {
		var err error
		if node.GetHeight() == 25 {
			err = restoreSnapshot(node, source)
		} else {
			err = node.AppendUntil((node.GetHeight()/5 + 1) * 5)
		}
		if err = errors.Join(err, node.Store.Sync()); err != nil {
			return err
		}
		*syncedHeight = node.GetHeight()
	}
	if node.Archive {
		return fillGap(node)
	}
	return nil
}

func TestFaultAtEveryOperationLosesNothingSynced(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 100, 200)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 50)
	for _, isArchive := range []bool{false, true} {
		for _, fault := range []error{memfs.ErrCrashed, syscall.EIO} {
			t.Run(fmt.Sprintf("archive %t, %v", isArchive, fault), func(t *testing.T) {
				faultPoint := 1
				for ; ; faultPoint++ {
					node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(faultPoint)), DiskCap: 24 << 10, Archive: isArchive}
					if !checkFaultPoint(t, node, source, faultPoint, fault) {
						break
					}
				}
				if faultPoint < 200 {
					t.Fatalf("workload has only %d operations", faultPoint)
				}
			})
		}
	}
}

// checkFaultPoint returns false if the workload ends before faultPoint.
func checkFaultPoint(t *testing.T, node, source *blockstoretest.Node, faultPoint int, fault error) bool {
	defer func() {
		if t.Failed() {
			t.Logf("fault at operation %d", faultPoint)
		}
	}()
	var syncedHeight chain.Height
	node.FS.FailAt(faultPoint, fault)
	err := node.Open()
	if err == nil {
		err = runWorkload(node, source, &syncedHeight)
	}
	if node.FS.HasPendingFault() {
		testutil.RequireNoError(t, err)
		return false
	}
	if !errors.Is(err, fault) {
		t.Fatalf("error is %v, expected the injected %v", err, fault)
	}
	// An I/O error ends the process and keeps the page cache. Power is then lost during the recovery.
	if errors.Is(fault, memfs.ErrCrashed) {
		node.FS.Crash()
	} else {
		node.FS.Restart()
	}
	node.FS.CrashAt(1 + faultPoint%11)
	if err := node.Open(); err == nil {
		syncedHeight = max(syncedHeight, node.GetHeight())
	} else if !errors.Is(err, memfs.ErrCrashed) {
		t.Fatal(err)
	}
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	node.RequireConsistent(t)
	if node.GetHeight() < syncedHeight {
		t.Fatalf("height is %d after recovery, but %d was synced", node.GetHeight(), syncedHeight)
	}
	testutil.RequireNoError(t, runWorkload(node, source, &syncedHeight))
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	node.RequireConsistent(t)
	if earliest := node.Store.GetEarliestHeight(); node.GetHeight() != 100 || node.Archive != (earliest == 1) || earliest > 97 {
		t.Fatalf("store has blocks %d to %d at the end", earliest, node.GetHeight())
	}
	return true
}

func TestFailedSyncIsPermanent(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 10, 1)}, 9)
	node.FS.FailAt(1, syscall.EIO)
	for attempt, err := range []error{node.Store.Sync(), node.Store.Sync(), node.AppendUntil(10)} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("attempt %d: error is %v, expected EIO", attempt, err)
		}
	}
}

// After a failed sync the blocks are readable from the page cache, although the device may lack them.
func TestBlocksRecoveredAfterAFailedSyncSurviveAPowerLoss(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 45, 1000)
	for seed := range uint64(20) {
		node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(seed), Archive: true}
		testutil.RequireNoError(t, node.Open())
		testutil.RequireNoError(t, node.AppendUntil(29))
		node.FS.FailAt(1, syscall.EIO)
		if err := node.Store.Sync(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("error is %v, expected EIO", err)
		}
		node.FS.Restart()
		testutil.RequireNoError(t, node.Open())
		testutil.RequireNoError(t, errors.Join(node.AppendUntil(45), node.Store.Sync()))
		node.FS.Crash()
		testutil.RequireNoError(t, node.Open())
		if node.RequireConsistent(t); node.Store.GetEarliestHeight() != 1 || node.GetHeight() != 45 {
			t.Fatalf("seed %d: store has blocks %d to %d, expected 1 to 45", seed, node.Store.GetEarliestHeight(), node.GetHeight())
		}
	}
}

// Damage to any file must not stop the node or make it return a wrong block.
func TestDamagedOrMissingFileCostsOnlyBlocks(t *testing.T) {
	original := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 50, 200), DiskCap: smallDiskCap}, 43)
	testutil.RequireNoError(t, original.Store.Sync())
	names, err := original.FS.List(blockstoretest.Directory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		path := filepath.Join(blockstoretest.Directory, name)
		content, err := storage.ReadFile(original.FS, path)
		testutil.RequireNoError(t, err)
		// Offset -1 stands for a missing file. Offsets 5 to 37 would name another version or chain.
		for offset := -1; offset < len(content); offset += 39 {
			node := *original
			node.FS = original.FS.Clone()
			damaged := bytes.Clone(content)
			switch {
			case offset < 0:
				err = node.FS.Remove(path)
			case offset%2 == 0:
				damaged[offset] ^= 0x10
				err = storage.WriteFile(node.FS, path, damaged)
			default:
				err = storage.WriteFile(node.FS, path, damaged[:offset])
			}
			testutil.RequireNoError(t, errors.Join(err, node.Open()))
			if node.GetHeight() < 32 {
				t.Fatalf("%s at offset %d: height is %d, below the executor's 32", name, offset, node.GetHeight())
			}
			testutil.RequireNoError(t, node.AppendUntil(50))
			for height := node.Store.GetEarliestHeight(); height <= 50; height++ {
				record, err := node.Store.ReadRecord(height)
				if !errors.Is(err, blockstore.ErrPruned) && !reflect.DeepEqual(record, node.Chain.Records[height]) {
					t.Fatalf("%s at offset %d: block %d is wrong, with error %v", name, offset, height, err)
				}
			}
		}
	}
}

func TestWipedExecutorIsRebuiltFromAnArchive(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 50, 1), Archive: true}, 50)
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, "state"), node.Open()))
	if node.RequireConsistent(t); node.GetHeight() != 50 {
		t.Fatalf("height is %d, expected 50", node.GetHeight())
	}
}

// readActiveSegment returns the path and content of the only segment of a store with one era.
func readActiveSegment(t testing.TB) (node *blockstoretest.Node, path string, content []byte) {
	node = openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, 10, 1)}, 10)
	path = filepath.Join(blockstoretest.Directory, "0000000000000001.active")
	content, err := storage.ReadFile(node.FS, path)
	testutil.RequireNoError(t, err)
	return node, path, content
}

func TestFilesMatchGoldenVectors(t *testing.T) {
	node, _, segment := readActiveSegment(t)
	checkpoint, err := storage.ReadFile(node.FS, filepath.Join(blockstoretest.Directory, "checkpoint"))
	testutil.RequireNoError(t, err)
	chaintest.CheckGolden(t, "segment-version2", segment)
	chaintest.CheckGolden(t, "checkpoint", checkpoint)
}

func FuzzOpen(f *testing.F) {
	original, path, segment := readActiveSegment(f)
	checkpointPath := filepath.Join(blockstoretest.Directory, "checkpoint")
	checkpoint, err := storage.ReadFile(original.FS, checkpointPath)
	testutil.RequireNoError(f, err)
	f.Add(segment, checkpoint)
	f.Fuzz(func(t *testing.T, segment, checkpoint []byte) {
		node := *original
		node.FS = original.FS.Clone()
		testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, segment), storage.WriteFile(node.FS, checkpointPath, checkpoint)))
		if node.Open() == nil {
			node.RequireConsistent(t)
		}
	})
}

func FuzzReadRecord(f *testing.F) {
	blocks := blockstoretest.NewChain(f, 4, 10, 1)
	f.Add(blocks.Records[10].Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		record := blockstore.ReadRecord(reader, blocks.Network)
		if reader.Finish() == nil && !reflect.DeepEqual(blockstore.ReadRecord(codec.NewReader(record.Append(nil)), blocks.Network), record) {
			t.Fatal("record changed in a round trip")
		}
	})
}

package blockstore_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// writeOutdatedUpgradeFiles writes the files that the third release's upgrade adds to the sealed segments.
func writeOutdatedUpgradeFiles(t *testing.T, fileSystem storage.FS) {
	testutil.RequireNoError(t, errors.Join(
		storage.WriteFile(fileSystem, "blocks/version1-verified", nil), storage.WriteFile(fileSystem, "blocks/certificate", nil)))
}

func TestSecondVerificationKeepsEveryUncontradictedBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	adopted := buildForkRecords(t, blocks, "signed")
	for name, test := range map[string]struct {
		tail, laterFrames []byte
		ledgerHeight      int
		expected          string
	}{
		"above the ledger": {encodeBlockFrames(blocks.Records[5]), nil, 2, "1 to 5"},
		"at the ledger":    {encodeBlockFrames(blocks.Records[5]), nil, 5, "1 to 5"},
		"before a gap":     {encodeBlockFrames(blocks.Records[5]), nil, 9, "1 to 5"},
		"contradicted":     {encodeBlockFrames(adopted...), slices.Concat(encodeBlockFrames(blocks.Records[6:10]...), encodeCertificateFrame(blocks, 9)), 9, "1 to 3, 6 to 9"},
	} {
		t.Run(name, func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				writeVersion1Segment(t, fileSystem, blocks, 1, 5, slices.Concat(encodeBlockFrames(blocks.Records[1:5]...), encodeCertificateFrame(blocks, 3), test.tail))
				if test.laterFrames != nil {
					writeVersion1Segment(t, fileSystem, blocks, 6, 9, test.laterFrames)
				}
				writeOutdatedUpgradeFiles(t, fileSystem)
				fileSystem.CrashAt(crashIndex)
				_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, test.ledgerHeight))
				if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				fileSystem.Crash()
				store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, test.ledgerHeight))
				testutil.RequireNoError(t, err)
				requireStoredHeights(t, store, blocks, test.expected)
				if expected := chain.Height(max(test.ledgerHeight, 5)); store.GetAnchoredHeight() != expected {
					t.Fatalf("crash index %d: anchored height is %d, expected %d", crashIndex, store.GetAnchoredHeight(), expected)
				}
				if test.laterFrames != nil {
					// Block 4 may be adopted like its successor, so it returns with the real one.
					testutil.RequireNoError(t, store.Prepend(blocks.Records[5:6]))
					requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, test.ledgerHeight), blocks, "1 to 9")
				}
			}
		})
	}
}

// openOutdatedStoreWithAdoptedBlocks returns a store that the third release has upgraded, with the adopted blocks 5 and 6 before a gap.
func openOutdatedStoreWithAdoptedBlocks(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain) *blockstore.Store {
	writeBlocksBeforeAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
	writeOutdatedUpgradeFiles(t, fileSystem)
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, err)
	return store
}

func TestFetchedSuccessorReplacesAnAdoptedBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
		fileSystem := memfs.New(uint64(crashIndex))
		store := openOutdatedStoreWithAdoptedBlocks(t, fileSystem, blocks)
		fileSystem.CrashAt(crashIndex)
		testutil.CheckErrorContains(t, store.Prepend(blocks.Records[7:10]), "block 6 that is not in the final chain")
		if hasCrashed = !store.HasBlock(7); !hasCrashed && (crashIndex == 1 || store.Sync() == nil || store.Prepend(blocks.Records[4:7]) == nil) {
			t.Fatalf("crash index %d had no effect, or the store has not failed", crashIndex)
		}
		reopenStore := func() {
			var err error
			fileSystem.Crash()
			store, err = openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
			testutil.RequireNoError(t, err)
		}
		if reopenStore(); !store.HasBlock(7) && store.Prepend(blocks.Records[7:10]) != nil {
			reopenStore()
		}
		if requireStoredHeights(t, store, blocks, "1 to 3, 7 to 9"); !store.OverlapsUnprovenBlocks(chain.HeightRange{First: 5, Last: 6}) {
			t.Fatalf("crash index %d: OverlapsUnprovenBlocks does not report the blocks 5 and 6", crashIndex)
		}
		testutil.RequireNoError(t, store.Prepend(blocks.Records[4:7]))
		requireStoredHeights(t, store, blocks, "1 to 9")
	}
}

func TestKnownIssueThirdVersionHomeKeepsAnAdoptedBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	store := openOutdatedStoreWithAdoptedBlocks(t, memfs.New(1), blocks)
	testutil.ExpectFailure(t, "an adopted block is indistinguishable from a real one that the third release has reported", func() error {
		if store.HasBlock(5) {
			return errors.New("the adopted block 5 is stored")
		}
		return nil
	})
}

func TestUpgradeThatTheThirdReleaseInterruptedKeepsTheBlocksOfTheFirst(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// Without that release's empty file, a repair of the second one may have sealed the segment.
	for hasEmptyFile, expected := range map[bool]string{true: "1 to 4", false: "1 to 3"} {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			fileSystem := memfs.New(uint64(crashIndex))
			writeBlocksBeforeAGap(t, fileSystem, blocks, nil)
			if hasEmptyFile {
				testutil.RequireNoError(t, storage.WriteFile(fileSystem, "blocks/version1-verifying", nil))
			}
			config := blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}, HasFirstReleaseLog: true}
			fileSystem.CrashAt(crashIndex)
			_, err := executor.OpenStore(executeBlocks(t, blocks, 9), config)
			if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
				t.Fatal("the crash had no effect")
			}
			fileSystem.Crash()
			store, err := executor.OpenStore(executeBlocks(t, blocks, 9), config)
			testutil.RequireNoError(t, err)
			requireStoredHeights(t, store, blocks, expected)
		}
	}
}

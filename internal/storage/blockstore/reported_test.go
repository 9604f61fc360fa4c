package blockstore_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func openStoreAtHeight(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, ledgerHeight int) *blockstore.Store {
	t.Helper()
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
	testutil.RequireNoError(t, err)
	return store
}

// writeBlocksAroundAGap adds the certified block 10 to writeBlocksBeforeAGap.
func writeBlocksAroundAGap(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, tail []*blockstore.Record) {
	writeBlocksBeforeAGap(t, fileSystem, blocks, tail)
	writeVersion1Segment(t, fileSystem, blocks, 10, 10, slices.Concat(encodeBlockFrame(blocks.Records[10]), encodeCertificateFrame(blocks, 10)))
}

func TestDeferredFileOfTheThirdReleaseIsNotTrusted(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	adopted := buildForkRecords(t, blocks, "signed")[0]
	writeBlocksBeforeAGap(t, fileSystem, blocks, nil)
	writeOutdatedUpgradeFiles(t, fileSystem)
	writeVersion1File(t, fileSystem, blocks, "0000000000000005.unproven", encodeBlockFrame(adopted))
	outcomesHash := chain.HashPayload(adopted.Outcomes)
	keyHash := chain.HashPayload(append(adopted.Commit.Append(nil), outcomesHash[:]...))
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, "blocks/version1-deferred", keyHash[:]))
	requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 9), blocks, "1 to 4")
}

func TestLedgerRebuildDoesNotExecuteAnAdoptedBlockBeforeAGap(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, test := range []struct{ hasOutdatedUpgrade, isUpgraded bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				writeBlocksAroundAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
				if test.hasOutdatedUpgrade {
					writeOutdatedUpgradeFiles(t, fileSystem)
				}
				if test.isUpgraded {
					testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 9).Close())
				}
				fileSystem.CrashAt(crashIndex)
				_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 0))
				if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				fileSystem.Crash()
				if commit := openStoreAtHeight(t, fileSystem, blocks, 0).GetLastCommit(); commit != blocks.Records[3].Commit {
					t.Fatalf("crash index %d: the replay ends at height %d, expected the certified block 3", crashIndex, commit.Height)
				}
				// The real block 4 returns after a restore, once its successor is fetched.
				store := openStoreAtHeight(t, fileSystem, blocks, 9)
				requireStoredHeights(t, store, blocks, "1 to 3, 10 to 10")
				testutil.RequireNoError(t, store.Prepend(blocks.Records[5:10]))
				requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 0), blocks, "1 to 10")
			}
		})
	}
}

func TestLedgerThatTheThirdReleaseRebuiltUpToAGapIsUnanchored(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	fork := buildForkRecords(t, blocks, "signed")
	writeBlocksAroundAGap(t, fileSystem, blocks, fork)
	writeOutdatedUpgradeFiles(t, fileSystem)
	forked := &blockstoretest.Chain{Network: blocks.Network, Records: slices.Concat(blocks.Records[:5], fork)}
	for range 2 {
		if height := openStoreAtHeight(t, fileSystem, forked, 5).GetAnchoredHeight(); height != 3 {
			t.Fatalf("anchored height is %d, expected 3", height)
		}
	}
	requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 0), blocks, "1 to 3")
}

func TestCoveredAdoptedBlockDoesNotReplaceADamagedOne(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksBeforeAGap(t, fileSystem, blocks, blocks.Records[5:8])
	writeVersion1Segment(t, fileSystem, blocks, 5, 6, encodeBlockFrames(buildForkRecords(t, blocks, "signed", "successor")...))
	writeOutdatedUpgradeFiles(t, fileSystem)
	store := openStoreAtHeight(t, fileSystem, blocks, 9)
	testutil.RequireNoError(t, store.Prepend(blocks.Records[8:10], blocks.BuildCertificate(9)))
	requireStoredHeights(t, store, blocks, "1 to 9")
	const path = "blocks/0000000000000001-0000000000000007.blocks"
	content, err := storage.ReadFile(fileSystem, path)
	testutil.RequireNoError(t, err)
	content[bytes.Index(content, encodeBlockFrame(blocks.Records[5]))] ^= 1
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, content))
	if record, err := store.ReadRecord(5); err == nil {
		t.Fatalf("the damaged block 5 was replaced by one with payload %q", record.Payload)
	}
	requireStoredHeights(t, store, blocks, "1 to 4, 6 to 9")
}

func TestSecondVerificationKeepsReportedBlocksWithShadowedCopies(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, ledgerHeight := range []int{0, 7, 9} {
		fileSystem := memfs.New(1)
		for _, heights := range [][2]int{{1, 5}, {1, 2}, {3, 4}, {4, 7}, {7, 7}} {
			writeVersion1Segment(t, fileSystem, blocks, heights[0], heights[1], encodeBlockFrames(blocks.Records[heights[0]:heights[1]+1]...))
		}
		writeOutdatedUpgradeFiles(t, fileSystem)
		store := openStoreAtHeight(t, fileSystem, blocks, ledgerHeight)
		if requireStoredHeights(t, store, blocks, "1 to 7"); store.GetAnchoredHeight() != store.GetLastCommit().Height {
			t.Errorf("ledger height %d: the last commit is unanchored", ledgerHeight)
		}
	}
}

// importBlocks writes the blocks from first to 9 and the certificate of the last to the import directory.
func importBlocks(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, first int) {
	testutil.RequireNoError(t, fileSystem.CreateDirectory("blocks/import"))
	writeVersion1File(t, fileSystem, blocks, fmt.Sprintf("import/%016x.active", first),
		slices.Concat(encodeBlockFrames(blocks.Records[first:10]...), encodeCertificateFrame(blocks, 9)))
}

func TestImportReplacesAdoptedBlocksAndInvalidatesTheirIndex(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for firstImported, expected := range map[int]string{1: "1 to 9", 7: "1 to 3, 7 to 9"} {
		for _, hasOutdatedUpgrade := range []bool{false, true} {
			t.Run(fmt.Sprint("from height ", firstImported, ", third release ", hasOutdatedUpgrade), func(t *testing.T) {
				for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
					fileSystem := memfs.New(uint64(crashIndex))
					writeBlocksBeforeAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
					if hasOutdatedUpgrade {
						writeOutdatedUpgradeFiles(t, fileSystem)
					}
					importBlocks(t, fileSystem, blocks, firstImported)
					fileSystem.CrashAt(crashIndex)
					_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
					if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
						t.Fatal("the crash had no effect")
					}
					fileSystem.Crash()
					store, adoptedHeights := openStoreAtHeight(t, fileSystem, blocks, 9), chain.HeightRange{First: 5, Last: 6}
					if requireStoredHeights(t, store, blocks, expected); !store.OverlapsReplacedBlocks(adoptedHeights) {
						t.Fatalf("crash index %d: the index of the blocks 5 and 6 stays valid", crashIndex)
					}
					testutil.RequireNoError(t, store.ClearReplacedRanges())
					if firstImported == 1 && openStoreAtHeight(t, fileSystem, blocks, 9).OverlapsReplacedBlocks(adoptedHeights) {
						t.Fatalf("crash index %d: the index of the blocks 5 and 6 is invalidated twice", crashIndex)
					}
				}
			})
		}
	}
}

func TestRejectedBlockDoesNotProveItsAdoptedPredecessor(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for ledgerHeight, expected := range map[int]string{0: "1 to 3", 9: "1 to 3, 7 to 9"} {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			fileSystem := memfs.New(uint64(crashIndex))
			writeBlocksBeforeAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
			writeVersion1Segment(t, fileSystem, blocks, 7, 9, slices.Concat(encodeBlockFrames(blocks.Records[7:10]...), encodeCertificateFrame(blocks, 9)))
			writeOutdatedUpgradeFiles(t, fileSystem)
			fileSystem.CrashAt(crashIndex)
			_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
			if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
				t.Fatal("the crash had no effect")
			}
			fileSystem.Crash()
			requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, ledgerHeight), blocks, expected)
			requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 0), blocks, "1 to 3")
		}
	}
}

func TestImportAboveAnExecutedAdoptedBlockNamesTheRepair(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	fork := buildForkRecords(t, blocks, "signed")
	writeBlocksBeforeAGap(t, fileSystem, blocks, fork)
	importBlocks(t, fileSystem, blocks, 1)
	_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, &blockstoretest.Chain{Network: blocks.Network, Records: slices.Concat(blocks.Records[:5], fork)}, 5))
	testutil.CheckErrorContains(t, err, blockstore.LedgerRepair)
	requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 0), blocks, "1 to 9")
}

func TestKnownIssueRebuildWithholdsARealBlockOfAThirdVersionHome(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksAroundAGap(t, fileSystem, blocks, nil)
	writeOutdatedUpgradeFiles(t, fileSystem)
	requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 9), blocks, "1 to 4, 10 to 10")
	testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 0).Close())
	store := openStoreAtHeight(t, fileSystem, blocks, 9)
	testutil.ExpectFailure(t, "a real block without a certificate is indistinguishable from an adopted one", func() error {
		_, err := store.ReadRecord(4)
		return err
	})
}

func TestLedgerRebuildAfterALossOfTheReportedFileExecutesNoAdoptedBlock(t *testing.T) {
	const path = "blocks/version1-reported"
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, test := range []struct{ isDamaged, isRestarted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			fileSystem := memfs.New(1)
			writeBlocksAroundAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
			writeOutdatedUpgradeFiles(t, fileSystem)
			testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 9).Close())
			testutil.RequireNoError(t, fileSystem.Remove(path))
			if test.isDamaged {
				testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, []byte("damaged")))
			}
			if test.isRestarted && !openStoreAtHeight(t, fileSystem, blocks, 9).HasBlock(4) {
				t.Fatal("a start without a rebuild withholds the reported block 4")
			}
			if commit := openStoreAtHeight(t, fileSystem, blocks, 0).GetLastCommit(); commit != blocks.Records[3].Commit {
				t.Fatalf("the replay ends at height %d, expected the certified block 3", commit.Height)
			}
			testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 9).Prepend(blocks.Records[5:10]))
			requireStoredHeights(t, openStoreAtHeight(t, fileSystem, blocks, 0), blocks, "1 to 10")
		})
	}
}

func TestUpgradeInvalidatesTheIndexOfAnEarlierReleaseOnce(t *testing.T) {
	blocks, heights := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), chain.HeightRange{First: 5, Last: 6}
	for _, name := range []string{"blocks/certificate", "blocks/version1-verified", "blocks/version1-verifying"} {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			fileSystem := memfs.New(uint64(crashIndex))
			writeVersion1Segment(t, fileSystem, blocks, 1, 9, slices.Concat(encodeBlockFrames(blocks.Records[1:10]...), encodeCertificateFrame(blocks, 9)))
			testutil.RequireNoError(t, storage.WriteFile(fileSystem, name, nil))
			fileSystem.CrashAt(crashIndex)
			_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
			if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
				t.Fatal("the crash had no effect")
			}
			fileSystem.Crash()
			store := openStoreAtHeight(t, fileSystem, blocks, 9)
			if !store.OverlapsReplacedBlocks(heights) {
				t.Fatalf("%s, crash index %d: the index stays valid", name, crashIndex)
			}
			testutil.RequireNoError(t, store.ClearReplacedRanges())
			if openStoreAtHeight(t, fileSystem, blocks, 9).OverlapsReplacedBlocks(heights) {
				t.Fatalf("%s, crash index %d: the index is invalidated twice", name, crashIndex)
			}
		}
	}
}

func TestImportAfterTheUpgradeInvalidatesTheIndexDespiteADamagedReplacedFile(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksBeforeAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed", "successor"))
	writeOutdatedUpgradeFiles(t, fileSystem)
	testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 9).ClearReplacedRanges())
	importBlocks(t, fileSystem, blocks, 1)
	for _, fileState := range []string{"intact", "damaged"} {
		if !openStoreAtHeight(t, fileSystem, blocks, 9).OverlapsReplacedBlocks(chain.HeightRange{First: 5, Last: 6}) {
			t.Errorf("replaced-heights is %s, and the index of the blocks 5 and 6 stays valid", fileState)
		}
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, "blocks/replaced-heights", []byte("damaged")))
	}
}

func TestLostAdoptedBlockInvalidatesItsIndex(t *testing.T) {
	blocks, heights := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), chain.HeightRange{First: 5, Last: 5}
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("running ", isRunning), func(t *testing.T) {
			fileSystem := memfs.New(1)
			writeBlocksAroundAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed"))
			writeOutdatedUpgradeFiles(t, fileSystem)
			store := openStoreAtHeight(t, fileSystem, blocks, 9)
			testutil.RequireNoError(t, store.ClearReplacedRanges())
			testutil.RequireNoError(t, fileSystem.Remove("blocks/0000000000000001-0000000000000005.blocks"))
			if isRunning {
				if _, err := store.ReadRecord(5); err == nil {
					t.Fatal("block 5 is readable after the removal of its segment")
				}
				testutil.CheckErrorContains(t, store.Prepend(blocks.Records[1:10]), "start the node again")
			}
			if store = openStoreAtHeight(t, fileSystem, blocks, 9); !store.OverlapsReplacedBlocks(heights) {
				t.Fatal("the index of block 5 stays valid")
			}
			testutil.RequireNoError(t, store.ClearReplacedRanges())
			if !isRunning {
				testutil.RequireNoError(t, store.Prepend(blocks.Records[1:10]))
			}
			store = openStoreAtHeight(t, fileSystem, blocks, 9)
			if requireStoredHeights(t, store, blocks, "1 to 10"); store.OverlapsReplacedBlocks(heights) {
				t.Error("the index of block 5 is invalidated twice")
			}
		})
	}
}

func TestImportAfterALossOfAllBlocksInvalidatesTheIndexOnce(t *testing.T) {
	blocks, heights := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), chain.HeightRange{First: 5, Last: 5}
	for _, test := range []struct{ ledgerHeight, firstImported int }{{9, 1}, {9, 7}, {0, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				importBlocks(t, fileSystem, blocks, test.firstImported)
				fileSystem.CrashAt(crashIndex)
				_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, test.ledgerHeight))
				if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				fileSystem.Crash()
				store := openStoreAtHeight(t, fileSystem, blocks, test.ledgerHeight)
				if !store.HasBlock(9) || !store.OverlapsReplacedBlocks(heights) {
					t.Fatalf("crash index %d: block 9 is missing, or the index of block 5 stays valid", crashIndex)
				}
				testutil.RequireNoError(t, store.ClearReplacedRanges())
				importBlocks(t, fileSystem, blocks, test.firstImported)
				if openStoreAtHeight(t, fileSystem, blocks, 9).OverlapsReplacedBlocks(heights) {
					t.Fatalf("crash index %d: an import that adds no block invalidates the index", crashIndex)
				}
			}
		})
	}
}

func TestLossOfTheReportedFileAndItsBlocksInvalidatesTheIndexOnce(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksAroundAGap(t, fileSystem, blocks, buildForkRecords(t, blocks, "signed"))
	writeOutdatedUpgradeFiles(t, fileSystem)
	testutil.RequireNoError(t, openStoreAtHeight(t, fileSystem, blocks, 9).ClearReplacedRanges())
	testutil.RequireNoError(t, fileSystem.Remove("blocks/0000000000000001-0000000000000005.blocks"))
	testutil.RequireNoError(t, fileSystem.Remove("blocks/version1-reported"))
	for _, expected := range []bool{true, false} {
		store := openStoreAtHeight(t, fileSystem, blocks, 9)
		if actual := store.OverlapsReplacedBlocks(chain.HeightRange{First: 5, Last: 5}); actual != expected {
			t.Fatalf("OverlapsReplacedBlocks for block 5 is %t, expected %t", actual, expected)
		}
		testutil.RequireNoError(t, store.ClearReplacedRanges())
	}
}

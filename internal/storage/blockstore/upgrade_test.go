package blockstore_test

import (
	"context"
	"errors"
	"fmt"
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

func encodeBlockFrames(records ...*blockstore.Record) (frames []byte) {
	for _, record := range records {
		frames = append(frames, encodeBlockFrame(record)...)
	}
	return frames
}

func writeVersion1Segment(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, first, last int, frames []byte) {
	writeVersion1File(t, fileSystem, blocks, fmt.Sprintf("%016x-%016x.blocks", first, last), frames)
}

func writeVersion1File(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, name string, frames []byte) {
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"),
		storage.WriteFile(fileSystem, "blocks/"+name, slices.Concat([]byte("BRBLK\x01"), blocks.Network.ChainID[:], frames))))
}

func writeCertificateFile(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, height chain.Height) {
	writeVersion1File(t, fileSystem, blocks, "certificate", encodeCertificateFrame(blocks, height))
}

// executeBlocks returns the state after the blocks up to height.
func executeBlocks(t *testing.T, blocks *blockstoretest.Chain, height int) *testkit.Application {
	app := testkit.NewApplication(blocks.Network)
	for _, record := range blocks.Records[1 : height+1] {
		payload, err := app.DecodePayload(record.Payload)
		testutil.RequireNoError(t, err)
		_, _, err = app.Execute(record.Block, payload)
		testutil.RequireNoError(t, err)
	}
	return app
}

// buildForkRecords returns one block of rules version 0 for each of entries, from height 5 on.
func buildForkRecords(t *testing.T, blocks *blockstoretest.Chain, entries ...string) (records []*blockstore.Record) {
	app := executeBlocks(t, blocks, 4)
	for _, entry := range entries {
		payload := testkit.NewPayload(entry)
		block := testkit.NewBlock(blocks.Network, app.GetLastCommit(), 0, payload.GetBytes(), false)
		block.Rules = chain.RulesVersion0
		commit, outcomes, err := app.Execute(block.Seal(), payload)
		testutil.RequireNoError(t, err)
		records = append(records, &blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	}
	return records
}

func openUpgradedStore(fileSystem storage.FS, blocks *blockstoretest.Chain, app *testkit.Application) (*blockstore.Store, error) {
	return executor.OpenStore(growingState{app}, blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
}

func TestUpgradeKeepsSealedBlocksWithoutACertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, ledgerHeight := range []int{0, 2, 6} {
		t.Run(fmt.Sprint("ledger height ", ledgerHeight), func(t *testing.T) {
			fileSystem := memfs.New(1)
			writeVersion1Segment(t, fileSystem, blocks, 1, 3, encodeBlockFrames(blocks.Records[1:4]...))
			writeVersion1Segment(t, fileSystem, blocks, 4, 6, encodeBlockFrames(blocks.Records[4:7]...))
			// Above the ledger, only anchored blocks stay.
			if ledgerHeight < 6 {
				writeVersion1Segment(t, fileSystem, blocks, 10, 10, slices.Concat(encodeBlockFrame(blocks.Records[10]), encodeCertificateFrame(blocks, 6)))
			}
			for range 2 {
				store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
				testutil.RequireNoError(t, err)
				if store.ListRanges().String() != "1 to 6" || store.GetRepairCount() != 0 || store.GetLastCommit() != blocks.Records[6].Commit {
					t.Errorf("stored heights are %s after %d repairs, expected 1 to 6, all executed, and no repair", store.ListRanges(), store.GetRepairCount())
				}
				testutil.RequireNoError(t, store.Close())
			}
		})
	}
}

func TestUpgradeRejectsAnUnsignedEntryDespiteLaterFramesAndCrashes(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	fork := buildForkRecords(t, blocks, testkit.ForgedPrefix, "signed")
	prefix, forged, successor := encodeBlockFrames(blocks.Records[1:5]...), encodeBlockFrame(fork[0]), encodeBlockFrame(fork[1])
	malformed := encodeFrame(1, 1, (&chain.Commit{Height: 1}).Append(nil))
	for name, files := range map[string]map[[2]int][]byte{
		"malformed certificate after the block":  {{1, 6}: slices.Concat(prefix, forged, malformed, successor)},
		"malformed certificate before the block": {{1, 5}: slices.Concat(prefix, malformed, forged), {6, 6}: successor},
		"successor in another file":              {{1, 5}: slices.Concat(prefix, forged), {6, 6}: successor},
	} {
		for _, ledgerHeight := range []int{0, 9} {
			t.Run(fmt.Sprint(name, ", ledger height ", ledgerHeight), func(t *testing.T) {
				for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
					fileSystem := memfs.New(uint64(crashIndex))
					for heights, frames := range files {
						writeVersion1Segment(t, fileSystem, blocks, heights[0], heights[1], frames)
					}
					writeCertificateFile(t, fileSystem, blocks, 4)
					fileSystem.CrashAt(crashIndex)
					_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
					if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
						t.Fatal("the crash had no effect")
					}
					// The second start follows a removal of the ledger.
					for _, height := range []int{ledgerHeight, 0} {
						fileSystem.Crash()
						app := executeBlocks(t, blocks, height)
						store, err := openUpgradedStore(fileSystem, blocks, app)
						testutil.RequireNoError(t, err)
						if app.IsExecuted(testkit.ForgedPrefix) || store.HasBlock(5) || !store.HasBlock(4) {
							t.Fatalf("crash index %d: stored heights are %s, expected block 4 and no forged block 5", crashIndex, store.ListRanges())
						}
					}
				}
			})
		}
	}
}

// An earlier release moved an adopted block to its active segment if the stored commit differed from the execution.
func TestUpgradeRejectsAnUnsignedEntryInTheActiveSegment(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content, _ := buildAdoptedSegment(t, blocks, 5)
	node := openSegmentFile(t, blocks, firstActiveName, content)
	if node.App.IsExecuted(testkit.ForgedPrefix) || countAuthenticBlocks(t, node) != 4 {
		t.Fatalf("stored heights are %s, expected 1 to 4 and no execution of the forged entry", node.Store.ListRanges())
	}
	testutil.RequireNoError(t, node.AppendUntil(blockstoretest.EraLength))
}

func TestAdoptedBlockWithValidSignaturesIsNotExecuted(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	fork := buildForkRecords(t, blocks, "signed", "successor")
	prefix, forged, successor := encodeBlockFrames(blocks.Records[1:5]...), encodeBlockFrame(fork[0]), encodeBlockFrame(fork[1])
	formatName := func(first, last int) string { return fmt.Sprintf("%016x-%016x.blocks", first, last) }
	for name, files := range map[string]map[string][]byte{
		"end of a sealed segment":        {formatName(1, 5): slices.Concat(prefix, forged)},
		"start of the active segment":    {formatName(1, 4): prefix, "0000000000000005.active": forged},
		"successor in an active segment": {formatName(1, 5): slices.Concat(prefix, forged), "0000000000000006.active": successor},
		"successor of an unproven file":  {formatName(1, 4): prefix, "0000000000000005.unproven": forged, formatName(6, 6): successor},
	} {
		for _, certifiedHeight := range []chain.Height{0, 4, 5, 9} {
			t.Run(fmt.Sprint(name, ", certified height ", certifiedHeight), func(t *testing.T) {
				for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
					node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(uint64(crashIndex))}
					for fileName, frames := range files {
						writeVersion1File(t, node.FS, blocks, fileName, frames)
					}
					if certifiedHeight != 0 {
						writeCertificateFile(t, node.FS, blocks, certifiedHeight)
					}
					node.FS.CrashAt(crashIndex)
					if hasCrashed = node.Open() != nil; !hasCrashed && crashIndex == 1 {
						t.Fatal("the crash had no effect")
					}
					node.FS.Crash()
					testutil.RequireNoError(t, node.Open())
					if node.App.IsExecuted("signed") || node.Store.HasBlock(5) {
						t.Fatalf("crash index %d: the adopted block 5 was executed or is stored", crashIndex)
					}
					testutil.RequireNoError(t, node.AppendUntil(blockstoretest.EraLength))
					if node.RequireConsistent(t); len(node.Store.ListGaps()) != 0 {
						t.Fatalf("crash index %d: gaps are %s, expected none", crashIndex, node.Store.ListGaps())
					}
				}
			})
		}
	}
}

func TestUpgradeExecutesTheUncertifiedBlocksThatAnActiveSegmentAnchors(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeVersion1Segment(t, fileSystem, blocks, 1, 4, encodeBlockFrames(blocks.Records[1:5]...))
	writeVersion1File(t, fileSystem, blocks, "0000000000000005.active", encodeBlockFrames(blocks.Records[5:7]...))
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 2))
	testutil.RequireNoError(t, err)
	if store.GetAnchoredHeight() != 6 || store.GetRepairCount() != 0 {
		t.Errorf("anchored height is %d after %d repairs, expected 6 after none", store.GetAnchoredHeight(), store.GetRepairCount())
	}
}

func TestLedgerAtAnUnanchoredBlockNeedsItsCertificateOrSuccessor(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, provenHeight := range []chain.Height{5, 6} {
		node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1), App: executeBlocks(t, blocks, 5)}
		writeVersion1Segment(t, node.FS, blocks, 1, 5, encodeBlockFrames(blocks.Records[1:6]...))
		writeCertificateFile(t, node.FS, blocks, 3)
		requireAnchoredHeight := func(expected chain.Height) {
			t.Helper()
			if height := node.Store.GetAnchoredHeight(); height != expected {
				t.Fatalf("anchored height is %d, expected %d", height, expected)
			}
		}
		restartStore := func() {
			var err error
			node.Store, err = openUpgradedStore(node.FS, blocks, node.App)
			testutil.RequireNoError(t, err)
		}
		for range 2 {
			restartStore()
			requireAnchoredHeight(3)
		}
		testutil.RequireNoError(t, errors.Join(node.AppendUntil(provenHeight), node.Store.SetCertificate(blocks.BuildCertificate(provenHeight))))
		requireAnchoredHeight(provenHeight)
		restartStore()
		requireAnchoredHeight(provenHeight)
		_, err := storage.ReadFile(node.FS, "blocks/"+verifiedName)
		testutil.RequireNoError(t, err)
	}
}

func TestCanceledUpgradeStopsBetweenTwoFiles(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	for height := 1; height <= 4; height++ {
		writeVersion1Segment(t, fileSystem, blocks, height, height, encodeBlockFrame(blocks.Records[height]))
	}
	writeCertificateFile(t, fileSystem, blocks, 4)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := executor.OpenStore(executeBlocks(t, blocks, 4), blockstore.Config{
		FS: fileSystem, Directory: "blocks", Network: blocks.Network, CheckCanceled: func() error { defer cancel(); return ctx.Err() },
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("OpenStore returned %v, expected context.Canceled", err)
	}
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 4))
	testutil.RequireNoError(t, err)
	if store.ListRanges().String() != "1 to 4" {
		t.Errorf("stored heights are %s, expected 1 to 4", store.ListRanges())
	}
}

// The active segment anchors both blocks of the fork, and no certificate names height 6.
func TestUpgradeRejectsTheDescendantOfAForgedBlock(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	fork := buildForkRecords(t, blocks, testkit.ForgedPrefix, "signed")
	writeVersion1File(t, fileSystem, blocks, firstActiveName, encodeBlockFrames(slices.Concat(blocks.Records[1:5], fork)...))
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, err)
	requireStoredHeights(t, store, blocks, "1 to 4")
}

func TestInterruptedUpgradeKeepsTheAppendedBlocksWithoutACertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for name, test := range map[string]struct {
		hasFirstReleaseLog, hasCertificateFile bool
		lastHeight, ledgerHeight               int
		expected                               string
	}{
		"two active blocks":                 {false, false, 6, 0, "1 to 6"},
		"one active block":                  {false, false, 5, 0, "none"},
		"first release, one active block":   {true, false, 5, 0, "1 to 5"},
		"first release, before a gap":       {true, false, 5, 9, "1 to 5"},
		"interrupted start of a second one": {true, true, 5, 0, "1 to 3"},
	} {
		t.Run(name, func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				writeVersion1Segment(t, fileSystem, blocks, 1, 4, encodeBlockFrames(blocks.Records[1:5]...))
				writeVersion1File(t, fileSystem, blocks, "0000000000000005.active", encodeBlockFrames(blocks.Records[5:test.lastHeight+1]...))
				if test.hasCertificateFile {
					writeCertificateFile(t, fileSystem, blocks, 3)
				}
				openStore := func() (*blockstore.Store, error) {
					return executor.OpenStore(executeBlocks(t, blocks, test.ledgerHeight), blockstore.Config{
						FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}, HasFirstReleaseLog: test.hasFirstReleaseLog,
					})
				}
				fileSystem.CrashAt(crashIndex)
				store, err := openStore()
				if hasCrashed = err != nil; !hasCrashed && (crashIndex == 1 || store.GetRepairCount() != 0) {
					t.Fatalf("crash index %d had no effect, or %d repairs were counted", crashIndex, store.GetRepairCount())
				}
				fileSystem.Crash()
				store, err = openStore()
				testutil.RequireNoError(t, err)
				requireStoredHeights(t, store, blocks, test.expected)
			}
		})
	}
}

func TestSuccessorOfAnUnanchoredBlockEndsTheUpgrade(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1), App: executeBlocks(t, blocks, 4)}
	writeBlocksBeforeAGap(t, node.FS, blocks, nil)
	var err error
	node.Store, err = openUpgradedStore(node.FS, blocks, node.App)
	if testutil.RequireNoError(t, err); node.Store.GetAnchoredHeight() >= 4 {
		t.Fatal("block 4 is anchored")
	}
	// A restore seals the segment, after the node has reported block 5.
	testutil.RequireNoError(t, errors.Join(node.AppendUncertified(), node.Store.ContinueFrom(blocks.Records[9].Commit), node.Store.Close()))
	store, err := openUpgradedStore(node.FS, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, err)
	requireStoredHeights(t, store, blocks, "1 to 5")
}

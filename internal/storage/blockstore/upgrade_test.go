package blockstore_test

import (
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
	path := fmt.Sprintf("blocks/%016x-%016x.blocks", first, last)
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"),
		storage.WriteFile(fileSystem, path, slices.Concat([]byte("BRBLK\x01"), blocks.Network.ChainID[:], frames))))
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
	// At height 9, a gap separates the blocks from the ledger.
	for _, ledgerHeight := range []int{0, 2, 6, 9} {
		t.Run(fmt.Sprint("ledger height ", ledgerHeight), func(t *testing.T) {
			fileSystem := memfs.New(1)
			writeVersion1Segment(t, fileSystem, blocks, 1, 3, encodeBlockFrames(blocks.Records[1:4]...))
			writeVersion1Segment(t, fileSystem, blocks, 4, 6, encodeBlockFrames(blocks.Records[4:7]...))
			for range 2 {
				store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
				testutil.RequireNoError(t, err)
				if store.ListRanges().String() != "1 to 6" || store.GetRepairCount() != 0 || store.GetLastCommit() != blocks.Records[max(ledgerHeight, 6)].Commit {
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

func TestKnownIssueAdoptedBlockWithValidSignaturesIsExecuted(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeVersion1Segment(t, fileSystem, blocks, 1, 5, encodeBlockFrames(slices.Concat(blocks.Records[1:5], buildForkRecords(t, blocks, "signed"))...))
	isForkExecuted := func(fileSystem storage.FS) bool {
		app := testkit.NewApplication(blocks.Network)
		_, err := openUpgradedStore(fileSystem, blocks, app)
		testutil.RequireNoError(t, err)
		return app.IsExecuted("signed")
	}
	certified := fileSystem.Clone()
	testutil.RequireNoError(t, storage.WriteFile(certified, "blocks/certificate",
		slices.Concat([]byte("BRBLK\x01"), blocks.Network.ChainID[:], encodeCertificateFrame(blocks, 5))))
	if isForkExecuted(certified) {
		t.Error("a block that contradicts the latest certificate was executed")
	}
	testutil.ExpectFailure(t, "an adopted block with valid signatures is kept unless a certificate contradicts it", func() error {
		if isForkExecuted(fileSystem) {
			return errors.New("a block that is not final was executed")
		}
		return nil
	})
}

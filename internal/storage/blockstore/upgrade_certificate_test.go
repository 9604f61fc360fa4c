package blockstore_test

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Block 10 is anchored, so block 5 is not in the unanchored tail and only the certificate of height 5 rejects it.
func TestUpgradeRejectsABlockThatContradictsACertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, ledgerHeight := range []int{0, 9} {
		fileSystem, app := memfs.New(1), executeBlocks(t, blocks, ledgerHeight)
		writeVersion1Segment(t, fileSystem, blocks, 1, 5, encodeBlockFrames(slices.Concat(blocks.Records[1:5], buildForkRecords(t, blocks, "signed"))...))
		writeVersion1Segment(t, fileSystem, blocks, 10, 10, slices.Concat(encodeBlockFrame(blocks.Records[10]), encodeCertificateFrame(blocks, 10)))
		writeCertificateFile(t, fileSystem, blocks, 5)
		store, err := openUpgradedStore(fileSystem, blocks, app)
		testutil.RequireNoError(t, err)
		if app.IsExecuted("signed") || store.HasBlock(5) || !store.HasBlock(4) {
			t.Errorf("ledger height %d: stored heights are %s, expected block 4 and no adopted block 5", ledgerHeight, store.ListRanges())
		}
	}
}

func TestUpgradeRetainsAnUnanchoredTailUntilItsCertificateArrives(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	for _, ledgerHeight := range []int{0, 2} {
		fileSystem := memfs.New(1)
		writeVersion1Segment(t, fileSystem, blocks, 1, 3, encodeBlockFrames(blocks.Records[1:4]...))
		writeVersion1Segment(t, fileSystem, blocks, 4, 6, encodeBlockFrames(blocks.Records[4:7]...))
		requireHeightAfterStart := func(expected int) {
			t.Helper()
			store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, ledgerHeight))
			testutil.RequireNoError(t, err)
			if store.GetLastCommit() != blocks.Records[expected].Commit || (expected == 6 && store.ListRanges().String() != "1 to 6") {
				t.Fatalf("ledger height %d: stored heights are %s, expected all up to %d", ledgerHeight, store.ListRanges(), expected)
			}
			testutil.RequireNoError(t, store.Close())
		}
		for range 2 {
			requireHeightAfterStart(ledgerHeight)
		}
		writeCertificateFile(t, fileSystem, blocks, 6)
		requireHeightAfterStart(6)
	}
}

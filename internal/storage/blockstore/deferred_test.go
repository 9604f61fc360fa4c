package blockstore_test

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestUpgradeWithAnEmptyLedgerDefersBlocksAfterAGap(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// Only an active segment anchors its blocks.
	const activeName, sealedName = "0000000000000003.active", "0000000000000003-0000000000000006.blocks"
	authentic := encodeBlockFrames(blocks.Records[5:7]...)
	for name, test := range map[string]struct {
		fileName     string
		frames       []byte
		ledgerHeight int
		expected     string
	}{
		"authentic":              {activeName, authentic, 9, "3 to 6"},
		"unsigned entry":         {activeName, encodeBlockFrames(buildForkRecords(t, blocks, testkit.ForgedPrefix, "signed")...), 9, "3 to 4"},
		"contradicts the ledger": {activeName, encodeBlockFrames(buildForkRecords(t, blocks, "signed")...), 6, "3 to 4"},
		"unanchored":             {sealedName, encodeBlockFrames(buildForkRecords(t, blocks, "signed", "successor")...), 9, "none"},
	} {
		t.Run(name, func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				fileSystem := memfs.New(uint64(crashIndex))
				writeVersion1File(t, fileSystem, blocks, test.fileName, slices.Concat(encodeBlockFrames(blocks.Records[3:5]...), test.frames))
				if test.ledgerHeight == 9 {
					// Block 7 is valid but was never in a segment, so it must stay unproven.
					testutil.RequireNoError(t, storage.WriteFile(fileSystem, "blocks/0000000000000007.unproven", encodeBlockFrame(blocks.Records[7])))
				}
				fileSystem.CrashAt(crashIndex)
				_, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 0))
				if hasCrashed = err != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				for _, height := range []int{0, test.ledgerHeight, test.ledgerHeight} {
					fileSystem.Crash()
					store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, height))
					testutil.RequireNoError(t, err)
					if height == 0 && store.HasBlock(5) {
						t.Fatalf("crash index %d: block 5 is served before its verification", crashIndex)
					} else if height != 0 && store.ListRanges().String() != test.expected {
						t.Fatalf("crash index %d: stored heights are %s, expected %s", crashIndex, store.ListRanges(), test.expected)
					}
				}
			}
		})
	}
}

package blockstore_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func openExportStore(t *testing.T, fileSystem storage.FS, blocks *blockstoretest.Chain, ledgerHeight int) (*blockstore.Store, error) {
	return executor.OpenStore(growingState{executeBlocks(t, blocks, ledgerHeight)}, blockstore.Config{
		FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}, PostponesUpgrade: true,
	})
}

// encodeDamagedFrames returns the blocks 1 to 9 and their certificate. Block 7 is damaged outside its commit.
func encodeDamagedFrames(blocks *blockstoretest.Chain) []byte {
	frames := encodeBlockFrames(blocks.Records[1:8]...)
	frames[len(frames)-1] ^= 1
	return slices.Concat(frames, encodeBlockFrames(blocks.Records[8:10]...), encodeCertificateFrame(blocks, 9))
}

// readIntactBlockAfterRestart reads block 6, which precedes the damage of encodeDamagedFrames.
func readIntactBlockAfterRestart(t *testing.T, fileSystem *memfs.FS, blocks *blockstoretest.Chain) error {
	fileSystem.Restart()
	store, err := openUpgradedStore(fileSystem, blocks, executeBlocks(t, blocks, 9))
	testutil.RequireNoError(t, err)
	_, err = store.ReadRecord(6)
	testutil.RequireNoError(t, store.Close())
	return err
}

func TestKnownIssueKilledExportWithholdsProvenBlocks(t *testing.T) {
	blocks, original := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksBeforeAGap(t, original, blocks, nil)
	testutil.RequireNoError(t, original.CreateDirectory("blocks/import"))
	writeVersion1File(t, original, blocks, "import/0000000000000001.active", encodeDamagedFrames(blocks))
	testutil.ExpectFailure(t, "the merge removes an anchor before the verification ends", func() (lastErr error) {
		for operationCount := 1; ; operationCount++ {
			fileSystem := original.Clone()
			fileSystem.CrashAt(operationCount)
			if _, err := openExportStore(t, fileSystem, blocks, 9); fileSystem.HasPendingFault() {
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, readIntactBlockAfterRestart(t, fileSystem, blocks))
				return lastErr
			}
			if err := readIntactBlockAfterRestart(t, fileSystem, blocks); err != nil {
				lastErr = fmt.Errorf("after a kill at operation %d: %w", operationCount, err)
			}
		}
	})
}

func TestKnownIssueKilledUpgradeEndsTheVerificationOfVersion1Files(t *testing.T) {
	blocks, fileSystem := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1), memfs.New(1)
	writeBlocksBeforeAGap(t, fileSystem, blocks, nil)
	store, err := openExportStore(t, fileSystem, blocks, 4)
	testutil.RequireNoError(t, err)
	fileSystem.CrashAt(2)
	if store.Append(blocks.Records[5]) == nil {
		t.Fatal("Append succeeded, expected the injected crash")
	}
	fileSystem.Restart()
	names, err := fileSystem.List("blocks")
	testutil.RequireNoError(t, err)
	hasVersion2 := slices.ContainsFunc(names, func(name string) bool {
		content, err := storage.ReadFile(fileSystem, "blocks/"+name)
		return err == nil && bytes.HasPrefix(content, []byte("BRBLK\x02"))
	})
	testutil.ExpectFailure(t, "the verification ends before a write that the second release refuses", func() error {
		if slices.Contains(names, verifiedName) && !hasVersion2 {
			return fmt.Errorf("the files %v include no segment of version 2", names)
		}
		return nil
	})
}

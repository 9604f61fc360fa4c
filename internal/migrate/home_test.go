package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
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

const indexPath = "index/transfers/1-4096.index"

// testHome is a data directory in memory, on the chain blocks.
type testHome struct {
	*Home
	t          *testing.T
	fileSystem *memfs.FS
	blocks     *blockstoretest.Chain
	diskCap    int64
}

func formatSealedName(first, last int) string { return fmt.Sprintf("%016x-%016x.blocks", first, last) }
func formatActiveName(first int) string       { return fmt.Sprintf("%016x.active", first) }

// newTestHome writes files, which maps names in the blocks directory to their frames without markers, and one index file.
func newTestHome(t *testing.T, seed int, blocks *blockstoretest.Chain, files map[string][]byte) *testHome {
	fileSystem := memfs.New(uint64(seed))
	h := &testHome{t: t, fileSystem: fileSystem, blocks: blocks, Home: &Home{
		FS: fileSystem, DataDirectory: ".", Network: blocks.Network, Logger: slog.New(slog.DiscardHandler), CheckCanceled: func() error { return nil },
	}}
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks/import"), fileSystem.CreateDirectory("index/transfers")))
	h.writeFile(indexPath, nil)
	for name, frames := range files {
		blockstoretest.WriteVersion1File(t, fileSystem, blocks, name, frames)
	}
	return h
}

func (h *testHome) writeFile(path string, content []byte) {
	testutil.RequireNoError(h.t, storage.WriteFile(h.FS, path, content))
}

func (h *testHome) hasFile(path string) bool {
	_, err := storage.ReadFile(h.FS, path)
	return err == nil
}

// addMarkers converts every segment without a check, as the repairs and merges of the third and fourth release could.
func (h *testHome) addMarkers() {
	files, err := blockstore.OpenFiles(h.buildStoreConfig())
	testutil.RequireNoError(h.t, err)
	segments, err := files.ListSegments()
	testutil.RequireNoError(h.t, err)
	for _, next := range segments {
		testutil.RequireNoError(h.t, files.AddMarkers(next))
	}
}

// tryStart migrates the home and opens its store, as a start or an export does.
func (h *testHome) tryStart(ledger *testkit.Application) (*blockstore.Store, error) {
	if err := h.Run(); err != nil {
		return nil, err
	}
	config := h.buildStoreConfig()
	config.Verifier, config.DiskCap = testkit.Verifier{}, h.diskCap
	return executor.OpenStore(blockstoretest.GrowingState{Executor: ledger}, config)
}

func (h *testHome) startAtHeight(ledgerHeight int) *blockstore.Store {
	h.t.Helper()
	store, err := h.tryStart(blockstoretest.ExecuteBlocks(h.t, h.blocks, ledgerHeight))
	testutil.RequireNoError(h.t, err)
	return store
}

func (h *testHome) requireHeights(store *blockstore.Store, expected string) {
	h.t.Helper()
	blockstoretest.RequireStoredHeights(h.t, store, h.blocks, expected)
}

// readBlockFiles concatenates the files of the blocks directory and of its import directory.
func (h *testHome) readBlockFiles() (contents []byte) {
	for _, directory := range []string{"blocks", "blocks/import"} {
		names, err := h.listFiles(directory)
		testutil.RequireNoError(h.t, err)
		for _, name := range names {
			content, err := storage.ReadFile(h.FS, directory+"/"+name)
			testutil.RequireNoError(h.t, err)
			contents = slices.Concat(contents, content, []byte("separator"))
		}
	}
	return contents
}

// requireBlocksKept fails if a real block of initialContents is in no file.
func (h *testHome) requireBlocksKept(initialContents []byte) {
	h.t.Helper()
	contents := h.readBlockFiles()
	for _, record := range h.blocks.Records[1:] {
		if frame := blockstoretest.EncodeBlockFrames(record); bytes.Contains(initialContents, frame) && !bytes.Contains(contents, frame) {
			h.t.Fatalf("block %d was deleted", record.Commit.Height)
		}
	}
}

// forEachInterruption interrupts the first start of a home from createHome at each file operation, by a kill and by
// a power loss, and calls check. The last calls follow a complete start.
func forEachInterruption(t *testing.T, createHome func(seed int) *testHome, ledgerHeight int, check func(*testHome)) {
	for _, loseData := range []func(*memfs.FS){(*memfs.FS).Restart, (*memfs.FS).Crash} {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex += testutil.SelectCoverage(3, 1) {
			h := createHome(crashIndex)
			initialContents := h.readBlockFiles()
			h.fileSystem.CrashAt(crashIndex)
			store, err := h.tryStart(blockstoretest.ExecuteBlocks(t, h.blocks, ledgerHeight))
			if hasCrashed = !h.fileSystem.HasPendingFault(); !hasCrashed && (err != nil || crashIndex < 10 || store.GetRepairCount() != 0) {
				t.Fatalf("the start ended after %d operations with error %v, or has counted a repair", crashIndex-1, err)
			}
			loseData(h.fileSystem)
			h.requireBlocksKept(initialContents)
			check(h)
			h.requireBlocksKept(initialContents)
		}
	}
}

// testFrames builds the contents of segments.
type testFrames struct {
	*blockstoretest.Chain
	// forged are the blocks 5 and 6 of a fork with valid signatures, and unsigned those of one without.
	forged, unsigned []*blockstore.Record
}

func newTestFrames(t *testing.T) testFrames {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	return testFrames{blocks, blockstoretest.BuildForkRecords(t, blocks, "signed", "successor"), blockstoretest.BuildForkRecords(t, blocks, testkit.ForgedPrefix, "signed")}
}

func (f testFrames) encodeBlocks(first, last int) []byte {
	return blockstoretest.EncodeBlockFrames(f.Records[first : last+1]...)
}

func (f testFrames) encodeCertificate(height chain.Height) []byte {
	return blockstoretest.EncodeCertificateFrame(f.Chain, height)
}

func (f testFrames) encodeCertifiedBlocks(first, last int) []byte {
	return slices.Concat(f.encodeBlocks(first, last), f.encodeCertificate(chain.Height(last)))
}

// encodeWithTail returns the blocks 1 to 4, a certificate of block 3, and tail.
func (f testFrames) encodeWithTail(tail ...*blockstore.Record) []byte {
	return slices.Concat(f.encodeBlocks(1, 4), f.encodeCertificate(3), blockstoretest.EncodeBlockFrames(tail...))
}

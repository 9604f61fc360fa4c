package ledger

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFilesThatAreSetAsideStayUntilTheirHeightIsRebuilt(t *testing.T) {
	blocks, _ := generateChain(t, 15, 21)
	config := newTestConfig()
	l := openTestLedger(t, config, getTestLimits())
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 18), l.Flush()))
	addresses, err := storage.ReadFile(config.FS, l.store.getPath(addressFileName))
	testutil.RequireNoError(t, err)
	// The second pass sets aside an earlier state, which must not replace the first.
	for range 2 {
		testutil.RequireNoError(t, errors.Join(l.Close(), SetAsideFiles(config.FS, config.Directory)))
		if l = openTestLedger(t, config, getTestLimits()); l.GetLastCommit().Height != 0 {
			t.Fatalf("height is %d, expected the genesis", l.GetLastCommit().Height)
		}
		testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 11), l.Flush()))
		if kept := listFiles(t, l, formatHeightName(damagedPrefix+headFilePrefix, 18)); len(kept) != 1 {
			t.Fatalf("the files are %v, expected the damaged head of height 18", listFiles(t, l, ""))
		}
		kept, err := storage.ReadFile(config.FS, l.store.getPath(damagedPrefix+addressFileName))
		if err != nil || !bytes.Equal(kept, addresses) || len(listFiles(t, l, formatHeightName(damagedPrefix+headFilePrefix, 11))) != 0 {
			t.Fatalf("the files are %v with error %v, expected only the first set, unchanged", listFiles(t, l, ""), err)
		}
	}
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 18), l.Flush()))
	requireNoUnusedFiles(t, l)
}

func TestDamagedEarlierStateDoesNotCostTheNewest(t *testing.T) {
	blocks, source := openDamageSource(t)
	heads := listFiles(t, source, headFilePrefix)
	if len(heads) < 2 {
		t.Fatalf("the heads are %v, expected several", heads)
	}
	for index, name := range heads {
		config, file := cloneFiles(t, source, name)
		testutil.RequireNoError(t, file.Truncate(10))
		var reported error
		config.OnDamagedSnapshot = func(cause error) { reported = cause }
		if index == len(heads)-1 {
			_, err := openLedger(config, source.limits)
			requireErrorIs(t, err, ErrCorrupt)
			continue
		}
		l := openTestLedger(t, config, source.limits)
		testutil.CheckErrorContains(t, reported, name)
		requireNoUnusedFiles(t, l)
		requireIntactFiles(t, l, blocks[damagedHeight].commit)
	}
}

// limitedFS refuses mappings of over 1 GiB, as a limit on the address space does.
type limitedFS struct{ storage.FS }

type limitedFile struct{ storage.File }

func (l limitedFS) Create(path string) (storage.File, error) {
	file, err := l.FS.Create(path)
	return limitedFile{file}, err
}

func (l limitedFile) Map(capacity int) (storage.Mapping, error) {
	if capacity > 1<<30 {
		return nil, syscall.ENOMEM
	}
	return l.File.Map(capacity)
}

func TestLedgerOpensUnderALimitOnAddressSpace(t *testing.T) {
	config := newTestConfig()
	config.FS, config.Directory = limitedFS{storage.OSFS{}}, t.TempDir()
	_, err := openTestLedger(t, config, getDefaultLimits()).GetAccount(getTestAddress(0))
	testutil.RequireNoError(t, err)
}

func TestDamageThatAPeerFindsInAnEarlierStateDoesNotCostTheNewest(t *testing.T) {
	blocks, source := openDamageSource(t)
	oldest, supersededCount := source.store.catalog.states[0], 0
	for _, damaged := range oldest.layout.listDataFiles() {
		config, file := cloneFiles(t, source, damaged.getName())
		_, err := file.WriteAt(bytes.Repeat([]byte{1}, damaged.size), 0)
		testutil.RequireNoError(t, err)
		config.OnDamagedSnapshot = func(error) {}
		l, err := openLedger(config, source.limits)
		if err != nil {
			continue
		}
		for index := 0; index < oldest.manifest.getChunkCount() && err == nil; index++ {
			_, err = l.ReadSnapshotChunk(oldest.getHeight(), index, 0)
		}
		_ = l.Close()
		path, isInNewest := FindSupersededFile(err), slices.Contains(source.store.getNewestLayout().listDataFiles(), damaged)
		if (path != "") != (NeedsRebuild(err) && !isInNewest) {
			t.Fatalf("superseded file is %q after %v; the newest state uses it: %t", path, err, isInNewest)
		}
		if path != "" {
			supersededCount++
			testutil.RequireNoError(t, config.FS.Remove(path))
			requireIntactFiles(t, openTestLedger(t, config, source.limits), blocks[damagedHeight].commit)
			blocks.checkContinuation(t, openTestLedger(t, config, source.limits))
		}
	}
	if supersededCount == 0 {
		t.Error("no read found damage in a superseded file")
	}
}

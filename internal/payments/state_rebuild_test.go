package payments

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// rebuildWithRetries is RunStateRebuild without its delays. It returns the number of failed attempts.
func (a *durableArchive) rebuildWithRetries() (failureCount int) {
	a.tb.Helper()
	const maxFailureCount = 10
	rebuild := a.newStateRebuild()
	defer rebuild.writer.Close()
	defer rebuild.closeLedger()
	for ; ; failureCount++ {
		err := rebuild.rebuildMissingStates(a.tb.Context())
		if err == nil {
			return failureCount
		} else if failureCount == maxFailureCount {
			a.tb.Fatalf("the rebuild has failed %d times, last with the error %v", failureCount, err)
		}
		a.checkError(rebuild.recoverFromError(err))
	}
}

// damageStartState calls damage with a delta file that the state at height uses, and no later state does.
func (a *durableArchive) damageStartState(height chain.Height, damage func(file storage.File, size int64) error) {
	a.tb.Helper()
	var names []string
	for _, state := range a.config.Ledger.ListProvableStates() {
		if state.Height < height {
			continue
		}
		directory := fmt.Sprint("/copy-", state.Height)
		past, err := a.config.Ledger.OpenPastLedger(a.tb.Context(), directory, chain.HeightRange{First: state.Height, Last: state.Height}, nil)
		a.checkError(err)
		stateNames, err := a.fileSystem.List(directory)
		a.checkError(err)
		a.checkError(past.Close())
		if state.Height == height {
			names = stateNames
		} else {
			names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(stateNames, name) })
		}
	}
	index := slices.IndexFunc(names, func(name string) bool { isMatch, _ := filepath.Match("delta-*", name); return isMatch })
	if index < 0 {
		a.tb.Fatalf("the files of the state at height %d alone are %v, expected a delta file", height, names)
	}
	file, err := a.fileSystem.Open(filepath.Join(ledgerDirectory, names[index]))
	a.checkError(err)
	defer file.Close()
	size, err := file.GetSize()
	a.checkError(err)
	a.checkError(damage(file, size))
}

// removeBlocks restarts the archive without its blocks, and returns those from firstHeight on.
func (a *durableArchive) removeBlocks(firstHeight chain.Height) (records []*blockstore.Record) {
	a.checkError(a.config.Ledger.Flush())
	for height := firstHeight; height <= a.store.GetLastCommit().Height; height++ {
		record, err := a.store.ReadRecord(height)
		a.checkError(err)
		records = append(records, record)
	}
	a.restartWithout("/blocks", "*")
	return records
}

func (a *durableArchive) requireSamples(heights chain.HeightRange) {
	a.tb.Helper()
	if gaps := a.sampleStore.ListGaps(heights); len(gaps) != 0 {
		a.tb.Fatalf("the samples at heights %s are missing, expected none in %v", gaps, heights)
	}
}

func TestRebuildSkipsADamagedStartState(t *testing.T) {
	// The daily snapshots are at heights 48, 88 and 128. Each is the base of proofs 4 blocks later.
	const damagedHeight, nextSampleHeight, lastHeight = 2*blocksPerDay + 8, 3*blocksPerDay + 12, 4 * blocksPerDay
	for name, damage := range map[string]func(storage.File, int64) error{
		"overwritten": func(file storage.File, size int64) error {
			_, err := file.WriteAt(slices.Repeat([]byte{0xa5}, int(size)-1), 1)
			return err
		},
		"truncated": func(file storage.File, size int64) error { return file.Truncate(size / 2) },
	} {
		t.Run("range archive, "+name, func(t *testing.T) {
			archive, _ := startRangeArchive(t)
			archive.appendBusyBlocks(blocksPerDay)
			archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
			archive.damageStartState(damagedHeight, damage)
			if failureCount, missing := archive.rebuildWithRetries(), archive.ListMissingStates(); failureCount == 0 || len(missing) != 0 {
				t.Fatalf("the states at heights %s are missing after %d failures, expected none after at least 1", missing, failureCount)
			}
			archive.requireSamples(chain.HeightRange{First: nextSampleHeight, Last: lastHeight})
		})
		t.Run("full archive, "+name, func(t *testing.T) {
			archive := newDurableArchive(t)
			archive.appendBusyBlocks(damagedHeight + 12)
			archive.closeArchive()
			archive.openArchive()
			archive.appendBusyBlocks(lastHeight - damagedHeight - 12)
			archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), fmt.Sprintf("%016x-*", damagedHeight+13))
			archive.damageStartState(damagedHeight, damage)
			if archive.rebuildWithRetries() == 0 {
				t.Fatal("no attempt has failed, so the damage had no effect")
			}
			archive.requireSamples(chain.HeightRange{First: 1, Last: lastHeight})
		})
	}
}

func TestFullArchiveRebuildsTheSamplesAboveMissingBlocks(t *testing.T) {
	const firstStoredHeight, firstSampleHeight, lastHeight = blocksPerDay + 10, 2*blocksPerDay + 12, 3 * blocksPerDay
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(lastHeight)
	records := archive.removeBlocks(firstStoredHeight)
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	archive.checkError(archive.store.Prepend(records))
	archive.checkError(archive.newStateRebuild().rebuildMissingStates(t.Context()))
	if missing, expected := archive.ListMissingStates(), (chain.HeightRanges{{First: 1, Last: firstSampleHeight - 1}}); !slices.Equal(missing, expected) {
		t.Errorf("the states at heights %s are missing, expected %s", missing, expected)
	}
}

func TestSamplesReplaceALostDailySnapshot(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(3 * blocksPerDay)
	archive.restartWithout(ledgerDirectory, fmt.Sprintf("head-%020d", blocksPerDay+8))
	archive.requireAllStates()
}

func TestRebuildReleasesAFullDiskAndFinishesLater(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(26)
	archive.restartWithout(ledgerDirectory, "head-0000000000000000000?")
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	archive.checkError(archive.store.Sync())
	for freeBytes := int64(1 << 10); ; freeBytes += freeBytes / int64(testutil.SelectCoverage(2, 16)) {
		full := &durableArchive{testNode: testNode{tb: t, network: archive.network, fileSystem: archive.fileSystem.Clone()}}
		full.openArchive()
		full.fileSystem.SetCapacity(full.fileSystem.GetUsage() + freeBytes)
		rebuild := full.newStateRebuild()
		err := rebuild.rebuildMissingStates(t.Context())
		if err != nil {
			full.checkError(rebuild.recoverFromError(err))
			if size := storage.MeasureDirectory(full.fileSystem, rebuild.directory); !storage.IsDiskFull(err) || size != 0 {
				t.Fatalf("freeBytes is %d: the second ledger has %d bytes after the error %v, expected 0 after a full disk", freeBytes, size, err)
			}
		}
		full.fileSystem.SetCapacity(1 << 40)
		full.checkError(rebuild.rebuildMissingStates(t.Context()))
		rebuild.writer.Close()
		full.requireAllStates()
		full.closeArchive()
		if err == nil && freeBytes == 1<<10 {
			t.Fatal("the rebuild has not filled the disk")
		} else if err == nil {
			return
		}
	}
}

func TestIndexHasAGapUntilPrependedBlocksAreIndexed(t *testing.T) {
	const lastPrependedHeight = 10
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(lastPrependedHeight)
	records := archive.removeBlocks(1)
	archive.appendBusyBlocks(1)
	archive.checkError(archive.waitUntilIndexed(t.Context(), archive.accountIndex, lastPrependedHeight+1))
	archive.checkError(archive.store.Prepend(records))
	testutil.WaitUntil(t, testTimeout, "the indexes have no gap", func() bool { return !archive.HasIndexGap() })
	heights := chain.HeightRanges{{First: 1, Last: lastPrependedHeight}}
	address := pooltest.GetAddress(busyAccount)
	if _, isComplete := archive.accountIndex.FindHeightsIn((*blockindex.Key)(&address), heights, 1000); !isComplete {
		t.Errorf("HasIndexGap is false, but the account index lacks some of the heights %s", heights)
	}
}

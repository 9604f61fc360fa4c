package payments

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	ledgerDirectory = "/ledger"
	// Each block of appendBusyBlocks has busyEntryCount entries of busyAccount, which is not in the genesis.
	busyAccount    = testAccounts
	busyEntryCount = 100
	blocksPerDay   = 40
)

// durableArchive is an archive whose ledger survives a restart.
type durableArchive struct {
	testNode
	heights chain.HeightRange
}

func newDurableArchive(t *testing.T) *durableArchive {
	archive := &durableArchive{testNode: testNode{tb: t, network: pooltest.NewNetwork(t, 4), fileSystem: memfs.New(1)}}
	archive.network.Parameters.SnapshotInterval = 8
	archive.openArchive()
	t.Cleanup(archive.closeArchive)
	return archive
}

func (a *durableArchive) openArchive() {
	verifier := new(pooltest.Verifier)
	config := pooltest.NewLedgerConfig(ledgerDirectory, a.network, verifier, testAccounts)
	config.FS, config.IsArchive, config.IsSynchronous, config.OnDamagedSnapshot = a.fileSystem, true, true, func(error) {}
	config.BeforeFlush = func() error {
		if a.SyncSamples(); a.store == nil {
			return nil
		}
		return a.store.Sync()
	}
	opened, err := ledger.Open(config)
	a.checkError(err)
	a.Service = New(Config{
		Network: a.network, Ledger: opened, Verifier: verifier, FS: a.fileSystem, Directory: indexDirectory,
		Archive: true, ArchiveHeights: a.heights, Logger: slog.New(slog.NewTextHandler(a.tb.Output(), nil)),
	})
	store, err := executor.OpenStore(a.GetApplication(), blockstore.Config{
		FS: a.fileSystem, Directory: "/blocks", Network: a.network, DiskCap: 1 << 30, Archive: true, ArchiveHeights: a.heights, Observer: a.Service,
	})
	a.checkError(err)
	a.checkError(a.Start(store))
}

func (a *durableArchive) closeArchive() {
	a.checkError(errors.Join(a.Close(), a.config.Ledger.Close(), a.store.Sync(), a.store.Close()))
}

// restartWithout removes the files in directory that match pattern, of which there must be one.
func (a *durableArchive) restartWithout(directory, pattern string) {
	a.closeArchive()
	names, err := a.fileSystem.List(directory)
	a.checkError(err)
	names = slices.DeleteFunc(names, func(name string) bool { isMatch, _ := filepath.Match(pattern, name); return !isMatch })
	if len(names) == 0 {
		a.tb.Fatalf("no file in %s matches %s", directory, pattern)
	}
	for _, name := range names {
		a.checkError(a.fileSystem.Remove(filepath.Join(directory, name)))
	}
	a.openArchive()
}

func (a *durableArchive) appendBusyBlocks(blockCount int) {
	for range blockCount {
		parent := a.store.GetLastCommit()
		blockTime := pooltest.StartTime + chain.Timestamp(parent.Height/blocksPerDay)*24*3600*1000
		transfers := make([]transfer.Transfer, busyEntryCount)
		for index := range transfers {
			transfers[index] = pooltest.NewTransfer(index, busyAccount, 1000, uint64(parent.Height))
			transfers[index].ExpiresAt = blockTime.ToSeconds() + 60
			transfers[index] = pooltest.SignTransfer(transfers[index])
		}
		payload := pooltest.BuildPayload(a.tb, a.config.Ledger, transfers...)
		_, err := executor.New(a.GetApplication(), a.store).ExecuteBlock(pooltest.NewBlockAt(parent, payload.GetBytes(), blockTime), payload, nil)
		a.checkError(err)
	}
}

func (a *durableArchive) verifyState(address chain.PublicKey, state api.AccountProof) accountproof.Account {
	a.tb.Helper()
	commit, err := a.store.ReadCommit(state.CommitHeight)
	a.checkError(err)
	account, err := accountproof.Verify(&commit, address, state.Encoded)
	a.checkError(err)
	return account
}

// measureWidestEnclosure returns the most entries of busyAccount between the two nearest states of any height.
func (a *durableArchive) measureWidestEnclosure() (maxCount uint64) {
	a.tb.Helper()
	address := pooltest.GetAddress(busyAccount)
	for height := chain.Height(1); height <= a.store.GetLastCommit().Height; height++ {
		earlier, later, err := a.ProveEnclosingStates(a.tb.Context(), address, height)
		earlierSample, laterSample, sampleErr := a.FindStateSamples(a.tb.Context(), address, height)
		a.checkError(errors.Join(err, sampleErr))
		if earlierSample.Encoded != nil {
			earlier = earlierSample
		}
		if laterSample.Encoded != nil {
			later = laterSample
		}
		below, above := a.verifyState(address, earlier), a.verifyState(address, later)
		if below.Height > height || above.Height < height {
			a.tb.Fatalf("the states at heights %d and %d do not enclose height %d", below.Height, above.Height, height)
		}
		maxCount = max(maxCount, above.EntryCount-below.EntryCount)
	}
	return maxCount
}

func (a *durableArchive) requireAllStates() {
	a.tb.Helper()
	if missing, count := a.ListMissingStates(), a.measureWidestEnclosure(); len(missing) != 0 || count > ledger.SampleInterval+busyEntryCount {
		a.tb.Fatalf("the states at heights %s are missing, and two are %d entries apart, expected none and at most %d", missing, count, ledger.SampleInterval+busyEntryCount)
	}
}

// rebuildStates requires that states are missing, and runs the rebuild until none is.
func (a *durableArchive) rebuildStates() {
	a.tb.Helper()
	if len(a.ListMissingStates()) == 0 {
		a.tb.Fatal("no state is missing before the rebuild")
	}
	ctx, cancel := context.WithCancel(a.tb.Context())
	result := make(chan error)
	go func() { result <- a.RunStateRebuild(ctx) }()
	defer func() {
		cancel()
		a.checkError(<-result)
	}()
	testutil.WaitUntil(a.tb, testTimeout, "the rebuild has ended and removed its ledger", func() bool {
		isComplete := len(a.ListMissingStates()) == 0
		return isComplete && storage.MeasureDirectory(a.fileSystem, filepath.Join(indexDirectory, pastLedgerDirectory)) == 0
	})
}

func TestStatesOfABusyAccountAreOneSampleIntervalApart(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(blocksPerDay + 21)
	archive.requireAllStates()
	// The samples above the last flush are lost, and the start executes those blocks again.
	archive.checkError(archive.store.Sync())
	crashed := &durableArchive{testNode: testNode{tb: t, network: archive.network, fileSystem: archive.fileSystem.Clone()}}
	crashed.fileSystem.Crash()
	crashed.openArchive()
	defer crashed.closeArchive()
	crashed.appendBusyBlocks(10)
	crashed.requireAllStates()
}

func TestArchiveOfAnEarlierReleaseBuildsItsSamples(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(2 * blocksPerDay)
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	if count := archive.measureWidestEnclosure(); count < blocksPerDay*busyEntryCount {
		t.Fatalf("without samples, two states are %d entries apart, expected a day's", count)
	}
	archive.appendBusyBlocks(10)
	archive.rebuildStates()
	archive.requireAllStates()
}

func TestRebuildOfLateSamplesStartsAtADailySnapshot(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(blocksPerDay + 20)
	archive.closeArchive()
	archive.openArchive()
	archive.appendBusyBlocks(blocksPerDay)
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), fmt.Sprintf("%016x-*", blocksPerDay+21))
	if plan, _ := archive.planRebuild(archive.ListMissingStates()[0], nil); plan.startHeight != blocksPerDay+8 {
		t.Fatalf("the rebuild starts at height %d, expected %d", plan.startHeight, blocksPerDay+8)
	}
	archive.rebuildStates()
	archive.requireAllStates()
}

func TestRebuildRestoresTheActivationStateAndTheDailySnapshots(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(3 * blocksPerDay)
	expected := archive.config.Ledger.ListProvableStates()
	// These are the states at heights 0, 8, 48 and 88, which a ledger lacks after a restore.
	archive.restartWithout(ledgerDirectory, "head-000000000000000000[0-8]?")
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	archive.rebuildStates()
	for range 2 {
		if states := archive.config.Ledger.ListProvableStates(); !slices.Equal(states, expected) {
			t.Fatalf("the provable states are %v, expected %v", states, expected)
		}
		archive.requireAllStates()
		archive.closeArchive()
		archive.openArchive()
	}
	archive.appendBusyBlocks(blocksPerDay)
	archive.requireAllStates()
}

func TestRebuildSurvivesAPowerLossAtAnyOperation(t *testing.T) {
	archive := newDurableArchive(t)
	archive.appendBusyBlocks(26)
	archive.restartWithout(ledgerDirectory, "head-0000000000000000000?")
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	archive.checkError(archive.store.Sync())
	for count := 1; ; count += testutil.SelectCoverage(13, 1) {
		crashed := &durableArchive{testNode: testNode{tb: t, network: archive.network, fileSystem: archive.fileSystem.Clone()}}
		crashed.openArchive()
		crashed.fileSystem.CrashAt(count)
		rebuild := crashed.newStateRebuild()
		err := rebuild.rebuildMissingStates(t.Context())
		if crashed.fileSystem.HasPendingFault() {
			crashed.checkError(err)
			crashed.fileSystem.FailAt(0, nil)
			crashed.closeArchive()
			return
		}
		rebuild.closeLedger()
		_, _ = crashed.Close(), crashed.config.Ledger.Close() // Every write fails after the crash.
		crashed.fileSystem.Crash()
		crashed.openArchive()
		if len(crashed.ListMissingStates()) != 0 {
			crashed.rebuildStates()
		}
		crashed.requireAllStates()
		crashed.closeArchive()
	}
}

// startRangeArchive returns an archive with all samples, but only the blocks from firstHeight on and the states from the next day on.
func startRangeArchive(t *testing.T) (archive *durableArchive, firstHeight chain.Height) {
	archive, firstHeight = newDurableArchive(t), blocksPerDay+10
	archive.appendBusyBlocks(3 * blocksPerDay)
	archive.heights.First = firstHeight
	records := archive.removeBlocks(firstHeight)
	archive.restartWithout(ledgerDirectory, "head-000000000000000000[0-4]?")
	archive.checkError(archive.store.Prepend(records))
	return archive, firstHeight
}

func TestRangeArchiveServesCopiedSamples(t *testing.T) {
	archive, firstHeight := startRangeArchive(t)
	earlier, later, err := archive.FindStateSamples(t.Context(), pooltest.GetAddress(busyAccount), firstHeight)
	if err != nil || earlier.Encoded == nil || later.CommitHeight-earlier.CommitHeight > ledger.SampleInterval/busyEntryCount+1 {
		t.Errorf("the samples are at heights %d and %d with error %v, expected adjacent ones", earlier.CommitHeight, later.CommitHeight, err)
	}
}

func TestRangeArchiveRebuildsTheSamplesAboveItsFirstState(t *testing.T) {
	archive, _ := startRangeArchive(t)
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	// The first state is the snapshot at height 88, which is the base from height 92 on.
	expected := chain.HeightRange{First: 2*blocksPerDay + 12, Last: 3 * blocksPerDay}
	if missing := archive.ListMissingStates(); !slices.Equal(missing, chain.HeightRanges{expected}) {
		t.Fatalf("the states at heights %s are missing, expected %v", missing, expected)
	}
	archive.rebuildStates()
	if _, later, err := archive.FindStateSamples(t.Context(), pooltest.GetAddress(busyAccount), expected.First); err != nil || later.Encoded == nil {
		t.Errorf("no sample follows height %d, with error %v", expected.First, err)
	}
}

func TestKnownIssueRangeArchiveLacksTheSamplesBelowItsFirstState(t *testing.T) {
	archive, firstHeight := startRangeArchive(t)
	archive.restartWithout(filepath.Join(indexDirectory, sampleDirectory), "*")
	if missing := archive.ListMissingStates(); missing.Contains(firstHeight) {
		t.Fatalf("the archive waits for the states at heights %s, which it cannot rebuild", missing)
	}
	archive.checkError(archive.newStateRebuild().rebuildMissingStates(t.Context()))
	testutil.ExpectFailure(t, "no stored state precedes the range's blocks", func() error {
		_, later, err := archive.FindStateSamples(t.Context(), pooltest.GetAddress(busyAccount), firstHeight)
		if archive.checkError(err); later.Encoded == nil {
			return fmt.Errorf("no sample follows height %d", firstHeight)
		}
		return nil
	})
}

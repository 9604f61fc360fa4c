package ledger

import (
	"errors"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// crashVariantCount is the number of random power losses after each operation.
const crashVariantCount = 4

// injectAtEveryOperation repeats run with fault at each file operation in turn, and calls
// checkRecovery after each. The first variant of a fault kills the process; the others lose power.
func injectAtEveryOperation(
	t *testing.T, fault error, prepare func(Config), run func(Config) error, checkRecovery func(*Ledger),
) {
	t.Helper()
	for operation := 1; ; operation++ {
		for variant := range 1 + crashVariantCount {
			config, fileSystem := newTestConfig(), memfs.New(uint64(operation<<8|variant))
			config.FS, config.IsSynchronous = fileSystem, true
			prepare(config)
			fileSystem.FailAt(operation, fault)
			err := run(config)
			if fileSystem.HasPendingFault() {
				testutil.RequireNoError(t, err)
				t.Logf("injected a fault at each of %d operations", operation-1)
				return
			}
			requireErrorIs(t, err, fault)
			fileSystem.Restart()
			if variant > 0 {
				fileSystem.Crash()
			}
			recovered := openTestLedger(t, config, getTestLimits())
			requireNoUnusedFiles(t, recovered)
			checkRecovery(recovered)
			// What the recovered ledger stores must not depend on unsynced data of the failed one.
			testutil.RequireNoError(t, errors.Join(recovered.Flush(), recovered.Close()))
			fileSystem.Crash()
			requireIntactFiles(t, openTestLedger(t, config, getTestLimits()), recovered.GetLastCommit())
		}
	}
}

// requireIntactFiles reads every account of l, which must be at commit, and closes l.
func requireIntactFiles(t *testing.T, l *Ledger, commit chain.Commit) {
	t.Helper()
	if l.GetLastCommit() != commit {
		t.Fatalf("height is %d, expected the flushed height %d", l.GetLastCommit().Height, commit.Height)
	}
	for account, err := range l.StreamAccounts() {
		_, lookupError := l.GetAccount(account.Address)
		testutil.RequireNoError(t, errors.Join(err, lookupError))
	}
	testutil.RequireNoError(t, l.Close())
}

func requireNoUnusedFiles(t *testing.T, l *Ledger) {
	t.Helper()
	isUsed := l.store.catalog.listFileNames()
	for _, name := range listFiles(t, l, "") {
		if !isUsed[name] && name != addressFileName && !isRestoreFile(name) {
			t.Fatalf("no state refers to the file %s", name)
		}
	}
}

func checkFaultsDuringExecution(t *testing.T, fault error, blocks testChain, flushHeights ...chain.Height) {
	// minHeight was reported durable before the fault, and the blocks up to maxHeight were durable.
	var minHeight, maxHeight chain.Height
	var flushCount int64
	executeBlocks := func(config Config) (err error) {
		var l *Ledger
		config.BeforeFlush = func() error {
			maxHeight = l.GetLastCommit().Height
			return nil
		}
		l, err = openLedger(config, getTestLimits())
		if err != nil {
			return err
		}
		defer l.Close()
		for _, height := range flushHeights {
			err := errors.Join(blocks.executeThrough(t, l, height), l.Flush())
			blocks.checkState(t, l)
			minHeight, flushCount = l.GetStats().DurableHeight, l.GetStats().FlushCount
			if err != nil {
				return err
			}
		}
		return nil
	}
	injectAtEveryOperation(t, fault, func(Config) { minHeight, maxHeight = 0, 0 }, executeBlocks, func(recovered *Ledger) {
		if height := recovered.GetLastCommit().Height; height < minHeight || height > maxHeight {
			t.Fatalf("recovered height is %d, expected %d to %d", height, minHeight, maxHeight)
		}
		if recovered.GetLastCommit().IsExtended {
			blocks.checkCurrentProofs(t, recovered, listProvedAddresses()[:3])
		}
		blocks.checkContinuation(t, recovered)
	})
	if flushCount < int64(3+len(flushHeights)) {
		t.Fatalf("%d states were flushed, expected at least %d", flushCount, 3+len(flushHeights))
	}
}

func TestPowerLossAfterEveryFlushOperation(t *testing.T) {
	blocks, _ := generateChain(t, 5, 21)
	checkFaultsDuringExecution(t, memfs.ErrCrashed, blocks, 3, 17)
}

func TestFailedOperationStopsExecutionAndLosesNothing(t *testing.T) {
	blocks, _ := generateChain(t, 7, 13)
	checkFaultsDuringExecution(t, syscall.ENOSPC, blocks, 13)
}

func TestFaultAtEveryRestoreOperation(t *testing.T) {
	blocks, source := generateChain(t, 6, 22)
	executeBlocks := func(config Config) {
		l := openTestLedger(t, config, getTestLimits())
		testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 2), l.Flush(), l.Close()))
	}
	openAndRestore := func(config Config) error {
		l, err := openLedger(config, getTestLimits())
		if err != nil {
			return err
		}
		defer l.Close()
		return tryRestore(t, l, source)
	}
	for _, fault := range []error{memfs.ErrCrashed, syscall.EIO} {
		countByHeight := map[chain.Height]int{}
		injectAtEveryOperation(t, fault, executeBlocks, openAndRestore, func(recovered *Ledger) {
			blocks.checkState(t, recovered)
			countByHeight[recovered.GetLastCommit().Height]++
			if recovered.GetLastCommit().Height < 16 {
				restoreSnapshot(t, recovered, source)
			}
			blocks.checkContinuation(t, recovered)
		})
		if len(countByHeight) != 2 || countByHeight[2] == 0 || countByHeight[16] == 0 {
			t.Fatalf("recovered heights are %v, expected 2 and 16", countByHeight)
		}
	}
}

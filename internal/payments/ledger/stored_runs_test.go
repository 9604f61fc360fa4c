package ledger

import (
	"errors"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const runTestAccountCount, runTestInterval = 500, 300

func openLedgerWithStoredRuns(t *testing.T, minStoredRunSize int) *Ledger {
	l := openLargeLedger(t, runTestAccountCount, runTestInterval)
	l.limits.minStoredRunSize = minStoredRunSize
	return l
}

// executeCreatingBlock executes a block that depends only on its height, and creates 20 accounts.
func executeCreatingBlock(t *testing.T, l *Ledger) (chain.Commit, error) {
	height := int(l.GetLastCommit().Height)
	blockTime := startTime.Add(time.Duration(height) * time.Second)
	transfers := make([]transfer.Transfer, 20)
	for index := range transfers {
		number := height*len(transfers) + index
		transfers[index] = transfer.Transfer{
			Sender: getNumberedAddress(number % runTestAccountCount), Recipient: getCreatedAddress(number),
			Amount: l.config.Network.Parameters.MinimumBalance, ExpiresAt: blockTime.ToSeconds() + 1, MaxFee: 1,
		}
	}
	payload := buildTestPayload(t, l, transfers...)
	commit, _, err := l.Execute(newTimedBlock(l, payload, blockTime, true), payload)
	return commit, err
}

func getCreatedAddress(number int) chain.PublicKey {
	return chain.PublicKey(chain.HashParts(0, []byte{byte(number >> 8), byte(number)}))
}

// fullDiskFS writes nothing to a new level or stored run while isFull is set.
type fullDiskFS struct {
	storage.FS
	isFull       bool
	refusalCount int
}

func (f *fullDiskFS) Create(path string) (storage.File, error) {
	if f.isFull && strings.HasPrefix(filepath.Base(path), changesFilePrefix) {
		f.refusalCount++
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path)
}

func TestStoredRunsChangeNoCommitAndNoProof(t *testing.T) {
	inHeap, stored := openLedgerWithStoredRuns(t, 0), openLedgerWithStoredRuns(t, 1)
	disk := &fullDiskFS{FS: stored.store.fileSystem}
	stored.store.fileSystem = disk
	for height := 1; height <= 2*runTestInterval; height++ {
		if height <= 50 {
			disk.isFull = height < 50
		}
		expected, expectedErr := executeCreatingBlock(t, inHeap)
		commit, err := executeCreatingBlock(t, stored)
		if testutil.RequireNoError(t, errors.Join(expectedErr, err)); commit != expected {
			t.Fatalf("the commit at height %d is %+v, expected %+v", height, commit, expected)
		}
		if height%70 != 0 {
			continue
		}
		testutil.RequireNoError(t, errors.Join(stored.Flush(), stored.Close()))
		stored = openTestLedger(t, stored.config, stored.limits)
		for number := 0; number < 20*height; number += 97 {
			proof, err := stored.ProveAccount(getCreatedAddress(number))
			testutil.RequireNoError(t, err)
			if account, err := accountproof.Verify(&commit, getCreatedAddress(number), proof.Encoded); err != nil || !account.Exists {
				t.Fatalf("created account %d is %+v at height %d, with the error %v", number, account, height, err)
			}
		}
	}
	if size := stored.store.storedRunBytes.Load(); size == 0 || disk.refusalCount == 0 || inHeap.store.storedRunBytes.Load() != 0 {
		t.Errorf("%d bytes are stored and %d writes were refused, expected some of both and none in the other ledger", size, disk.refusalCount)
	}
	requireNoUnusedFiles(t, stored)
}

// mappingRecorderFS keeps the last file that it has created.
type mappingRecorderFS struct {
	storage.FS
	last storage.File
}

type unclosedFile struct{ storage.File }

func (unclosedFile) Close() error { return nil }

func (f *mappingRecorderFS) Create(path string) (file storage.File, err error) {
	f.last, err = f.FS.Create(path)
	return unclosedFile{f.last}, err
}

func TestDamageOfAStoredRunStopsTheLedger(t *testing.T) {
	l := openLedgerWithStoredRuns(t, 1)
	files := &mappingRecorderFS{FS: l.store.fileSystem}
	l.store.fileSystem = files
	load := l.storeRun([]byte("entries"))
	if entries, err := load(); err != nil || string(entries) != "entries" {
		t.Fatalf("the run is %q with the error %v", entries, err)
	}
	_, err := files.last.WriteAt([]byte("E"), 0)
	testutil.RequireNoError(t, err)
	if _, err := load(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the error of a damaged run is %v, expected %v", err, ErrCorrupt)
	}
	if _, err := l.GetAccount(getNumberedAddress(0)); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the error of a later read is %v, expected %v", err, ErrCorrupt)
	}
}

func TestUnreachableRunReleasesItsFile(t *testing.T) {
	l := openLedgerWithStoredRuns(t, 1)
	if l.storeRun([]byte("entries")) == nil {
		t.Fatal("the run was not stored")
	}
	// The timeout of the test ends a loop that never does.
	for l.store.storedRunBytes.Load() != 0 {
		runtime.GC()
	}
}

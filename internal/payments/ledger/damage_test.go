package ledger

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const damagedHeight = 19

// openDamageSource returns a closed ledger at damagedHeight that has every kind of file.
func openDamageSource(t *testing.T) (testChain, *Ledger) {
	blocks, _ := generateChain(t, 4, 30)
	config := newTestConfig()
	config.IsSynchronous = true
	l := openTestLedger(t, config, getTestLimits())
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, damagedHeight), l.Flush(), l.Close()))
	return blocks, l
}

// cloneFiles returns the configuration of a copy of the files of l, and one of the copied files.
func cloneFiles(t *testing.T, l *Ledger, name string) (Config, storage.File) {
	config := l.config
	config.FS = config.FS.(*memfs.FS).Clone()
	file, err := config.FS.Open(l.store.getPath(name))
	testutil.RequireNoError(t, err)
	return config, file
}

// readEveryAccount returns the first error, and fails the test at a wrong result.
func (c testChain) readEveryAccount(t *testing.T, l *Ledger) error {
	for number := range addressCount {
		address := getTestAddress(number)
		state, err := l.GetAccount(address)
		if err != nil {
			return err
		}
		expected, exists := c[state.Height].accounts[address]
		if state.Exists != exists || !expected.matchesState(state) {
			t.Fatalf("account %d is %+v, expected %+v", number, state, expected)
		}
	}
	return nil
}

// Reads must be right or fail. Execution must give the right commits or fail, and so must a restart
// from the files that it flushed.
func TestBitFlipInAnOpenLedgerNeverGivesAWrongResult(t *testing.T) {
	blocks, source := openDamageSource(t)
	detectedByKind := map[string]int{}
	for _, name := range listFiles(t, source, "") {
		content, err := storage.ReadFile(source.config.FS, source.store.getPath(name))
		testutil.RequireNoError(t, err)
		for offset := 0; offset < len(content); offset += 5 {
			config, file := cloneFiles(t, source, name)
			l := openTestLedger(t, config, source.limits)
			_, err := file.WriteAt([]byte{content[offset] ^ 1<<(offset%7)}, int64(offset))
			testutil.RequireNoError(t, err)
			if offset%2 == 0 {
				err = blocks.readEveryAccount(t, l)
			}
			executionError := blocks.executeThrough(t, l, blocks.getLastHeight())
			if err != nil && executionError == nil {
				t.Fatalf("execution continued after the error %v", err)
			}
			_ = l.Close()
			if executionError != nil {
				if !errors.Is(executionError, ErrCorrupt) || errors.Is(executionError, chain.ErrInvalid) {
					t.Fatalf("error is %v, expected local damage", executionError)
				}
				testutil.CheckErrorContains(t, executionError, name, "remove the directory "+config.Directory)
				detectedByKind[strings.Split(name, "-")[0]]++
			}
			restarted, err := openLedger(config, source.limits)
			if err == nil {
				err = errors.Join(blocks.readEveryAccount(t, restarted), restarted.Close())
			}
			if err != nil {
				requireErrorIs(t, err, ErrCorrupt)
			}
		}
	}
	if len(detectedByKind) != 4 {
		t.Fatalf("detected damage is %v, expected some in addresses, bases, deltas and index runs", detectedByKind)
	}
}

func TestOpenDetectsDamagedFiles(t *testing.T) {
	blocks, source := openDamageSource(t)
	requireCorrupt := func(config Config, name string) {
		t.Helper()
		_, err := openLedger(config, source.limits)
		requireErrorIs(t, err, ErrCorrupt)
		testutil.CheckErrorContains(t, err, name, "remove the directory")
	}
	for _, name := range listFiles(t, source, "") {
		content, err := storage.ReadFile(source.config.FS, source.store.getPath(name))
		testutil.RequireNoError(t, err)
		isHead := strings.HasPrefix(name, headFilePrefix)
		for offset := 0; offset < len(content); offset += 13 {
			config, file := cloneFiles(t, source, name)
			testutil.RequireNoError(t, file.Truncate(int64(offset)))
			requireCorrupt(config, name)
			if isHead || strings.HasPrefix(name, layoutFilePrefix) {
				config, file = cloneFiles(t, source, name)
				_, err := file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
				testutil.RequireNoError(t, err)
				requireCorrupt(config, name)
			}
		}
		if config, _ := cloneFiles(t, source, name); !isHead {
			testutil.RequireNoError(t, config.FS.Remove(source.store.getPath(name)))
			requireCorrupt(config, name)
		}
	}
	otherChain := newTestConfig()
	otherChain.FS = source.config.FS
	otherChain.Network.ChainID[0]++
	requireCorrupt(otherChain, "expected chain")
	requireCorrupt(otherChain, "if genesis.json was replaced or edited, restore it")
	blocks.checkState(t, openTestLedger(t, source.config, source.limits))
}

func TestTruncationOfAMappedFileIsAnError(t *testing.T) {
	config := newTestConfig()
	config.FS, config.Directory = storage.OSFS{}, t.TempDir()
	l := openTestLedger(t, config, getDefaultLimits())
	testutil.RequireNoError(t, os.Truncate(l.store.getPath(listFiles(t, l, baseFilePrefix)[0]), 0))
	_, err := l.GetAccount(getTestAddress(0))
	testutil.CheckErrorContains(t, err, "truncated", "remove the directory")
}

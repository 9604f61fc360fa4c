package ledger

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// buildVersion1Files returns the files of store version 1 with the snapshots at 8 and 16 and the
// state at 18. The test of the bulrush command opens files that a release wrote.
func buildVersion1Files(t *testing.T, blocks testChain) map[string][]byte {
	l, files := openNewLedger(t), map[string][]byte{"flush.tmp": {1}}
	for _, height := range []chain.Height{8, 16, 18} {
		testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, height), l.Flush()))
		state := l.store.catalog.getNewest()
		m, contents := *state.manifest, map[bool][]byte{}
		m.chunkHashes = nil
		for index := range m.getChunkCount() {
			location := m.locateChunk(index)
			chunk := make([]byte, location.size)
			testutil.RequireNoError(t, state.layout.readChunk(chunk, location))
			clearStamps(chunk, location)
			m.chunkHashes = append(m.chunkHashes, hashChunk(chunk))
			contents[location.isAddresses] = append(contents[location.isAddresses], chunk...)
		}
		encoded := m.encodeManifest()
		root, size := hashManifest(encoded), binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
		files[formatHeightName(version1StateFilePrefix, height)] = slices.Concat(contents[false], encoded, root[:], size)
		files[version1AddressFileName] = contents[true]
	}
	return files
}

func writeFiles(t *testing.T, config Config, files map[string][]byte) {
	testutil.RequireNoError(t, config.FS.CreateDirectory(config.Directory))
	for name, content := range files {
		testutil.RequireNoError(t, storage.WriteFile(config.FS, filepath.Join(config.Directory, name), content))
	}
}

func TestFaultAtEveryMigrationOperation(t *testing.T) {
	blocks, _ := generateNonceChain(t, 15, 21)
	files := buildVersion1Files(t, blocks)
	openAndClose := func(config Config) error {
		l, err := openLedger(config, getTestLimits())
		if err != nil {
			return err
		}
		return l.Close()
	}
	for _, fault := range []error{memfs.ErrCrashed, syscall.ENOSPC} {
		injectAtEveryOperation(t, fault, func(config Config) { writeFiles(t, config, files) }, openAndClose, func(l *Ledger) {
			if height := l.GetLastCommit().Height; height != 18 {
				t.Fatalf("migrated height is %d, expected 18", height)
			}
			requireSnapshot(t, l, blocks[12].commit)
			requireSnapshot(t, l, blocks[20].commit)
			blocks.checkContinuation(t, l)
		})
	}
}

func TestMigrationChecksWhatItCopies(t *testing.T) {
	blocks, _ := generateNonceChain(t, 15, 21)
	oldestName := formatHeightName(version1StateFilePrefix, 8)
	for _, name := range []string{oldestName, formatHeightName(version1StateFilePrefix, 18), version1AddressFileName} {
		config, files := newTestConfig(), buildVersion1Files(t, blocks)
		files[name][5] ^= 1
		writeFiles(t, config, files)
		if name == oldestName {
			blocks.checkContinuation(t, openTestLedger(t, config, getTestLimits()))
			continue
		}
		_, err := openLedger(config, getTestLimits())
		testutil.CheckErrorContains(t, err, name, "do not match their hash", "remove the directory")
	}
}

// The first release reads the end of every entry that is named like a state, before it opens the block store.
func TestFirstReleaseCannotTakeTheDirectoryForEmpty(t *testing.T) {
	config := newTestConfig()
	config.FS, config.Directory = storage.OSFS{}, t.TempDir()
	// The second pass has the directory of a release that left no guard.
	for range 2 {
		testutil.RequireNoError(t, openTestLedger(t, config, getTestLimits()).Close())
		paths, _ := filepath.Glob(filepath.Join(config.Directory, version1StateFilePrefix+"*"))
		if len(paths) != 1 {
			t.Fatalf("the entries that are named like a state are %v, expected one", paths)
		}
		_, isState := parseHeightName(version1StateFilePrefix, filepath.Base(paths[0]))
		if _, err := os.ReadFile(paths[0]); !isState || !errors.Is(err, syscall.EISDIR) {
			t.Fatalf("reading %s returned %v, expected EISDIR for the name of a state", paths[0], err)
		}
		testutil.RequireNoError(t, os.RemoveAll(paths[0]))
	}
}

func TestLedgerWithoutTheGuardOpensOnAFullDisk(t *testing.T) {
	blocks, source := openDamageSource(t)
	config := source.config
	testutil.RequireNoError(t, storage.RemoveFiles(config.FS, source.store.getPath(version1GuardName)))
	config.FS = fullFS{config.FS}
	requireIntactFiles(t, openTestLedger(t, config, source.limits), blocks[damagedHeight].commit)
}

// fullFS cannot create a file.
type fullFS struct{ storage.FS }

func (fullFS) Create(string) (storage.File, error) { return nil, syscall.ENOSPC }

package wal

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOlderBatchFileOfTheSameSaltIsDamage(t *testing.T) {
	for name, stopProcess := range map[string]func(*Log, *memfs.FS){
		"kill": func(_ *Log, fileSystem *memfs.FS) { fileSystem.Restart() },
		"close and power loss": func(log *Log, fileSystem *memfs.FS) {
			testutil.RequireNoError(t, log.Close())
			fileSystem.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				fileSystem := memfs.New(seed)
				log, _ := createTestLog(t, fileSystem, testDirectory)
				older := readTestLog(t, fileSystem)
				testutil.RequireNoError(t, syncRecords(log, "later"))
				stopProcess(log, fileSystem)
				writeTestLog(t, fileSystem, older)
				for range 2 {
					if _, _, err := openAndReplay(fileSystem, testDirectory); !errors.Is(err, ErrLogDamaged) {
						t.Fatalf("seed %d: OpenLog returned %v, expected ErrLogDamaged", seed, err)
					}
				}
			}
		})
	}
}

func TestInvalidEndOffsetFileIsNoDamage(t *testing.T) {
	fileSystem, path := memfs.New(1), filepath.Join(testDirectory, endOffsetFileName)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	beforeRotation, err := storage.ReadFile(fileSystem, path)
	testutil.RequireNoError(t, errors.Join(err, log.Rotate([]byte("first")), log.Close()))
	torn := log.encodeSyncMarker(log.endOffset)
	torn[0] ^= 1
	for _, content := range [][]byte{beforeRotation, torn, torn[:3], nil} {
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, content))
		log, _, err := openAndReplay(fileSystem, testDirectory)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Close())
	}
}

func TestSyncOnAFullDiskNeedsNoEndOffsetFile(t *testing.T) {
	content, _ := encodeTestLog(t)
	fileSystem := createFSWithLog(t, 1, content)
	fileSystem.SetCapacity(fileSystem.GetUsage())
	log, _, err := openAndReplay(fileSystem, testDirectory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(syncRecords(log, "later"), log.Close()))
	if marker, _ := storage.ReadFile(fileSystem, filepath.Join(testDirectory, endOffsetFileName)); len(marker) != 0 {
		t.Error("the disk was not full")
	}
}

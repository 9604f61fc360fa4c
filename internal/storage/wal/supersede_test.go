package wal

import (
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestEverySecondSupersedeRotatesAlsoAfterARestart(t *testing.T) {
	fileSystem := memfs.New(1)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	for index, record := range []string{"one", "two", "three", "four"} {
		salt := log.salt
		testutil.RequireNoError(t, log.Supersede([]byte(record)))
		if hasRotated := log.salt != salt; hasRotated != (index%2 == 1) {
			t.Errorf("call %d has rotated: %t", index, hasRotated)
		}
		testutil.RequireNoError(t, syncRecords(log, "later"))
		fileSystem.Crash()
		log, _ = requireRecords(t, fileSystem, record, []string{record, "later"})
	}
}

func TestDamageBeforeASupersedingBatchIsReported(t *testing.T) {
	fileSystem := memfs.New(1)
	log, endOffsets := createTestLog(t, fileSystem, testDirectory)
	testutil.RequireNoError(t, log.Supersede([]byte("new")))
	for _, offset := range []int{endOffsets[1], endOffsets[2] - 1, int(log.endOffset) - 1} {
		content := readTestLog(t, fileSystem)
		content[batchIndex][offset]++
		requireUnmodifiedDamage(t, content, "one changed byte")
	}
}

func TestCompactionKeepsTheRecordsAtEveryCrashPoint(t *testing.T) {
	runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
		log, _ := createTestLog(t, fileSystem, testDirectory)
		testutil.RequireNoError(t, log.Supersede([]byte("first")))
		testutil.RequireNoError(t, syncRecords(log, "second", "third"))
		log.Append([]byte("unsynced"))
		return log.Compact
	}, func(fileSystem *memfs.FS, description string, _ bool) {
		requireRecords(t, fileSystem, description, []string{"first", "second", "third"})
	})
}

func TestCompactedErasOfUnequalLengthReuseTheBatchFile(t *testing.T) {
	fileSystem := memfs.New(1)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	writeEra := func(syncCount int) {
		salt := log.salt
		testutil.RequireNoError(t, log.Supersede([]byte("first")))
		if log.salt != salt {
			t.Fatal("Supersede has rotated a compacted log")
		}
		log.Append([]byte("unsynced"))
		testutil.RequireNoError(t, log.Compact())
		for range syncCount {
			testutil.RequireNoError(t, syncRecords(log, strings.Repeat("x", 5000)))
		}
	}
	writeEra(50)
	writeEra(50)
	fileSize := log.recordedSize
	for _, syncCount := range []int{2, 2, 2, 50, 1} {
		if writeEra(syncCount); log.recordedSize != fileSize {
			t.Fatalf("the batch file has %d bytes after an era of %d syncs, expected %d", log.recordedSize, syncCount, fileSize)
		}
	}
	for range shrinkDelayRotations + 1 {
		writeEra(1)
	}
	if log.recordedSize >= fileSize {
		t.Errorf("the batch file still has %d bytes after many short eras", log.recordedSize)
	}
	fileSystem.Crash()
	requireRecords(t, fileSystem, "after the last era", []string{"first", "unsynced", strings.Repeat("x", 5000)})
}

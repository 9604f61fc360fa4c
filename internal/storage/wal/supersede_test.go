package wal

import (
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

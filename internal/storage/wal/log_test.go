package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	testDirectory = "wal"
	headIndex     = 0
	batchIndex    = 1
)

var testPaths = [...]string{headIndex: "wal/log", batchIndex: "wal/log.batches"}

// logContent holds the content of each of testPaths, or nil for a missing file.
type logContent [len(testPaths)][]byte

// testBatches are the records of successive calls to Sync. Some batches span several sectors.
var testBatches = [][]string{
	{"first"},
	{"a", "", "bc"},
	{strings.Repeat("d", 700), "e"},
	{"f"},
	{strings.Repeat("g", 300), strings.Repeat("h", 400)},
}

func openAndReplay(fileSystem storage.FS, directory string) (log *Log, records []string, err error) {
	log, err = OpenLog(fileSystem, directory, func(record []byte) error {
		records = append(records, string(record))
		return nil
	})
	return log, records, err
}

func syncRecords(log *Log, records ...string) error {
	for _, record := range records {
		log.Append([]byte(record))
	}
	return log.Sync()
}

// createTestLog returns an open log that holds testBatches, and the end offset of each batch.
func createTestLog(t testing.TB, fileSystem storage.FS, directory string) (log *Log, endOffsets []int) {
	t.Helper()
	testutil.RequireNoError(t, CreateLog(fileSystem, directory, []byte(testBatches[0][0])))
	log, _, err := openAndReplay(fileSystem, directory)
	testutil.RequireNoError(t, err)
	endOffsets = append(endOffsets, int(log.endOffset))
	for _, batch := range testBatches[1:] {
		testutil.RequireNoError(t, syncRecords(log, batch...))
		endOffsets = append(endOffsets, int(log.endOffset))
	}
	return log, endOffsets
}

func readTestLog(t testing.TB, fileSystem storage.FS) (content logContent) {
	t.Helper()
	for index, path := range testPaths {
		var err error
		content[index], err = storage.ReadFile(fileSystem, path)
		testutil.RequireNoError(t, err)
	}
	return content
}

func encodeTestLog(t testing.TB) (content logContent, endOffsets []int) {
	t.Helper()
	fileSystem := memfs.New(1)
	_, endOffsets = createTestLog(t, fileSystem, testDirectory)
	return readTestLog(t, fileSystem), endOffsets
}

// encodeSingleFileLog returns testBatches and a sync marker in format version 1.
func encodeSingleFileLog(t testing.TB) (encoded []byte, endOffsets []int) {
	content, endOffsets := encodeTestLog(t)
	salt := binary.BigEndian.Uint64(content[headIndex][fileHeaderSize:])
	return slices.Concat(encodeFileHeader(singleFileVersion, salt), content[headIndex][fileHeaderSize:endOffsets[0]],
		content[batchIndex][endOffsets[0]:slices.Max(endOffsets)+batchHeaderSize]), endOffsets
}

func writeTestLog(t testing.TB, fileSystem storage.FS, content logContent) {
	t.Helper()
	testutil.RequireNoError(t, fileSystem.CreateDirectory(testDirectory))
	for index, path := range testPaths {
		if content[index] != nil {
			testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, content[index]))
		}
	}
}

func createFSWithLog(t testing.TB, seed uint64, content logContent) *memfs.FS {
	t.Helper()
	fileSystem := memfs.New(seed)
	writeTestLog(t, fileSystem, content)
	return fileSystem
}

func requireUnmodifiedDamage(t *testing.T, content logContent, description string) {
	t.Helper()
	fileSystem := createFSWithLog(t, 1, content)
	operationCount := fileSystem.GetOperationCount()
	if _, _, err := openAndReplay(fileSystem, testDirectory); !errors.Is(err, ErrLogDamaged) {
		t.Fatalf("%s: error is %v, expected ErrLogDamaged", description, err)
	}
	if fileSystem.GetOperationCount() != operationCount {
		t.Fatalf("%s: OpenLog modified a damaged log", description)
	}
}

// requireRecords opens the log and fails unless it holds one of the alternatives. It returns that alternative.
func requireRecords(t testing.TB, fileSystem storage.FS, description string, alternatives ...[]string) (*Log, []string) {
	t.Helper()
	log, records, err := openAndReplay(fileSystem, testDirectory)
	if err != nil {
		t.Fatalf("%s: %v", description, err)
	}
	if !slices.ContainsFunc(alternatives, func(expected []string) bool { return slices.Equal(records, expected) }) {
		t.Fatalf("%s: replayed %.8q, expected one of %.8q", description, records, alternatives)
	}
	return log, records
}

func TestTruncationAtEveryByteIsDamage(t *testing.T) {
	content, _ := encodeTestLog(t)
	for index, path := range testPaths {
		for size := range content[index] {
			truncated := content
			truncated[index] = content[index][:size]
			requireUnmodifiedDamage(t, truncated, fmt.Sprintf("%s of %d bytes", path, size))
		}
	}
	requireUnmodifiedDamage(t, logContent{headIndex: content[headIndex]}, "missing batch file")
}

func TestCrashDuringMigrationLosesNothing(t *testing.T) {
	content, _ := encodeSingleFileLog(t)
	runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
		writeTestLog(t, fileSystem, logContent{content})
		return func() error {
			_, _, err := openAndReplay(fileSystem, testDirectory)
			return err
		}
	}, func(fileSystem *memfs.FS, description string, _ bool) {
		requireRecords(t, fileSystem, description, slices.Concat(testBatches...))
	})
}

func TestCrashDuringReplacementOfADamagedLogNeverRestoresItsPrefix(t *testing.T) {
	content, endOffsets := encodeTestLog(t)
	content[batchIndex] = content[batchIndex][:endOffsets[2]]
	runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
		writeTestLog(t, fileSystem, content)
		return func() error { return CreateLog(fileSystem, testDirectory, []byte("new")) }
	}, func(fileSystem *memfs.FS, description string, isComplete bool) {
		if _, _, err := openAndReplay(fileSystem, testDirectory); isComplete || err == nil {
			requireRecords(t, fileSystem, description, []string{"new"})
		}
	})
}

func TestBatchFileIsReusedAndShrinksAfterABurst(t *testing.T) {
	fileSystem := memfs.New(1)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	const syncCount = 20
	writeEra := func(recordSize int) (operationCount int) {
		testutil.RequireNoError(t, log.Rotate([]byte("first")))
		fileSystem.Crash()
		log, _ = requireRecords(t, fileSystem, "after a rotation", []string{"first"})
		initialCount := fileSystem.GetOperationCount()
		for range syncCount {
			testutil.RequireNoError(t, syncRecords(log, strings.Repeat("x", recordSize)))
		}
		return fileSystem.GetOperationCount() - initialCount
	}
	writeEra(50_000)
	if operationCount := writeEra(50_000); operationCount != 4*syncCount {
		t.Errorf("%d syncs took %d operations, expected three writes and one fdatasync each", syncCount, operationCount)
	}
	for range 8 {
		writeEra(1000)
	}
	if usage := fileSystem.GetUsage(); usage > 8*syncCount*1000 {
		t.Errorf("the log takes %d bytes for %d bytes of records", usage, syncCount*1000)
	}
}

// Version 1 has no recorded size, so its truncation equals a torn tail.
func TestSingleFileLogCutAtEveryByteKeepsItsWholeBatches(t *testing.T) {
	content, endOffsets := encodeSingleFileLog(t)
	for size := range len(content) + 1 {
		fileSystem := createFSWithLog(t, uint64(size), logContent{content[:size]})
		batchCount, _ := slices.BinarySearch(endOffsets, size+1)
		if batchCount == 0 {
			if _, _, err := openAndReplay(fileSystem, testDirectory); !errors.Is(err, ErrLogDamaged) {
				t.Fatalf("size %d is inside the first batch: error is %v, expected ErrLogDamaged", size, err)
			}
			continue
		}
		expected := slices.Concat(testBatches[:batchCount]...)
		log, _ := requireRecords(t, fileSystem, fmt.Sprintf("size %d", size), expected)
		testutil.RequireNoError(t, syncRecords(log, "appended"))
		fileSystem.Crash()
		requireRecords(t, fileSystem, fmt.Sprintf("size %d, after an append", size), append(expected, "appended"))
	}
}

func TestDamageToAnySyncedByteIsReportedAndNotRepaired(t *testing.T) {
	content, endOffsets := encodeTestLog(t)
	invertBit := func(index, offset int) logContent {
		damaged := content
		damaged[index] = bytes.Clone(content[index])
		damaged[index][offset] ^= 1 << (offset % 8)
		return damaged
	}
	for offset := range content[headIndex] {
		requireUnmodifiedDamage(t, invertBit(headIndex, offset), fmt.Sprintf("head file offset %d", offset))
	}
	endOffset := slices.Max(endOffsets)
	for offset := endOffsets[0]; offset < endOffset+batchHeaderSize; offset++ {
		damaged, description := invertBit(batchIndex, offset), fmt.Sprintf("batch file offset %d", offset)
		if offset < endOffset {
			requireUnmodifiedDamage(t, damaged, description)
		} else {
			requireRecords(t, createFSWithLog(t, 1, damaged), description, slices.Concat(testBatches...))
		}
	}
}

func TestDamageIsFoundWhenTheNextHeaderStraddlesScanWindows(t *testing.T) {
	for size := maxScanBuffer - 2*batchHeaderSize - 8; size < maxScanBuffer; size++ {
		fileSystem := memfs.New(1)
		log, endOffsets := createTestLog(t, fileSystem, testDirectory)
		testutil.RequireNoError(t, syncRecords(log, string(make([]byte, size))))
		_, err := log.file.WriteAt([]byte{1}, int64(endOffsets[len(endOffsets)-1]+100))
		testutil.RequireNoError(t, err)
		if _, _, err := openAndReplay(fileSystem, testDirectory); !errors.Is(err, ErrLogDamaged) {
			t.Fatalf("record of %d bytes: error is %v, expected ErrLogDamaged", size, err)
		}
	}
}

func TestTornRecordThatContainsBatchHeadersIsNotDamage(t *testing.T) {
	fileSystem := memfs.New(1)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	ownContent := readTestLog(t, fileSystem)[batchIndex]
	forgedHeader := make([]byte, batchHeaderSize)
	(&Log{salt: log.salt + 1}).sealBatch(forgedHeader, log.endOffset+batchHeaderSize+4)
	testutil.RequireNoError(t, syncRecords(log, string(forgedHeader), string(ownContent), "last"))
	_, err := log.file.WriteAt(make([]byte, 1+batchHeaderSize), log.endOffset-1)
	testutil.RequireNoError(t, err)
	// A torn write leaves the previous sync marker.
	for _, file := range []storage.File{log.file, log.endOffsetFile} {
		_, err = file.WriteAt(ownContent[:syncMarkerSize], 0)
		testutil.RequireNoError(t, err)
	}
	requireRecords(t, fileSystem, "torn batch", slices.Concat(testBatches...))
}

// runAtEveryCrashPoint calls runOperations on a new file system, with a crash at each
// counted operation in turn and finally at none, and calls checkState after the power loss.
func runAtEveryCrashPoint(t *testing.T, prepare func(fileSystem *memfs.FS) (runOperations func() error), checkState func(fileSystem *memfs.FS, description string, isComplete bool)) {
	t.Helper()
	for seed := range uint64(150) {
		for crashPoint, isComplete := 1, false; !isComplete; crashPoint++ {
			fileSystem := memfs.New(seed<<8 | uint64(crashPoint))
			runOperations := prepare(fileSystem)
			fileSystem.CrashAt(crashPoint)
			err := runOperations()
			if isComplete = fileSystem.HasPendingFault(); isComplete != (err == nil) || (isComplete && crashPoint == 1) {
				t.Fatalf("crash point %d: error is %v, and the fault is pending: %t", crashPoint, err, isComplete)
			}
			fileSystem.Crash()
			checkState(fileSystem, fmt.Sprintf("seed %d, crash point %d", seed, crashPoint), isComplete)
		}
	}
}

func TestCrashDuringSyncOrRotateIsAtomic(t *testing.T) {
	before, records := slices.Concat(testBatches...), []string{strings.Repeat("x", 1500), "y"}
	largeRecord := strings.Repeat("z", 2*minGrowthBytes)
	for name, testCase := range map[string]struct {
		write func(*Log) error
		after []string
	}{
		"sync": {func(log *Log) error { return syncRecords(log, records...) }, slices.Concat(before, records)},
		"grow": {func(log *Log) error { return syncRecords(log, largeRecord) }, append(slices.Clip(before), largeRecord)},
		"rotate": {func(log *Log) error {
			log.Append([]byte("unsynced"))
			return log.Rotate([]byte(records[0]), []byte(records[1]))
		}, records},
		"supersede": {func(log *Log) error {
			log.Append([]byte("unsynced"))
			return log.Supersede([]byte(records[0]), []byte(records[1]))
		}, records},
	} {
		t.Run(name, func(t *testing.T) {
			outcomes := map[bool]int{}
			runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
				log, _ := createTestLog(t, fileSystem, testDirectory)
				return func() error { return testCase.write(log) }
			}, func(fileSystem *memfs.FS, description string, isComplete bool) {
				if isComplete {
					requireRecords(t, fileSystem, description, testCase.after)
					return
				}
				_, replayed := requireRecords(t, fileSystem, description, before, testCase.after)
				outcomes[slices.Equal(replayed, before)]++
			})
			if len(outcomes) != 2 {
				t.Fatalf("interrupted writes by whether they were lost: %v, expected both outcomes", outcomes)
			}
		})
	}
}

func TestCrashDuringRepairLosesNothingSynced(t *testing.T) {
	synced := slices.Concat(testBatches...)
	runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
		log, _ := createTestLog(t, fileSystem, testDirectory)
		fileSystem.CrashAt(1)
		if err := syncRecords(log, strings.Repeat("x", 1500)); !errors.Is(err, memfs.ErrCrashed) {
			t.Fatalf("error is %v, expected memfs.ErrCrashed", err)
		}
		fileSystem.Crash()
		return func() error {
			_, _, err := openAndReplay(fileSystem, testDirectory)
			return err
		}
	}, func(fileSystem *memfs.FS, description string, _ bool) {
		log, records := requireRecords(t, fileSystem, description, synced, append(slices.Clip(synced), strings.Repeat("x", 1500)))
		testutil.RequireNoError(t, syncRecords(log, "appended"))
		fileSystem.Crash()
		requireRecords(t, fileSystem, description, append(records, "appended"))
	})
}

func TestCrashDuringCreateLeavesNoLogOrAWholeOne(t *testing.T) {
	runAtEveryCrashPoint(t, func(fileSystem *memfs.FS) func() error {
		return func() error { return CreateLog(fileSystem, testDirectory, []byte("first")) }
	}, func(fileSystem *memfs.FS, description string, isComplete bool) {
		if _, _, err := openAndReplay(fileSystem, testDirectory); isComplete || !errors.Is(err, ErrLogMissing) {
			requireRecords(t, fileSystem, description, []string{"first"})
		}
	})
}

func TestFailedWriteOrSyncIsPermanentAndReplayedRecordsBecomeDurable(t *testing.T) {
	synced := slices.Concat(testBatches...)
	for seed := range uint64(60) {
		// Sync performs a write, an fdatasync and a write.
		faultPoint := 1 + int(seed%3)
		fileSystem := memfs.New(seed)
		log, _ := createTestLog(t, fileSystem, testDirectory)
		fileSystem.FailAt(faultPoint, syscall.EIO)
		for attempt, err := range []error{syncRecords(log, "x"), syncRecords(log, "y"), log.Sync(), log.Rotate([]byte("z"))} {
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("fault at operation %d, attempt %d: error is %v, expected EIO", faultPoint, attempt, err)
			}
		}
		fileSystem.Restart()
		_, records := requireRecords(t, fileSystem, "after a restart", synced, append(slices.Clip(synced), "x"))
		fileSystem.Crash()
		requireRecords(t, fileSystem, "after a power loss", records)
	}
}

func TestFullDiskFailsSyncAndLosesNothing(t *testing.T) {
	fileSystem := memfs.New(1)
	log, _ := createTestLog(t, fileSystem, testDirectory)
	fileSystem.SetCapacity(fileSystem.GetUsage() + 10)
	if err := syncRecords(log, strings.Repeat("x", 2*minGrowthBytes)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error is %v, expected ENOSPC", err)
	}
	fileSystem.Restart()
	requireRecords(t, fileSystem, "full disk", slices.Concat(testBatches...))
}

func TestLogErrors(t *testing.T) {
	fileSystem := memfs.New(1)
	if _, _, err := openAndReplay(fileSystem, testDirectory); !errors.Is(err, ErrLogMissing) {
		t.Errorf("missing log: error is %v", err)
	}
	log, _ := createTestLog(t, fileSystem, testDirectory)
	if err := syncRecords(log, string(make([]byte, MaxRecordSize+1))); err == nil {
		t.Error("Sync accepted a record above MaxRecordSize")
	}
	log, _ = requireRecords(t, fileSystem, "after an oversized record", slices.Concat(testBatches...))
	testutil.RequireNoError(t, log.Close())
	if err := syncRecords(log, "x"); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("closed log: error is %v", err)
	}
	if _, err := OpenLog(fileSystem, testDirectory, func([]byte) error { return fs.ErrInvalid }); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("failing replay: error is %v", err)
	}
}

// A log of another version must not count as damage, which would discard the signing state.
func TestOtherFormatVersionIsNotDamage(t *testing.T) {
	_, _, err := openAndReplay(createFSWithLog(t, 1, logContent{encodeFileHeader(3, 7)}), testDirectory)
	if err == nil || errors.Is(err, ErrLogDamaged) || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("error is %v, expected one that names version 3", err)
	}
}

func FuzzOpenLog(f *testing.F) {
	content, endOffsets := encodeSingleFileLog(f)
	current, _ := encodeTestLog(f)
	f.Add(content[:endOffsets[1]+40], []byte{0, 0, 0, 1, 'a'})
	f.Add(content[:endOffsets[0]], []byte{0, 0, 0, 9})
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, content, body []byte) {
		// A batch with a valid header lets arbitrary bytes reach the record parser.
		batch := append(make([]byte, batchHeaderSize), body...)
		(&Log{salt: 7}).sealBatch(batch, fileHeaderSize)
		for _, candidate := range []logContent{
			{content}, {append(encodeFileHeader(singleFileVersion, 7), batch...)},
			{current[headIndex], slices.Concat(content, current[batchIndex])}, {content, current[batchIndex]},
		} {
			fileSystem := createFSWithLog(t, 1, candidate)
			if _, records, err := openAndReplay(fileSystem, testDirectory); err == nil {
				fileSystem.Crash()
				requireRecords(t, fileSystem, "second recovery", records)
			}
		}
	})
}

func TestLogRotatesOnBothFileSystems(t *testing.T) {
	for _, fileSystem := range []storage.FS{storage.OSFS{}, memfs.New(1)} {
		logDirectory := filepath.Join(t.TempDir(), testDirectory)
		log, _ := createTestLog(t, fileSystem, logDirectory)
		testutil.RequireNoError(t, errors.Join(log.Rotate([]byte("rotated")), syncRecords(log, "appended"), log.Close()))
		log, records, err := openAndReplay(fileSystem, logDirectory)
		if err != nil || !slices.Equal(records, []string{"rotated", "appended"}) {
			t.Fatalf("replayed %q with error %v", records, err)
		}
		testutil.RequireNoError(t, log.Close())
	}
}

func TestHasSingleFileVersionEndsWithTheMigration(t *testing.T) {
	encoded, _ := encodeSingleFileLog(t)
	fileSystem := createFSWithLog(t, 1, logContent{headIndex: encoded})
	if !HasSingleFileVersion(fileSystem, testDirectory) || HasSingleFileVersion(fileSystem, "missing") {
		t.Error("HasSingleFileVersion is wrong for a log of version 1 or for a missing log")
	}
	if requireRecords(t, fileSystem, "migration", slices.Concat(testBatches...)); HasSingleFileVersion(fileSystem, testDirectory) {
		t.Error("HasSingleFileVersion is true after the migration")
	}
}

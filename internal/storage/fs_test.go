package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testutil"
)

// The crash tests are evidence about OSFS only as far as MemFS behaves like it.
func TestBothFileSystemsMeetTheContract(t *testing.T) {
	for name, fileSystem := range map[string]FS{"os": OSFS{}, "memory": NewMemFS(1)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			path := filepath.Join(directory, "b")
			_, createError := fileSystem.Create(path)
			_, openError := fileSystem.Open(path)
			_, listError := fileSystem.List(directory)
			for index, err := range []error{createError, openError, listError, fileSystem.Remove(path), fileSystem.Rename(path, path+"2"), fileSystem.SyncDirectory(directory)} {
				if !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("operation %d on a missing path: error is %v", index, err)
				}
			}
			testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory(directory), fileSystem.CreateDirectory(directory)))
			testutil.RequireNoError(t, WriteFile(fileSystem, path, []byte("old")))
			file, err := fileSystem.Open(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, errors.Join(WriteFile(fileSystem, path, []byte("new")), WriteFile(fileSystem, filepath.Join(directory, "a"), nil)))

			_, err = file.WriteAt([]byte("xyz"), 5)
			file.StartWriteback(0, 8)
			file.EvictCache(evictionStep)
			testutil.RequireNoError(t, errors.Join(err, file.Truncate(7), file.Sync()))
			buffer := make([]byte, 10)
			if count, err := file.ReadAt(buffer, 0); !errors.Is(err, io.EOF) || string(buffer[:count]) != "old\x00\x00xy" {
				t.Errorf("handle of the replaced file read %q with error %v", buffer[:count], err)
			}
			testutil.RequireNoError(t, file.Close())
			if _, err := file.ReadAt(buffer, 0); !errors.Is(err, fs.ErrClosed) {
				t.Errorf("read after Close: error is %v", err)
			}
			if content, err := ReadFile(fileSystem, path); err != nil || string(content) != "new" {
				t.Errorf("content is %q with error %v, expected \"new\"", content, err)
			}

			logDirectory := filepath.Join(directory, testDirectory)
			log, _ := createTestLog(t, fileSystem, logDirectory)
			testutil.RequireNoError(t, errors.Join(log.Rotate([]byte("rotated")), syncRecords(log, "appended"), log.Close()))
			log, records, err := openAndReplay(fileSystem, logDirectory)
			if err != nil || !slices.Equal(records, []string{"rotated", "appended"}) {
				t.Fatalf("replayed %q with error %v", records, err)
			}
			testutil.RequireNoError(t, log.Close())

			if names, err := fileSystem.List(directory); err != nil || !slices.Equal(names, []string{"a", "b"}) {
				t.Errorf("listed %q with error %v, expected a and b", names, err)
			}
			testutil.RequireNoError(t, RemoveFiles(fileSystem, directory))
			if names, err := fileSystem.List(directory); err != nil || len(names) != 0 {
				t.Errorf("listed %q with error %v after RemoveFiles", names, err)
			}
		})
	}
}

func TestPowerLossKeepsSyncedDataAndProducesEveryKindOfTornWrite(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 4*sectorSize)
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		fileSystem := NewMemFS(seed)
		file, err := ReplaceFile(fileSystem, "synced", synced)
		testutil.RequireNoError(t, err)
		_, writeError := file.WriteAt(unsynced, int64(len(synced)))
		_, createError := fileSystem.Create("unsynced")
		testutil.RequireNoError(t, errors.Join(writeError, createError))
		clone := fileSystem.Clone()
		fileSystem.Crash()
		clone.Crash()
		if err := file.Sync(); !errors.Is(err, ErrCrashed) {
			t.Fatalf("handle survived the crash: error is %v", err)
		}
		content, err := ReadFile(fileSystem, "synced")
		clonedContent, cloneError := ReadFile(clone, "synced")
		testutil.RequireNoError(t, errors.Join(err, cloneError))
		tail, hasSyncedData := bytes.CutPrefix(content, synced)
		if !hasSyncedData || !bytes.Equal(content, clonedContent) {
			t.Fatalf("seed %d: synced data was lost, or the clone's crash differs", seed)
		}
		switch {
		case len(tail) == 0:
			outcomes["write lost"] = true
		case bytes.Equal(tail, unsynced):
			outcomes["write kept"] = true
		case bytes.Contains(tail, []byte{0, 2}):
			outcomes["sectors reordered"] = true
		default:
			outcomes["write cut"] = true
		}
		if _, err := fileSystem.Open("unsynced"); err == nil {
			outcomes["directory entry kept"] = true
		} else {
			outcomes["directory entry lost"] = true
		}
	}
	if len(outcomes) != 6 {
		t.Fatalf("outcomes are %v, expected 6 kinds", outcomes)
	}
}

func TestFailedSyncLeavesDataReadableButNotDurable(t *testing.T) {
	content, lossCount := bytes.Repeat([]byte{1}, 4*sectorSize), 0
	for seed := range uint64(20) {
		for _, isRewritten := range []bool{false, true} {
			fileSystem := NewMemFS(seed)
			file, err := ReplaceFile(fileSystem, "file", nil)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt(content, 0)
			testutil.RequireNoError(t, err)
			fileSystem.FailAt(1, syscall.EIO)
			if err := file.Sync(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("error is %v, expected EIO", err)
			}
			if cached, err := ReadFile(fileSystem, "file"); !bytes.Equal(cached, content) {
				t.Fatalf("seed %d: content changed before the power loss, with error %v", seed, err)
			}
			if isRewritten {
				_, err = file.WriteAt(content, 0)
			}
			testutil.RequireNoError(t, errors.Join(err, file.Sync()))
			fileSystem.Crash()
			if durable, err := ReadFile(fileSystem, "file"); !bytes.Equal(durable, content) {
				if lossCount++; isRewritten || err != nil {
					t.Fatalf("seed %d: rewritten content is lost, with error %v", seed, err)
				}
			}
		}
	}
	if lossCount == 0 {
		t.Fatal("a second sync always made the content durable without a rewrite")
	}
}

type evictionRecorder struct {
	File
	lengths []int64
}

func (r *evictionRecorder) EvictCache(length int64) { r.lengths = append(r.lengths, length) }

func TestTrimCacheEvictsEachStepOnceAndKeepsTheEnd(t *testing.T) {
	const retainedBytes = evictionStep + 100
	var recorder evictionRecorder
	var oldSize int64
	for _, newSize := range []int64{1, retainedBytes, retainedBytes + evictionStep - 1, retainedBytes + evictionStep, 3 * evictionStep, 9 * evictionStep} {
		TrimCache(&recorder, oldSize, newSize, retainedBytes)
		oldSize = newSize
	}
	if expected := []int64{evictionStep, 7 * evictionStep}; !slices.Equal(recorder.lengths, expected) {
		t.Fatalf("evicted lengths are %v, expected %v", recorder.lengths, expected)
	}
}

package memfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The crash tests are evidence about OSFS only as far as FS behaves like it.
func TestBothFileSystemsMeetTheContract(t *testing.T) {
	for name, fileSystem := range map[string]storage.FS{"os": storage.OSFS{}, "memory": New(1)} {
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
			testutil.RequireNoError(t, storage.WriteFile(fileSystem, path, []byte("old")))
			file, err := fileSystem.Open(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, errors.Join(storage.WriteFile(fileSystem, path, []byte("new")), storage.WriteFile(fileSystem, filepath.Join(directory, "a"), nil)))

			_, err = file.WriteAt([]byte("xyz"), 5)
			file.StartWriteback(0, 8)
			file.EvictCache(1 << 20)
			testutil.RequireNoError(t, errors.Join(err, file.Truncate(7), file.Sync()))
			buffer := make([]byte, 10)
			if count, err := file.ReadAt(buffer, 0); !errors.Is(err, io.EOF) || string(buffer[:count]) != "old\x00\x00xy" {
				t.Errorf("handle of the replaced file read %q with error %v", buffer[:count], err)
			}
			testutil.RequireNoError(t, file.Close())
			if _, err := file.ReadAt(buffer, 0); !errors.Is(err, fs.ErrClosed) {
				t.Errorf("read after Close: error is %v", err)
			}
			if content, err := storage.ReadFile(fileSystem, path); err != nil || string(content) != "new" {
				t.Errorf("content is %q with error %v, expected \"new\"", content, err)
			}

			testutil.RequireNoError(t, fileSystem.CreateDirectory(filepath.Join(directory, "subdirectory")))
			if names, err := fileSystem.List(directory); err != nil || !slices.Equal(names, []string{"a", "b"}) {
				t.Errorf("listed %q with error %v, expected a and b", names, err)
			}
			testutil.RequireNoError(t, storage.RemoveFiles(fileSystem, directory))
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
		fileSystem := New(seed)
		file, err := storage.ReplaceFile(fileSystem, "synced", synced)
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
		content, err := storage.ReadFile(fileSystem, "synced")
		clonedContent, cloneError := storage.ReadFile(clone, "synced")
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
			fileSystem := New(seed)
			file, err := storage.ReplaceFile(fileSystem, "file", nil)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt(content, 0)
			testutil.RequireNoError(t, err)
			fileSystem.FailAt(1, syscall.EIO)
			if err := file.Sync(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("error is %v, expected EIO", err)
			}
			if cached, err := storage.ReadFile(fileSystem, "file"); !bytes.Equal(cached, content) {
				t.Fatalf("seed %d: content changed before the power loss, with error %v", seed, err)
			}
			if isRewritten {
				_, err = file.WriteAt(content, 0)
			}
			testutil.RequireNoError(t, errors.Join(err, file.Sync()))
			fileSystem.Crash()
			if durable, err := storage.ReadFile(fileSystem, "file"); !bytes.Equal(durable, content) {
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

package ledger

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// fileVersions holds the content of one inode, as written and as last synced.
type fileVersions struct{ written, synced string }

// crashImage is the content of a directory after a crash.
type crashImage struct {
	contentByName map[string]string
	// minHeight was reported durable before the crash, and the blocks up to maxHeight were durable.
	minHeight, maxHeight chain.Height
}

// crashRecorder is an operationHook that records the images that a crash after each operation can leave.
type crashRecorder struct {
	path                 string
	mutex                sync.Mutex
	files, syncedFiles   map[string]*fileVersions
	minHeight, maxHeight chain.Height
	images               map[string]crashImage
	countByOperation     map[operation]int
}

func newCrashRecorder(path string) *crashRecorder {
	return &crashRecorder{path: path, files: map[string]*fileVersions{}, images: map[string]crashImage{}, countByOperation: map[operation]int{}}
}

func (r *crashRecorder) recordOperation(operation operation, name string, perform func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := skipSyncs(operation, name, perform); err != nil {
		return err
	}
	r.countByOperation[operation]++
	changed := r.files[name]
	switch operation {
	case operationOpen, operationWrite, operationTruncate:
		// The scratch file is written after it is unlinked.
		if content, err := os.ReadFile(filepath.Join(r.path, name)); err == nil {
			if changed == nil {
				changed = new(fileVersions)
			}
			changed.written, r.files[name] = string(content), changed
		}
	case operationSync:
		changed.synced = changed.written
	case operationRemove:
		delete(r.files, name)
	case operationRename:
		delete(r.files, name)
		entries, err := os.ReadDir(r.path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if r.files[entry.Name()] == nil {
				r.files[entry.Name()] = changed
			}
		}
	case operationSyncDirectory:
		r.syncedFiles = maps.Clone(r.files)
	}
	r.addImages()
	return nil
}

// addImages keeps or loses, independently, the unsynced directory entries, addresses and records.
func (r *crashRecorder) addImages() {
	for _, files := range []map[string]*fileVersions{r.files, r.syncedFiles} {
		for lossMask := range 4 {
			image := crashImage{map[string]string{}, r.minHeight, r.maxHeight}
			for name, versions := range files {
				image.contentByName[name] = versions.written
				if name == addressFileName && lossMask&1 != 0 || name != addressFileName && lossMask&2 != 0 {
					image.contentByName[name] = versions.synced
				}
			}
			r.images[fmt.Sprint(image)] = image
		}
	}
}

func (r *crashRecorder) raiseHeight(field *chain.Height, height chain.Height) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*field = height
	r.addImages()
}

// checkImages opens a ledger on every image and passes it to checkLedger.
func (r *crashRecorder) checkImages(t *testing.T, checkLedger func(recovered *Ledger)) {
	directory := filepath.Join(t.TempDir(), "image")
	for _, image := range r.images {
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		for name, content := range image.contentByName {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		recovered := openInDirectory(t, directory)
		if height := recovered.GetLastCommit().Height; height < image.minHeight || height > image.maxHeight {
			t.Fatalf("recovered height is %d, expected %d to %d", height, image.minHeight, image.maxHeight)
		}
		checkLedger(recovered)
		testutil.RequireNoError(t, errors.Join(recovered.Close(), os.RemoveAll(directory)))
	}
	t.Logf("checked %d images of the operations %v", len(r.images), r.countByOperation)
}

func TestPowerLossAfterEveryFlushOperation(t *testing.T) {
	blocks, _ := generateChain(t, 5, 21)
	config := newTestConfig(t.TempDir())
	recorder := newCrashRecorder(config.Directory)
	var l *Ledger
	config.BeforeFlush = func() error {
		recorder.raiseHeight(&recorder.maxHeight, l.GetLastCommit().Height)
		return nil
	}
	l = openTestLedger(t, config, getTestLimits(), recorder.recordOperation)
	for _, height := range []chain.Height{3, 17} {
		testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, height), l.Flush()))
		recorder.raiseHeight(&recorder.minHeight, height)
	}
	if count := recorder.countByOperation[operationRename]; count < 5 {
		t.Fatalf("%d states were published, expected at least 5", count)
	}
	recorder.checkImages(t, func(recovered *Ledger) { blocks.checkContinuation(t, recovered) })
}

func TestPowerLossAfterEveryRestoreOperation(t *testing.T) {
	blocks, source := generateChain(t, 6, 22)
	config := newTestConfig(t.TempDir())
	recorder := newCrashRecorder(config.Directory)
	recorder.maxHeight = 16
	l := openTestLedger(t, config, getTestLimits(), recorder.recordOperation)
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 2), l.Flush()))
	restoreSnapshot(t, l, source)
	recorder.raiseHeight(&recorder.minHeight, 16)
	restoreCount := 0
	recorder.checkImages(t, func(recovered *Ledger) {
		if blocks.checkState(t, recovered); recovered.GetLastCommit().Height < 16 {
			restoreSnapshot(t, recovered, source)
			restoreCount++
		}
		blocks.checkContinuation(t, recovered)
	})
	if restoreCount == 0 || restoreCount == len(recorder.images) {
		t.Fatalf("%d of %d images precede the end of the restore, expected some", restoreCount, len(recorder.images))
	}
}

func TestFailedOperationStopsExecutionAndLosesNothing(t *testing.T) {
	blocks, _ := generateChain(t, 7, 13)
	for failedOperation := int64(1); ; failedOperation++ {
		var operationCount atomic.Int64
		config := newTestConfig(t.TempDir())
		l, err := openLedger(config, getTestLimits(), func(operation operation, name string, perform func() error) error {
			if operationCount.Add(1) == failedOperation {
				return syscall.ENOSPC
			}
			return skipSyncs(operation, name, perform)
		})
		if err == nil {
			err = errors.Join(blocks.executeThrough(t, l, blocks.getLastHeight()), l.Flush())
			blocks.checkState(t, l)
			_ = l.Close()
		}
		if operationCount.Load() < failedOperation {
			testutil.RequireNoError(t, err)
			return
		}
		requireErrorIs(t, err, syscall.ENOSPC)
		recovered := openInDirectory(t, config.Directory)
		blocks.checkContinuation(t, recovered)
		testutil.RequireNoError(t, recovered.Close())
	}
}

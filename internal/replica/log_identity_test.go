package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// overwriteInPlace restores a backup as `rsync --archive --inplace` or `dd conv=notrunc` does: every existing file keeps its inode and blocks.
func overwriteInPlace(t *testing.T, directory string, contents map[string][]byte, infos map[string]os.FileInfo) {
	for name, content := range contents {
		path := filepath.Join(directory, name)
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		testutil.RequireNoError(t, err)
		_, err = file.Write(content)
		testutil.RequireNoError(t, errors.Join(err, file.Close(), os.Chtimes(path, infos[name].ModTime(), infos[name].ModTime())))
	}
}

func TestBackupThatIsRestoredInPlaceWithItsTimesIsACopy(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 1, 1)
	for laterStartCount := range 3 {
		directory := t.TempDir()
		// startValidator reports whether the process has found the files of its log.
		startValidator := func() bool {
			config, _ := newConfig(t, blocks, 0)
			config.FS, config.Directory = storage.OSFS{}, directory
			started := openReplica(t, config)
			isOriginal := started.logIdentity != logIdentity{}
			testutil.RequireNoError(t, errors.Join(started.ReportRecoveredState(), started.Close()))
			return isOriginal
		}
		startValidator()
		contents, infos := map[string][]byte{}, map[string]os.FileInfo{}
		names, err := storage.OSFS{}.List(directory)
		testutil.RequireNoError(t, err)
		for _, name := range names {
			var statErr error
			contents[name], err = os.ReadFile(filepath.Join(directory, name))
			infos[name], statErr = os.Stat(filepath.Join(directory, name))
			testutil.RequireNoError(t, errors.Join(err, statErr))
		}
		for range 1 + laterStartCount {
			if !startValidator() {
				t.Fatal("a restart has taken the original for a copy")
			}
		}
		if overwriteInPlace(t, directory, contents, infos); startValidator() {
			t.Errorf("after %d later starts, the restored backup passes for the original", 1+laterStartCount)
		}
	}
}

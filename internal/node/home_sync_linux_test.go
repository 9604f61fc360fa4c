package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// inotify has no event for a sync, so the test observes files that nothing else opens.
func TestStartSyncsTheFilesOfACopiedHome(t *testing.T) {
	t.Parallel()
	only, linkTarget := createNodes(t, 1)[0], t.TempDir()
	getPath := func(name string) string { return filepath.Join(only.directory, name) }
	testutil.RequireNoError(t, errors.Join(os.Symlink(linkTarget, getPath(home.BlocksDirectory)),
		os.Symlink("missing", getPath("dangling")), os.Symlink("loop", getPath("loop")), unix.Mkfifo(getPath("fifo"), 0o600)))
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	testutil.RequireNoError(t, err)
	defer unix.Close(descriptor)
	fileNames := map[string]string{
		".": "unrelated", "keys": "copied-faucet", home.DataDirectory: "copied-data", home.SigningDirectory: "copied-signing",
		home.BlocksDirectory: "copied-blocks", home.LedgerDirectory: "copied-ledger", home.IndexDirectory + "/transfers": "copied-index",
	}
	for directory, fileName := range fileNames {
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(getPath(directory), 0o700), os.WriteFile(filepath.Join(getPath(directory), fileName), nil, 0o600)))
		_, err := unix.InotifyAddWatch(descriptor, getPath(directory), unix.IN_OPEN)
		testutil.RequireNoError(t, err)
	}
	only.settings.API.FaucetKeyFile = "keys/copied-faucet"
	// A canceled start ends in the ledger, before it reads the faucet's key.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireNoError(t, only.runNode(ctx, t.Output()))
	events := make([]byte, 1<<20)
	size, err := unix.Read(descriptor, events)
	testutil.RequireNoError(t, err)
	for directory, fileName := range fileNames {
		if isOpened, expected := strings.Contains(string(events[:size]), fileName), directory != "."; isOpened != expected {
			t.Errorf("isOpened is %t for %s in %s, expected %t", isOpened, fileName, directory, expected)
		}
	}
}

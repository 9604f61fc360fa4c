package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestMarkerDirectoryIsPrivate(t *testing.T) {
	parent := t.TempDir()
	directory, err := createMarkerDirectory(parent)
	testutil.RequireNoError(t, err)
	_, err = createMarkerDirectory(parent)
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, os.Chmod(directory, 0o777))
	_, err = createMarkerDirectory(parent)
	testutil.CheckErrorContains(t, err, "expected a directory that only user")

	testutil.RequireNoError(t, os.Remove(directory))
	testutil.RequireNoError(t, os.Symlink(t.TempDir(), directory))
	_, err = createMarkerDirectory(parent)
	testutil.CheckErrorContains(t, err, "expected a directory that only user")
}

// removeMarkers does to the stopped node what a reboot does.
func (n *testNode) removeMarkers(t *testing.T) {
	opened, err := home.Open(n.directory)
	testutil.RequireNoError(t, err)
	prefix := fmt.Sprintf("%x-%x-", opened.Network.ChainID[:], new(n.key.GetPublicKey())[:])
	testutil.RequireNoError(t, opened.Close())
	location := selectMarkerLocation(slog.New(slog.DiscardHandler))
	if location.FS == nil {
		return
	}
	paths, err := filepath.Glob(filepath.Join(location.Directory, prefix+"*"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		testutil.RequireNoError(t, os.Remove(path))
	}
}

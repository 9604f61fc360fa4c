package home

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
)

const (
	// maxConcurrentSyncs lets the file system combine the syncs into few flushes of the disk.
	maxConcurrentSyncs = 32
	// dataDepth is the depth below DataDirectory of its deepest files, such as those in index/transfers.
	dataDepth = 3
)

// SyncFiles makes the files that the node uses durable. Those of a recent copy may be in the page cache only.
func (h *Home) SyncFiles() error {
	paths := map[string]bool{}
	api := &h.Config.API
	for _, name := range []string{".", ConfigFile, KeyFile, NextKeyFile, genesis.FileName, genesis.AccountsFileName, recoveryMarker, h.getRetiredMarker(),
		api.TLSCertificateFile, api.TLSKeyFile, api.FaucetKeyFile} {
		addPaths(paths, h.GetPath(name), 0)
	}
	addPaths(paths, h.GetPath(DataDirectory), dataDepth)
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for path := range paths {
		syncs.Go(func() error { return syncPath(path) })
	}
	return syncs.Wait()
}

// addPaths adds to paths the target of path, its parent, and depth levels of entries below it.
func addPaths(paths map[string]bool, path string, depth int) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return
	}
	paths[resolved], paths[filepath.Join(resolved, "..")] = true, true
	if depth > 0 {
		entries, _ := os.ReadDir(resolved)
		for _, entry := range entries {
			addPaths(paths, filepath.Join(resolved, entry.Name()), depth-1)
		}
	}
}

// syncPath skips special files and file systems without a sync. It also skips a path that it
// cannot open, because the component that needs that path reports it with a remedy.
func syncPath(path string) (err error) {
	if info, statErr := os.Stat(path); statErr == nil && (info.IsDir() || info.Mode().IsRegular()) {
		if file, openErr := os.Open(path); openErr == nil {
			defer file.Close()
			err = file.Sync()
		}
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// Package migrate brings the data directory of a home from any earlier release to the current format. It runs before
// the stores open, so they need to know nothing of those releases.
//
// The file format-version names the format, and a home without it has version 1. A migration can be repeated after
// a crash at any step, and the version rises only once its results are durable.
//
// The ledger and the write-ahead log convert their own files when they are opened.
package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Names within the data directory.
const (
	versionFileName  = "format-version"
	blocksDirectory  = "blocks"
	indexDirectory   = "index"
	ledgerDirectory  = "ledger"
	signingDirectory = "signing"
)

// migrations[i] converts version i+1 to version i+2.
var migrations = [...]func(*Home) error{
	(*Home).migrateBlocks,
	// Version 3 converts no file. It adds blocks, log records and directories that 0.5.0 cannot read.
	func(*Home) error { return nil },
}

// LatestVersion is the format that the stores open.
const LatestVersion = len(migrations) + 1

// Home is a data directory that the caller has locked.
type Home struct {
	FS            storage.FS
	DataDirectory string
	Network       *chain.Network
	Logger        *slog.Logger
	// CheckCanceled ends a migration between two files by its error.
	CheckCanceled func() error
}

func (h *Home) getPath(names ...string) string {
	return filepath.Join(h.DataDirectory, filepath.Join(names...))
}

// Run applies the migrations that the home lacks. It writes nothing to a current home, and refuses one of a later release.
func (h *Home) Run() error {
	version, err := h.readVersion()
	if err != nil {
		return err
	}
	for ; version < LatestVersion; version++ {
		err := migrations[version-1](h)
		if err == nil {
			err = h.writeVersion(version + 1)
		}
		if err != nil {
			return fmt.Errorf("migrate %s to format version %d: %w", h.DataDirectory, version+1, err)
		}
	}
	return nil
}

// writeVersion overwrites an existing version file in place if the disk is full, because an archive can prune only after the migration.
func (h *Home) writeVersion(version int) error {
	path, content := h.getPath(versionFileName), fmt.Appendln(nil, version)
	err := storage.WriteFile(h.FS, path, content)
	if !storage.IsDiskFull(err) {
		return err
	}
	file, openErr := h.FS.Open(path)
	if openErr != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// IsDue reports whether Run would change the home.
func (h *Home) IsDue() (bool, error) {
	version, err := h.readVersion()
	return err == nil && version < LatestVersion, err
}

func (h *Home) readVersion() (int, error) {
	path := h.getPath(versionFileName)
	content, err := storage.ReadFile(h.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return 1, nil
	} else if err != nil {
		return 0, err
	}
	version, err := parseVersion(content)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return version, nil
}

func parseVersion(content []byte) (int, error) {
	version, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil || version < 1 {
		return 0, fmt.Errorf("%.20q is not a format version; unless a later release has run on the home, remove the file", content)
	}
	if version > LatestVersion {
		return 0, fmt.Errorf("format version is %d, but this release reads up to version %d; run the release that wrote the home", version, LatestVersion)
	}
	return version, nil
}

// listFiles is FS.List, with no error for a missing directory.
func (h *Home) listFiles(names ...string) ([]string, error) {
	listed, err := h.FS.List(h.getPath(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return listed, err
}

// removeFiles durably removes those of names that exist in directory.
func (h *Home) removeFiles(directory string, names ...string) error {
	for _, name := range names {
		if err := h.FS.Remove(h.getPath(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return h.FS.SyncDirectory(h.getPath(directory))
}

package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Markers are empty files that record an operator's decision.
const (
	archiveMarker  = "data/archive"
	recoveryMarker = "recovered"
	// discardMarker exists from DiscardSigningState until the next start.
	discardMarker = "data/signing-discarded"
	// retiredMarkerPrefix and a chain id name the marker of RetireSigning. It is outside the data directory, which an operator may remove.
	retiredMarkerPrefix = "retired-"
)

// accountIndexDirectory has files only in an archive. It identifies those of earlier releases, which have no marker.
const accountIndexDirectory = IndexDirectory + "/accounts"

// hasMarker is also true if the marker cannot be read, which is the safe result for each of them.
func (h *Home) hasMarker(name string) bool {
	_, err := os.Stat(h.GetPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (h *Home) createMarker(name string) error {
	if h.hasMarker(name) {
		return nil
	}
	if err := (storage.OSFS{}).CreateDirectory(filepath.Dir(h.GetPath(name))); err != nil {
		return err
	}
	return storage.WriteFile(storage.OSFS{}, h.GetPath(name), nil)
}

// LoadConfig reads the configuration at path for this home. It refuses to apply the default of
// storage.archive to the data of an archive, since a start would prune it.
func (h *Home) LoadConfig(path string) (config.Config, error) {
	loaded, err := config.Load(path)
	if err != nil || config.HasArchiveKey(path) {
		return loaded, err
	}
	if indexFiles, _ := os.ReadDir(h.GetPath(accountIndexDirectory)); len(indexFiles) != 0 || h.hasMarker(archiveMarker) {
		err = fmt.Errorf("%s holds an archive, but %s does not set storage.archive; "+
			"set it to true, or to false to delete the blocks beyond storage.disk_cap", h.GetPath(DataDirectory), path)
	}
	return loaded, err
}

// UpdateArchiveMarker records the value of storage.archive in the data directory.
func (h *Home) UpdateArchiveMarker() error {
	if h.Config.Storage.Archive {
		return h.createMarker(archiveMarker)
	}
	return os.RemoveAll(h.GetPath(archiveMarker))
}

// IsSigningStateDiscarded reports whether DiscardSigningState has run since the last start.
func (h *Home) IsSigningStateDiscarded() bool {
	_, err := os.Stat(h.GetPath(discardMarker))
	return err == nil
}

// RemoveDiscardMarker is called by a starting node, whose new log no operator has discarded.
func (h *Home) RemoveDiscardMarker() error {
	if !h.IsSigningStateDiscarded() {
		return nil
	}
	return errors.Join(os.Remove(h.GetPath(discardMarker)), storage.OSFS{}.SyncDirectory(h.GetPath(DataDirectory)))
}

// RetireSigning durably records that the home must never sign for its chain again.
func (h *Home) RetireSigning() error { return h.createMarker(h.getRetiredMarker()) }

// IsRetired reports whether RetireSigning has run for the home's chain.
func (h *Home) IsRetired() bool { return h.hasMarker(h.getRetiredMarker()) }

func (h *Home) getRetiredMarker() string { return retiredMarkerPrefix + h.Network.ChainID.String() }

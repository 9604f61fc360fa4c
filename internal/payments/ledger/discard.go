package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// damagedPrefix starts the names of the files that SetAsideFiles has renamed. No other step reads them.
const damagedPrefix = "damaged-"

// completeSetMarker is the file that SetAsideFiles renames last.
const completeSetMarker = damagedPrefix + addressFileName

// NeedsRebuild reports whether err shows damage that a ledger without any state would not have.
func NeedsRebuild(err error) bool {
	return errors.Is(err, ErrCorrupt) && !errors.Is(err, errOtherChain)
}

// SetAsideFiles makes the next Open of the closed ledger in path start from the genesis. It only renames
// the files, because no peer may hold their accounts. They are removed once a state has reached their height.
// If an earlier set is still there, that one is the later state, and the present files are removed.
// After a crash the directory has a valid state, no state or a damaged one.
func SetAsideFiles(fileSystem storage.FS, path string) error {
	d := directory{fileSystem: fileSystem, path: path}
	names, err := d.listFiles()
	if err != nil {
		return err
	}
	hasEarlierSet := slices.Contains(names, completeSetMarker)
	names = slices.DeleteFunc(names, func(name string) bool { return isSetAside(name) || name == addressFileName })
	for _, name := range append(names, addressFileName) {
		if hasEarlierSet {
			err = d.removeFile(name)
		} else {
			err = fileSystem.Rename(d.getPath(name), d.getPath(damagedPrefix+name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.syncEntries()
}

// HasSetAsideFiles reports whether the directory path holds a complete set of the files of SetAsideFiles.
func HasSetAsideFiles(fileSystem storage.FS, path string) bool {
	names, err := fileSystem.List(path)
	return err == nil && slices.Contains(names, completeSetMarker)
}

func isSetAside(name string) bool { return strings.HasPrefix(name, damagedPrefix) }

// removeReplacedFiles removes the files of SetAsideFiles, unless they have a state above the newest one.
func (s *store) removeReplacedFiles() error {
	names, err := s.listFiles()
	if err != nil || !slices.ContainsFunc(names, isSetAside) {
		return err
	}
	for _, name := range names {
		for _, prefix := range []string{headFilePrefix, version1StateFilePrefix} {
			if height, isState := parseHeightName(damagedPrefix+prefix, name); isState && height > s.catalog.getNewest().getHeight() {
				return nil
			}
		}
	}
	return s.removeMatching(isSetAside)
}

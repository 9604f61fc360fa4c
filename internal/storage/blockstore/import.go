package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// importDirectory is the subdirectory into which an operator copies the segments of another node.
// Nodes give equal names to different files, so a copy into the store's own directory can replace blocks.
const importDirectory = "import"

// importSegments moves the segments of importDirectory into the store. Open repeats it after a crash.
func (s *Store) importSegments() error {
	names, err := s.config.FS.List(s.getPath(importDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		path := s.getPath(filepath.Join(importDirectory, name))
		if found := parseSegmentName(name); found != nil {
			if err := s.importSegment(path, found); err != nil {
				return fmt.Errorf("import %s: %w; copy it again or remove it", path, err)
			}
		}
	}
	return err
}

// importSegment moves the file at path to the name of a sealed segment, unless an intact one has that name.
func (s *Store) importSegment(path string, found *segment) error {
	name := filepath.Join(importDirectory, found.getName())
	if err := s.scanImportedFile(path, found); errors.Is(err, ErrDamaged) {
		// Each resulting file is intact, and so has every block of a file that it replaces.
		s.logWarning("an imported block file is incomplete; the node keeps its intact blocks", "file", path, "cause", err)
		_, err = s.splitDamagedFile(name, maxHeight)
		return err
	} else if err != nil {
		return err
	}
	// The intact blocks of a damaged segment with that name get other names.
	salvaged, err := s.salvageSegment(found.getName(), maxHeight)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(salvaged, func(own *segment) bool { return own.getName() == found.getName() }) {
		return s.config.FS.Remove(path)
	}
	if err := s.config.FS.Rename(path, s.getPath(found.getName())); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// scanImportedFile syncs the file at path, and makes found the sealed segment of its blocks.
// The error wraps ErrDamaged unless the file has blocks and is intact.
func (s *Store) scanImportedFile(path string, found *segment) error {
	// The marker is read only for a segment that is not sealed.
	found.isSealed = false
	file, err := s.openSegmentPath(path, found)
	if err != nil {
		return err
	}
	defer file.Close()
	index, intactSize, err := scanFrames(file, found.size, found.first, found.marker, true)
	if err != nil {
		return err
	}
	if intactSize != found.size || len(index.blocks) == 0 {
		return fmt.Errorf("%w: invalid frame at offset %d", ErrDamaged, intactSize)
	}
	found.isSealed, found.last = true, found.first+chain.Height(len(index.blocks))-1
	return file.Sync()
}

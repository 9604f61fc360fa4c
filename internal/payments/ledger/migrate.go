package ledger

import (
	"errors"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Store version 1 has a file with all addresses, and for each state a file with all records, the
// manifest, its root and its 4-byte size.
const (
	version1AddressFileName = "addresses"
	version1StateFilePrefix = "state-"
	version1TrailerSize     = hashSize + 4
	// version1GuardName is a directory that the release with store version 1 fails to read as a state. Without it,
	// that release starts from the genesis and deletes every block file that does not continue it. A file would
	// make it advise the removal of the ledger. Later releases list only files, and so ignore the directory.
	version1GuardName = version1StateFilePrefix + "18446744073709551615"
	// version1GuardFileName gives the directory a size above 0 on every file system.
	version1GuardFileName = "unreadable-for-the-first-release"
)

// createVersion1Guard creates version1GuardName. It needs no free space if that exists.
func (s *store) createVersion1Guard() error {
	guard := directory{fileSystem: s.fileSystem, path: s.getPath(version1GuardName)}
	if names, _ := guard.listFiles(); len(names) != 0 {
		return nil
	}
	if err := s.fileSystem.CreateDirectory(guard.path); err != nil {
		return err
	}
	return storage.WriteFile(s.fileSystem, guard.getPath(version1GuardFileName), nil)
}

// migrateVersion1 converts the states of store version 1, oldest first. It removes a state file
// only after that state's head is durable, so the next Open continues an interrupted migration.
func (s *store) migrateVersion1() error {
	names, err := s.listFiles()
	if err != nil {
		return err
	}
	var heights []chain.Height
	for _, name := range names {
		if height, isState := parseHeightName(version1StateFilePrefix, name); isState {
			heights = append(heights, height)
		}
	}
	// Only pruning frees a full disk, and it needs an open ledger. The next start then creates the guard.
	if err := s.createVersion1Guard(); err != nil && (len(heights) != 0 || s.catalog.getNewest() == nil || !storage.IsDiskFull(err)) {
		return err
	}
	for position, height := range heights {
		if newest := s.catalog.getNewest(); newest == nil || newest.getHeight() < height {
			// An older state only serves peers, so its damage is no reason to rebuild the ledger.
			err := s.migrateState(height)
			if err != nil && (position == len(heights)-1 || !errors.Is(err, ErrCorrupt)) {
				return err
			}
		}
		if err := s.removeFile(formatHeightName(version1StateFilePrefix, height)); err != nil {
			return err
		}
	}
	if len(heights) > 0 {
		if err := s.syncEntries(); err != nil {
			return err
		}
	}
	return s.removeMatching(func(name string) bool {
		return name == version1AddressFileName || name == "flush.tmp" || name == "index.tmp"
	})
}

func (s *store) migrateState(height chain.Height) error {
	stateName := formatHeightName(version1StateFilePrefix, height)
	files := map[string]storage.File{}
	for _, name := range []string{stateName, version1AddressFileName} {
		file, err := s.fileSystem.Open(s.getPath(name))
		if err != nil {
			return classifyMissing(err)
		}
		defer file.Close()
		files[name] = file
	}
	m, err := s.readVersion1Manifest(files[stateName], height)
	if err != nil {
		return fmt.Errorf("%s: %w", stateName, err)
	}
	staged := s.newStagedState()
	defer staged.closeFiles()
	if err := staged.setManifest(m); err != nil {
		return err
	}
	for index, status := range staged.statuses {
		if status != chunkMissing {
			continue
		}
		location, name := m.locateChunk(index), stateName
		if location.isAddresses {
			name = version1AddressFileName
		}
		size, err := files[name].ReadAt(staged.chunkBuffer[:location.size], int64(location.offset))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if !staged.matchesManifest(index, staged.chunkBuffer[:size]) {
			return fmt.Errorf("%w: the %d bytes at offset %d of %s do not match their hash",
				ErrCorrupt, location.size, location.offset, name)
		}
		if err := staged.addChunk(index, staged.chunkBuffer[:size]); err != nil {
			return err
		}
	}
	_, err = staged.publishState(attachments{})
	return err
}

func (s *store) readVersion1Manifest(stateFile storage.File, height chain.Height) (*manifest, error) {
	fileSize, err := stateFile.GetSize()
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(fileSize, int64(maxManifestSize+version1TrailerSize)))
	if _, err := stateFile.ReadAt(tail, fileSize-int64(len(tail))); err != nil {
		return nil, err
	}
	manifestEnd := max(0, len(tail)-version1TrailerSize)
	trailer := codec.NewReader(tail[manifestEnd:])
	root, size := chain.ReadHash(trailer), int(trailer.ReadUint32())
	if trailer.Finish() != nil || size > manifestEnd {
		return nil, fmt.Errorf("%w: the file does not end with a manifest", ErrCorrupt)
	}
	m, err := s.decodeManifest(tail[manifestEnd-size:manifestEnd], root, height)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return m, nil
}

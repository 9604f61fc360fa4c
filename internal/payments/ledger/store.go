package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// storedState is the durable state at one height.
type storedState struct {
	manifest    *manifest
	layout      *layout
	attachments attachments
}

func (s *storedState) listDataFiles() []*dataFile {
	return append(s.layout.listDataFiles(), s.attachments.listFiles()...)
}

// encodeHead returns the version and the body of the state's head.
func (s *storedState) encodeHead() (version byte, body []byte) {
	body = binary.BigEndian.AppendUint64(s.manifest.encodeHeader(), s.layout.id)
	if !s.manifest.commit.IsExtended {
		return storeVersion, body
	}
	return extendedStoreVersion, s.attachments.appendAttachments(body)
}

func (s *storedState) getHeight() chain.Height { return s.manifest.commit.Height }

func (s *storedState) getHeadName() string { return formatHeightName(headFilePrefix, s.getHeight()) }

// store owns the files. A state is a head, which names attachments and a layout, which names data files.
//
// Invariants:
//
//  1. Bytes that a head refers to are never overwritten, so a crash leaves every state intact.
//  2. A file and its directory entry are durable before a head refers to it.
//  3. The removal of a head is durable before its files are removed.
//  4. One goroutine at a time adds the newest state and removes states. Another may add earlier ones, under removalLock.
type store struct {
	directory
	limits       limits
	chainID      chain.Hash
	genesisCount AccountIndex
	catalog      catalog
	missTrackers missTrackers
	leaves       leafCache

	addressFile    storage.File
	addressMapping storage.Mapping
	// addressCapacity is the size of addressMapping.
	addressCapacity int

	// mappingLock guards mappedFiles. A reader that takes a state from the catalog holds the read
	// lock from before the look-up until its last access, so the files stay mapped.
	mappingLock sync.RWMutex
	// mappedFiles is nil once the store is closed.
	mappedFiles map[string]*dataFile

	// removalLock keeps the files of the catalog's states from being removed.
	removalLock sync.Mutex

	// isRestoring protects the restore files, and restoreBytes is the space reserved for them.
	isRestoring  atomic.Bool
	restoreBytes atomic.Int64
	// storedRunBytes is the size of the unlinked files of storeRun.
	storedRunBytes *atomic.Int64
}

func newStore(config *Config, limits limits) *store {
	return &store{
		directory: directory{fileSystem: config.FS, path: config.Directory},
		catalog:   catalog{snapshotInterval: config.Network.Parameters.SnapshotInterval, isArchive: config.IsArchive},
		limits:    limits, chainID: config.Network.ChainID, genesisCount: AccountIndex(config.GenesisCount), mappedFiles: map[string]*dataFile{},
		storedRunBytes: new(atomic.Int64),
	}
}

// loadStates maps every state and removes the files of unfinished ones. It reads no account.
func (s *store) loadStates(onDamagedSnapshot func(cause error)) error {
	if err := s.fileSystem.CreateDirectory(s.path); err != nil {
		return err
	}
	addressFile, err := s.openOrCreateFile(addressFileName)
	if err != nil {
		return err
	}
	s.addressFile = addressFile
	if err := s.mapAddresses(); err != nil {
		return err
	}
	// A killed process may have left a rename or a removal that is visible but not durable.
	if err := s.syncEntries(); err != nil {
		return err
	}
	names, err := s.listFiles()
	if err != nil {
		return err
	}
	// Names are sorted, and heights have a fixed width.
	var newestErr, earlierErr error
	for _, name := range names {
		if height, isHead := parseHeightName(headFilePrefix, name); isHead {
			earlierErr, newestErr = errors.Join(earlierErr, newestErr), s.loadState(name, height)
			if newestErr != nil && (onDamagedSnapshot == nil || !NeedsRebuild(newestErr)) {
				break
			}
		}
	}
	if newestErr != nil {
		return newestErr
	} else if earlierErr != nil {
		onDamagedSnapshot(earlierErr)
	}
	if slices.ContainsFunc(names, isRestoreFile) {
		s.restoreBytes.Store(s.getRewriteSize(s.getNewestLayout().accountCount))
	}
	return s.removeUnusedFiles()
}

// mapAddresses maps the table once for all of its growth, so its pages are faulted in only once.
// Under a limit on the address space, it maps twice the present size.
func (s *store) mapAddresses() (err error) {
	const minCapacity = 256 << 20
	s.addressCapacity = s.getAddressFormat().GetStoredSize(int(s.limits.maxAccounts) * addressSize)
	if s.addressMapping, err = s.addressFile.Map(s.addressCapacity); !errors.Is(err, syscall.ENOMEM) {
		return err
	}
	size, err := s.addressFile.GetSize()
	if err != nil {
		return err
	}
	s.addressCapacity = min(s.addressCapacity, max(2*int(size), minCapacity))
	if s.addressMapping, err = s.addressFile.Map(s.addressCapacity); err != nil {
		return fmt.Errorf("the ledger needs %d more bytes of address space; raise its limit (ulimit -v): %w", s.addressCapacity, err)
	}
	return nil
}

func (s *store) loadState(headName string, height chain.Height) error {
	head, err := s.readMetadata(headName)
	if err != nil {
		return err
	}
	reader := codec.NewReader(head)
	m, layoutID := s.readManifestHeader(reader, height), reader.ReadUint64()
	var attached attachments
	if m.commit.IsExtended {
		attached = readAttachments(reader)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, headName, err)
	}
	y, err := s.loadLayout(layoutID, m.geometry)
	if err != nil {
		return err
	}
	if err := s.mapSharedFiles(attached.listFiles()); err != nil {
		return err
	}
	m.chunkHashes = y.chunkHashes
	s.catalog.addState(&storedState{m, y, attached})
	return nil
}

func (s *store) loadLayout(id uint64, g geometry) (*layout, error) {
	name := formatIDName(layoutFilePrefix, id)
	encoded, err := s.readMetadata(name)
	if err != nil {
		return nil, err
	}
	y, err := decodeLayout(encoded, g)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	y.id, y.fileSize, y.missTrackers = id, len(encoded), &s.missTrackers
	if err := s.mapSharedFiles(y.listDataFiles()); err != nil {
		return nil, err
	}
	return y, s.attachAddresses(y)
}

func (s *store) getAddressFormat() statefile.ArrayFormat {
	return statefile.ArrayFormat{BlockSize: addressSize, Salt: binary.BigEndian.Uint32(s.chainID[:])}
}

// attachAddresses sets y.addresses. The address table must hold them.
func (s *store) attachAddresses(y *layout) error {
	format := s.getAddressFormat()
	if err := checkFileSize(s.addressFile, addressFileName, format.GetStoredSize(y.getAddressBytes())); err != nil {
		return err
	}
	if format.GetStoredSize(y.getAddressBytes()) > s.addressCapacity {
		return fmt.Errorf("the addresses exceed the %d bytes that are mapped under the limit on address space (ulimit -v); "+
			"start the node again, or raise that limit", s.addressCapacity)
	}
	y.addresses = statefile.NewArray(format, addressFileName, s.addressMapping, y.getAddressBytes())
	return nil
}

// getNewestLayout returns a layout without accounts if there is no state yet.
func (s *store) getNewestLayout() *layout {
	if newest := s.catalog.getNewest(); newest != nil {
		return newest.layout
	}
	seed := s.fileSystem.GenerateSalt()
	return &layout{geometry: s.limits.getGeometry(0), hashSeed: seed, hasher: newAddressHasher(seed), missTrackers: &s.missTrackers}
}

// publishState makes m the newest durable state. The attachments, and the data files and addresses
// of y, must be synced. The rename of the head is the commit point.
func (s *store) publishState(m *manifest, y *layout, attached attachments) (*storedState, error) {
	if y.fileSize == 0 {
		encoded := y.encodeLayout()
		y.id, y.fileSize = s.fileSystem.GenerateSalt(), len(encoded)
		if err := s.writeMetadata(y.getName(), storeVersion, encoded); err != nil {
			return nil, err
		}
	} else if len(attached.listFiles()) > 0 {
		// No new layout has made the directory entries of the attachments durable.
		if err := s.syncEntries(); err != nil {
			return nil, err
		}
	}
	state := &storedState{m, y, attached}
	version, head := state.encodeHead()
	if err := s.writeMetadata(state.getHeadName(), version, head); err != nil {
		return nil, err
	}
	s.catalog.addState(state)
	return state, nil
}

// removeObsoleteStates removes what the newest state makes obsolete. The table must use that state.
func (s *store) removeObsoleteStates() error {
	if !s.isRestoring.Load() && s.restoreBytes.Swap(0) != 0 {
		if err := s.removeMatching(isRestoreFile); err != nil {
			return err
		}
	}
	if err := s.removeReplacedFiles(); err != nil {
		return err
	}
	s.removalLock.Lock()
	defer s.removalLock.Unlock()
	obsolete := s.catalog.removeObsolete()
	if len(obsolete) == 0 {
		return nil
	}
	for _, state := range obsolete {
		if err := s.removeFile(state.getHeadName()); err != nil {
			return err
		}
	}
	if err := s.syncEntries(); err != nil {
		return err
	}
	// isKept also marks the files that have been removed, because obsolete states share files.
	isKept := s.catalog.listFileNames()
	for _, state := range obsolete {
		unused := slices.DeleteFunc(state.listDataFiles(), func(f *dataFile) bool { return isKept[f.getName()] })
		for _, f := range unused {
			isKept[f.getName()] = true
		}
		err := s.removeDataFiles(unused)
		if err == nil && !isKept[state.layout.getName()] {
			err = s.removeFile(state.layout.getName())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeUnusedFiles removes what an interrupted flush or removal left behind.
func (s *store) removeUnusedFiles() error {
	isUsed := s.catalog.listFileNames()
	prefixes := []string{headFilePrefix, layoutFilePrefix, baseFilePrefix, deltaFilePrefix, indexFilePrefix, replayFilePrefix, changesFilePrefix, importFilePrefix}
	return s.removeMatching(func(name string) bool {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		return !isUsed[name] && slices.ContainsFunc(prefixes, hasPrefix)
	})
}

func isRestoreFile(name string) bool { return strings.HasPrefix(name, restoreFilePrefix) }

// readCatalog calls read, which may use the files of any state that it finds in the catalog.
func (s *store) readCatalog(read func() error) error {
	s.mappingLock.RLock()
	defer s.mappingLock.RUnlock()
	if s.mappedFiles == nil {
		return ErrClosed
	}
	return read()
}

// getRewriteSize returns an upper bound on the files that a new state adds, apart from addresses:
// a base for each shard, one index run, a layout and a head.
func (s *store) getRewriteSize(accountCount AccountIndex) int64 {
	indexFormat := s.getRunFormat(&dataFile{prefix: indexFilePrefix, capacity: int(accountCount)})
	baseSize := getBaseFormat(0).GetStoredSize(int(accountCount) * recordSize)
	return int64(baseSize + indexFormat.GetStoredSize(int(accountCount)) +
		2*hashSize*s.limits.getGeometry(accountCount).getChunkCount() + maxHeadSize)
}

// getAttachmentsSize returns an upper bound on what attachments with contentSize bytes add to a state.
func (s *store) getAttachmentsSize(contentSize int) int64 {
	const maxPadding = (1 + accountproof.LevelCount) * recordsPerBlock * recordSize
	return int64(getBaseFormat(0).GetStoredSize(contentSize+maxPadding) + (contentSize/s.limits.chunkSize+1)*hashSize)
}

// getDiskUsage returns an upper bound on the size of the files after the next flush, without those of a restore.
func (s *store) getDiskUsage(accountCount AccountIndex) int64 {
	addressBytes := s.getAddressFormat().GetStoredSize(int(accountCount) * addressSize)
	return int64(addressBytes+getAddressSetFileSize(accountCount)) + s.catalog.getFileBytes() + s.getRewriteSize(accountCount)
}

// closeStore releases every mapping. No flush may be running, and the table must be closed.
func (s *store) closeStore() {
	s.mappingLock.Lock()
	defer s.mappingLock.Unlock()
	if s.mappedFiles == nil {
		return
	}
	for _, f := range s.mappedFiles {
		f.mapping.Close()
	}
	s.mappedFiles = nil
	if s.addressMapping != nil {
		s.addressMapping.Close()
	}
	if s.addressFile != nil {
		_ = s.addressFile.Close() // Everything that must be durable has been synced.
	}
}

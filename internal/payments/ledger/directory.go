package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// The package comment describes the files.
const (
	// Bytes of the address table beyond the account count of the newest state are not trusted.
	addressFileName = "address-table"
	// No state refers to the address set, which can be computed from the address table.
	addressSetFileName = "address-set"
	// A head's name ends with its height, a restore file's with its shard, and the others' with a
	// random id.
	headFilePrefix    = "head-"
	layoutFilePrefix  = "layout-"
	baseFilePrefix    = "base-"
	deltaFilePrefix   = "delta-"
	indexFilePrefix   = "index-"
	replayFilePrefix  = "replay-"
	changesFilePrefix = "changes-"
	restoreFilePrefix = "restore-"
	// indexBatchFilePrefix is that of a temporary index run with fingerprints.
	indexBatchFilePrefix = indexFilePrefix + "batch-"

	// storeVersion is the version of a layout, and of the head of a state before rules version 2.
	storeVersion = 2
	// extendedStoreVersion is the version of a later head, which also lists attachments.
	extendedStoreVersion = 3
	checksumSize         = 4
)

func formatHeightName(prefix string, height chain.Height) string {
	return fmt.Sprintf("%s%020d", prefix, height)
}

func parseHeightName(prefix, name string) (chain.Height, bool) {
	height, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
	return chain.Height(height), err == nil && name == formatHeightName(prefix, chain.Height(height))
}

func formatIDName(prefix string, id uint64) string { return fmt.Sprintf("%s%016x", prefix, id) }

// directory is the package's only access to the file system.
type directory struct {
	fileSystem   storage.FS
	path         string
	writtenBytes atomic.Int64
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *directory) listFiles() ([]string, error) { return d.fileSystem.List(d.path) }

func (d *directory) syncEntries() error { return d.fileSystem.SyncDirectory(d.path) }

func (d *directory) removeFile(name string) error {
	if err := d.fileSystem.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeMatching removes the files for which isObsolete is true.
func (d *directory) removeMatching(isObsolete func(name string) bool) error {
	names, err := d.listFiles()
	for _, name := range names {
		if err == nil && isObsolete(name) {
			err = d.removeFile(name)
		}
	}
	return err
}

// writebackFile starts the writeback of each write, which bounds the dirty data that a sync of
// the write-ahead log on the same file system may wait for.
type writebackFile struct {
	storage.File
	writtenBytes *atomic.Int64
}

func (f writebackFile) WriteAt(content []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(content, offset)
	f.finishWrite(offset, size)
	return size, err
}

func (f writebackFile) finishWrite(offset int64, size int) {
	f.StartWriteback(offset, int64(size))
	f.writtenBytes.Add(int64(size))
}

func (d *directory) createFile(name string) (writebackFile, error) {
	file, err := d.fileSystem.Create(d.getPath(name))
	return writebackFile{file, &d.writtenBytes}, err
}

// openOrCreateFile keeps the content of an existing file.
func (d *directory) openOrCreateFile(name string) (storage.File, error) {
	file, err := d.fileSystem.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return d.createFile(name)
	}
	return writebackFile{file, &d.writtenBytes}, err
}

// classifyMissing wraps ErrCorrupt around the error for a missing file that a state refers to.
func classifyMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func checkFileSize(file storage.File, name string, minSize int) error {
	size, err := file.GetSize()
	if err == nil && size < int64(minSize) {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrCorrupt, name, size, minSize)
	}
	return err
}

// computeMetadataChecksum covers the name too, so a file is not accepted under another one.
func computeMetadataChecksum(name string, content []byte) uint32 {
	return storage.UpdateChecksum(storage.UpdateChecksum(0, []byte(name)), content)
}

// writeMetadata atomically writes a small file with a version and a checksum. It makes that file
// and every other directory entry durable.
func (d *directory) writeMetadata(name string, version byte, body []byte) error {
	content := append([]byte{version}, body...)
	content = binary.BigEndian.AppendUint32(content, computeMetadataChecksum(name, content))
	d.writtenBytes.Add(int64(len(content)))
	return storage.WriteFile(d.fileSystem, d.getPath(name), content)
}

// readMetadata returns the body that writeMetadata wrote.
func (d *directory) readMetadata(name string) ([]byte, error) {
	content, err := storage.ReadFile(d.fileSystem, d.getPath(name))
	if err != nil {
		return nil, classifyMissing(err)
	}
	end := len(content) - checksumSize
	if end < 1 || computeMetadataChecksum(name, content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, name)
	}
	if content[0] < storeVersion || content[0] > extendedStoreVersion {
		return nil, fmt.Errorf("%s has version %d, but this build reads versions %d to %d", name, content[0], storeVersion, extendedStoreVersion)
	}
	return content[1:end], nil
}

package payments

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	acceptedFileName = "accepted"
	// acceptedPrefixSize is the number of bytes of an id that the file holds.
	acceptedPrefixSize = 8
	// maxAcceptedBytes is the size at which writing continues at the start of the file.
	maxAcceptedBytes = 32768 * acceptedPrefixSize
)

// acceptedIDs records the latest transfers that the pool has taken. A restart empties the pool, but a
// transfer that it has forwarded can still become final, so the next process must not refuse it.
//
// The file is a ring buffer of id prefixes, in which a zero entry follows the newest.
// It has no checksum, because a damaged entry only matches no id.
type acceptedIDs struct {
	// earlierPrefixes is the sorted content of the file at the start.
	earlierPrefixes []uint64
	// mayLackIDs is set while a pending transfer of an earlier process may be missing from earlierPrefixes.
	mayLackIDs atomic.Bool

	fileSystem         storage.FS
	directory, mountID string
	isNewFile          bool

	mutex          sync.Mutex
	file           storage.File
	offset         int
	hasFailedWrite bool
	// periodByteCounts holds the bytes of ids written in the current and the previous period of
	// forwardLifetimeBlocks. The first period includes the ids of earlier processes.
	periodByteCounts [2]int

	// periodEndHeight belongs to the caller of expireIDs.
	periodEndHeight chain.Height
}

func openAcceptedIDs(fileSystem storage.FS, directory string) (*acceptedIDs, error) {
	path := filepath.Join(directory, acceptedFileName)
	file, err := fileSystem.Open(path)
	isNewFile := errors.Is(err, fs.ErrNotExist)
	if isNewFile {
		file, err = fileSystem.Create(path)
	}
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxAcceptedBytes))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	accepted := &acceptedIDs{file: file, fileSystem: fileSystem, directory: directory, isNewFile: isNewFile}
	for ; len(content) >= acceptedPrefixSize; content = content[acceptedPrefixSize:] {
		accepted.earlierPrefixes = append(accepted.earlierPrefixes, binary.BigEndian.Uint64(content))
	}
	accepted.periodByteCounts[0] = max(0, len(accepted.earlierPrefixes)-1) * acceptedPrefixSize
	accepted.offset = max(0, slices.Index(accepted.earlierPrefixes, 0)) * acceptedPrefixSize
	slices.Sort(accepted.earlierPrefixes)
	return accepted, nil
}

// hasEarlierID reports whether an earlier process has recorded id.
func (a *acceptedIDs) hasEarlierID(id chain.Hash) bool {
	_, found := slices.BinarySearch(a.earlierPrefixes, binary.BigEndian.Uint64(id[:]))
	return found
}

// listInsertedPrefixes omits resends, which would displace the ids of other transfers, and the ids that are already written.
func listInsertedPrefixes(decisions []mempool.Decision) (prefixes []byte) {
	for index := range decisions {
		if decision := &decisions[index]; decision.IsFirstSubmission && !decision.IsAnnounced {
			prefixes = append(prefixes, decision.ID[:acceptedPrefixSize]...)
		}
	}
	return prefixes
}

// appendPrefixes writes concatenated id prefixes without a sync.
func (a *acceptedIDs) appendPrefixes(prefixes []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(prefixes) == 0 || a.file == nil {
		return nil
	}
	stateErr := a.updateState(func() { a.periodByteCounts[0] += len(prefixes) })
	prefixes = binary.BigEndian.AppendUint64(prefixes, 0)
	for len(prefixes) != 0 {
		size := min(len(prefixes), maxAcceptedBytes-a.offset)
		if _, err := a.file.WriteAt(prefixes[:size], int64(a.offset)); err != nil {
			return errors.Join(stateErr, err, a.updateState(func() { a.hasFailedWrite = true }))
		}
		prefixes, a.offset = prefixes[size:], (a.offset+size)%maxAcceptedBytes
	}
	a.offset = (a.offset + maxAcceptedBytes - acceptedPrefixSize) % maxAcceptedBytes
	return stateErr
}

// Close syncs and releases the file. Later calls of any method have no effect on it.
func (a *acceptedIDs) Close() (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.file != nil {
		if a.isComplete() && a.file.Sync() == nil {
			// After a failure the next process assumes a loss, which is safe.
			_ = a.writeState(a.getSyncedState())
		}
		err, a.file = a.file.Close(), nil
	}
	return err
}

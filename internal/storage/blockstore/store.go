// Package blockstore is the block store. It executes each final block and keeps
// it, with its outcomes and some certificates, in append-only segment files.
//
// Invariants:
//
//  1. The last stored commit is the executor's last commit.
//  2. The last segment is the active one. A sealed segment is durable and immutable.
//  3. The durable checkpoint is at or below the last durable block.
//  4. Everything here can be fetched again from peers, so damage costs only time.
//
// One goroutine calls the methods that modify the store. Sync and the methods
// that read are safe for concurrent use.
package blockstore

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
)

var (
	// ErrPruned reports a height below the earliest stored one.
	ErrPruned = errors.New("block is pruned")
	// ErrNotFound reports a block or certificate that is not stored yet.
	ErrNotFound = errors.New("not stored")
	// ErrDamaged reports stored data that fails its checks.
	ErrDamaged = errors.New("block store is damaged")
)

const (
	// A segment is the unit of pruning: a fraction of the disk cap, within these limits.
	segmentsPerDiskCap = 32
	minSegmentBytes    = 2 << 10
	maxSegmentBytes    = 32 << 20
	maxSegmentBlocks   = 4096
	// writebackBytes is the unsynced size from which the device is asked to start writing.
	writebackBytes = 256 << 10
	// cachedSegmentBytes is the end of a segment that stays in the page cache, for proofs and lagging peers.
	cachedSegmentBytes = 4 << 20
	// pruneInterval is the number of blocks between checks of the disk cap within one segment.
	pruneInterval = 32
)

// Observer learns of changes after Open, on the goroutine that makes them.
type Observer interface {
	// OnAppend follows the storing of record, at either end of the stored range.
	OnAppend(record *Record)
	// OnRestore follows a jump to the snapshot at commit.
	OnRestore(commit chain.Commit)
}

// Config configures a Store.
type Config struct {
	FS        storage.FS
	Directory string
	Network   *chain.Network
	Executor  application.Executor
	// DiskCap limits the store, the executor's files and ReservedBytes together. 0 means no limit.
	DiskCap int64
	// Archive keeps every block, whatever DiskCap is.
	Archive bool
	// Observer and ReservedBytes may be nil.
	Observer      Observer
	ReservedBytes func() int64
}

// Store is the block store.
type Store struct {
	config       Config
	segmentBytes int64

	// fileMutex guards syncErr, and activeFile against its replacement during a Sync.
	fileMutex  sync.Mutex
	activeFile storage.File
	syncErr    error

	// These belong to the modifying goroutine.
	buffer          []byte
	writebackOffset int64
	// lastEra is the era of the last block, unless the store has no blocks.
	lastEra                 chain.Era
	storedCertificateHeight chain.Height

	// mutex guards the fields below and those of the segments. It is never held during a sync or an execution.
	mutex    sync.RWMutex
	segments []*segment
	// indexed lists the sealed segments that have an index, oldest first.
	indexed    []*segment
	earliest   chain.Height
	lastCommit chain.Commit
	checkpoint *chain.Checkpoint
	// recentCertificates holds the heaviest certificate of each recent height, ascending.
	recentCertificates []*chain.Certificate
}

func (s *Store) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Store) getActiveSegment() *segment { return s.segments[len(s.segments)-1] }

// IsArchive reports whether the store keeps every block.
func (s *Store) IsArchive() bool { return s.config.Archive }

// Append executes and stores the next block. It is durable after Sync. An error is fatal.
func (s *Store) Append(block *chain.Block, payload application.Payload) (chain.Commit, error) {
	commit, outcomes, err := s.config.Executor.Execute(block, payload)
	if err != nil {
		return chain.Commit{}, err
	}
	mustPrune := block.Height%pruneInterval == 0
	if active := s.getActiveSegment(); len(active.index.blocks) >= maxSegmentBlocks || (active.size >= s.segmentBytes && active.last >= active.first) {
		mustPrune = true
		if err := s.startSegment(block.Height); err != nil {
			return chain.Commit{}, err
		}
	}
	record := &Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes}
	if err := s.writeFrame(block.Height, 0, record.Append); err != nil {
		return chain.Commit{}, err
	}
	s.mutex.Lock()
	s.lastCommit, s.lastEra, s.getActiveSegment().last = commit, block.Era, block.Height
	s.mutex.Unlock()
	if err := s.storeDueCertificate(); err != nil {
		return chain.Commit{}, err
	}
	if s.config.Observer != nil {
		s.config.Observer.OnAppend(record)
	}
	if mustPrune {
		err = s.pruneSegments()
	}
	return commit, err
}

func (s *Store) writeFrame(height chain.Height, threshold chain.Percent, appendBody func([]byte) []byte) error {
	active := s.getActiveSegment()
	var written frame
	s.buffer, written = appendFrame(s.buffer[:0], active.size, height, threshold, appendBody)
	if _, err := s.activeFile.WriteAt(s.buffer, active.size); err != nil {
		return fmt.Errorf("write to %s: %w", active.getName(), err)
	}
	if !s.config.Archive {
		storage.TrimCache(s.activeFile, active.size, active.size+int64(len(s.buffer)), cachedSegmentBytes)
	}
	s.mutex.Lock()
	active.size += int64(len(s.buffer))
	active.index.addFrame(written)
	s.mutex.Unlock()
	if length := active.size - s.writebackOffset; length >= writebackBytes {
		s.activeFile.StartWriteback(s.writebackOffset, length)
		s.writebackOffset = active.size
	}
	return nil
}

// Sync makes every stored block durable. After a failure, every later call fails.
func (s *Store) Sync() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.syncErr == nil && s.activeFile != nil {
		s.syncErr = s.activeFile.Sync()
	}
	return s.syncErr
}

// Close releases the active file without a sync.
func (s *Store) Close() error { return s.replaceActiveFile(nil) }

func (s *Store) replaceActiveFile(file storage.File) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	previous := s.activeFile
	if s.activeFile = file; previous == nil {
		return nil
	}
	return previous.Close()
}

// startSegment seals the active segment, if there is one, and starts an empty one at first.
func (s *Store) startSegment(first chain.Height) error {
	if err := s.Sync(); err != nil {
		return err
	}
	if len(s.segments) != 0 && !s.getActiveSegment().isSealed {
		if err := s.sealSegment(s.getActiveSegment()); err != nil {
			return err
		}
	}
	started := &segment{first: first, last: first - 1, size: fileHeaderSize, index: new(segmentIndex)}
	file, err := storage.ReplaceFile(s.config.FS, s.getPath(started.getName()), encodeFileHeader(s.config.Network))
	if err != nil {
		return fmt.Errorf("create segment %s: %w", started.getName(), err)
	}
	s.mutex.Lock()
	s.segments, s.writebackOffset = append(s.segments, started), 0
	s.updateEarliest()
	s.mutex.Unlock()
	return s.replaceActiveFile(file)
}

// sealSegment gives a synced segment its final name, or deletes it if it is empty.
func (s *Store) sealSegment(target *segment) error {
	if target.last < target.first {
		return s.removeSegment(target)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldPath := s.getPath(target.getName())
	target.isSealed = true
	s.cacheIndex(target, target.index)
	return s.config.FS.Rename(oldPath, s.getPath(target.getName()))
}

func (s *Store) removeSegment(target *segment) error {
	s.mutex.Lock()
	s.segments = slices.DeleteFunc(s.segments, func(other *segment) bool { return other == target })
	s.updateEarliest()
	s.mutex.Unlock()
	// An open handle moves the cost of freeing the file's blocks off this goroutine.
	file, err := s.config.FS.Open(s.getPath(target.getName()))
	if err != nil {
		return err
	}
	defer file.CloseInBackground()
	return s.config.FS.Remove(s.getPath(target.getName()))
}

// updateEarliest finds the start of the unbroken range that ends with the last segment.
func (s *Store) updateEarliest() {
	for index, current := range slices.Backward(s.segments) {
		if s.earliest = current.first; index == 0 || s.segments[index-1].last+1 != current.first {
			return
		}
	}
}

// pruneSegments deletes the oldest segments until the next one fits under the
// disk cap. It keeps the blocks that the executor needs, and those after the
// snapshot that the checkpoint names, because a peer may know no later one.
func (s *Store) pruneSegments() error {
	if s.config.Archive || s.config.DiskCap <= 0 || s.checkpoint == nil {
		return nil
	}
	usage := s.config.Executor.GetDiskUsage() + 2*s.segmentBytes
	if s.config.ReservedBytes != nil {
		usage += s.config.ReservedBytes()
	}
	for _, stored := range s.segments {
		usage += stored.size
	}
	limit := min(s.config.Executor.GetRetainedHeight(), s.checkpoint.Certificate.Commit.SnapshotHeight)
	for oldest := s.segments[0]; usage > s.config.DiskCap && oldest.isSealed && oldest.last <= limit; oldest = s.segments[0] {
		if err := s.removeSegment(oldest); err != nil {
			return fmt.Errorf("prune segment %s: %w", oldest.getName(), err)
		}
		usage -= oldest.size
	}
	return nil
}

// FinishRestore replaces the executor's state by a complete snapshot and continues the store from it.
func (s *Store) FinishRestore(restorer application.Restorer) error {
	if err := restorer.Finish(); err != nil {
		return fmt.Errorf("finish the snapshot restore: %w", err)
	}
	if err := s.restartAtExecutor(); err != nil {
		return err
	}
	if s.config.Observer != nil {
		s.config.Observer.OnRestore(s.lastCommit)
	}
	return nil
}

// restartAtExecutor continues the store at the executor's height. Only an archive keeps older blocks.
func (s *Store) restartAtExecutor() error {
	commit := s.config.Executor.GetLastCommit()
	for _, stored := range slices.Clone(s.segments) {
		if !s.config.Archive || stored.last > commit.Height || stored.first > commit.Height {
			if err := s.removeSegment(stored); err != nil {
				return err
			}
		}
	}
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return err
	}
	if err := s.startSegment(commit.Height + 1); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastCommit, s.recentCertificates, s.storedCertificateHeight = commit, nil, commit.Height
	return nil
}

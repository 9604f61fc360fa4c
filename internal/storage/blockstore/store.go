package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

var (
	// ErrPruned reports an executed block that is not stored.
	ErrPruned = errors.New("block is pruned")
	// ErrNotFound reports a block or certificate that is not stored yet.
	ErrNotFound = errors.New("not stored")
	// ErrDamaged reports stored data that fails its checks.
	ErrDamaged = errors.New("block store is damaged")
	// ErrNoGap reports blocks that are not the top of a gap.
	ErrNoGap = errors.New("blocks do not end a gap")
)

const (
	// A segment is the unit of pruning: a fraction of the disk cap, within these limits.
	segmentsPerDiskCap = 32
	minSegmentBytes    = 2 << 10
	maxSegmentBytes    = 32 << 20
	maxSegmentBlocks   = 4096
	// writebackBytes is the unsynced size from which writeback to the device starts.
	writebackBytes = 256 << 10
	// cachedSegmentBytes is the end of a segment that stays in the page cache, for proofs and lagging peers.
	cachedSegmentBytes = 4 << 20
	// pruneInterval is the number of blocks between checks of the disk cap within one segment.
	pruneInterval = 32
	// maxBackgroundCloseCount limits the file descriptors that one removeSegments leaves open.
	maxBackgroundCloseCount = 4
)

// Observer learns of changes after Open, on the goroutine that makes them.
type Observer interface {
	// OnAppend follows the storing of record, at either end of the stored range.
	OnAppend(record *Record)
	// OnRestore follows a jump to the snapshot at commit.
	OnRestore(commit chain.Commit)
}

// State is what the store reads of the application that executes its blocks.
// application.Executor documents the methods.
type State interface {
	GetLastCommit() chain.Commit
	GetRetainedHeight() chain.Height
	GetDiskUsage() int64
	VerifyOutcomes(commit *chain.Commit, payload, outcomes []byte) error
}

// Config configures a Store.
type Config struct {
	FS        storage.FS
	Directory string
	Network   *chain.Network
	State     State
	// DiskCap limits the store, the executor's files and ReservedBytes together. 0 means no limit.
	DiskCap int64
	// Archive keeps the blocks of ArchiveHeights, and of the others only those that every node needs, whatever DiskCap is.
	Archive bool
	// ArchiveHeights has no end if its Last is 0.
	ArchiveHeights chain.HeightRange
	// Verifier checks the certificates in a damaged segment without a marker. If it is nil, those after the damage are lost.
	Verifier chain.Verifier
	// Logger, Observer and ReservedBytes may be nil.
	Logger        *slog.Logger
	Observer      Observer
	ReservedBytes func() int64
	// UnopenedIndexBytes is the size of the indexes of the blocks, which ReservedBytes omits during Open.
	UnopenedIndexBytes int64
	// MigrationBytes is the free space that the start needs after Open, to convert other files.
	MigrationBytes int64
	// CheckCanceled may be nil. Its error ends a merge between two files.
	CheckCanceled func() error
}

// Store is the block store.
type Store struct {
	config       Config
	segmentBytes int64
	// observer is nil before FinishRecovery.
	observer      Observer
	repairCount   atomic.Int64
	appendedBytes atomic.Int64
	windowMargin  atomic.Pointer[windowMargin]

	// fileMutex guards activeFile against its replacement during a Sync.
	fileMutex  sync.Mutex
	activeFile storage.File
	// failure is the first error of a sync, or of a write that no caller waits for.
	failure atomic.Pointer[error]

	// writeMutex serializes the changes of files, and guards the fields below. No read may run under it.
	writeMutex sync.Mutex
	// coveredSegments are the sealed files whose heights one of segments covers. They are not read, but pruned.
	coveredSegments []*segment
	// active is the segment of activeFile, or nil.
	active                  *segment
	buffer                  []byte
	writebackOffset         int64
	storedCertificateHeight chain.Height
	// storedHeights has the highest certificate of each threshold that this process has written to a segment.
	storedHeights chain.FinalHeights
	// heaviestCertificates has the highest certificate of each threshold that SetCertificate got, or nil.
	heaviestCertificates chain.CertificateTable
	// loadedCertificateHeight is the highest height in the files of the checkpoint and the latest certificate at Open.
	loadedCertificateHeight chain.Height
	// replayHeight is the last commit's height at Open.
	replayHeight chain.Height
	// unprovenFiles are those that the last merge has left. They count toward the disk cap.
	unprovenFiles []*segment
	// hasUnlistedFile is set if an unproven file may be missing from unprovenFiles.
	hasUnlistedFile bool
	// pendingSource serves ReadPendingRecord. Only the appending goroutine uses it.
	pendingSource unprovenSet
	// replaySource is set from the first block that the replay finds in no segment until FinishRecovery.
	replaySource *unprovenSet
	// certificateFile is nil before FinishRecovery.
	certificateFile storage.File

	// mutex guards the fields below and those of the segments, which change only under writeMutex too.
	// It is never held during a sync or an execution.
	mutex sync.RWMutex
	// segments ascend by first and by last. Files that were copied from another node may overlap.
	segments []*segment
	// indexed lists the sealed segments that have an index, oldest first.
	indexed []*segment
	// ranges holds the heights of all segments.
	ranges     chain.HeightRanges
	lastCommit chain.Commit
	// isLastCommitUnproven is set from an Open at or below the height in unprovenStateFileName until the last commit changes.
	isLastCommitUnproven bool
	checkpoint           *chain.Checkpoint
	// recentCertificates holds the heaviest certificate of each recent height, ascending.
	recentCertificates []*chain.Certificate
}

func (s *Store) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Store) logWarning(message string, attributes ...any) {
	if s.config.Logger != nil {
		s.config.Logger.Warn(message, attributes...)
	}
}

func (s *Store) checkCanceled() error {
	if s.config.CheckCanceled == nil {
		return nil
	}
	return s.config.CheckCanceled()
}

// GetNetwork returns the latest epoch. No stored block is of a later one.
func (s *Store) GetNetwork() *chain.Network { return s.config.Network.GetLatest() }

// Append stores the record that follows the last commit. It is durable after Sync. An error is fatal.
func (s *Store) Append(record *Record) error {
	if record.Commit.Height%pruneInterval == 0 {
		s.updateWindowMargin()
	}
	if err := s.appendRecord(record); err != nil {
		return err
	}
	if s.observer != nil {
		s.observer.OnAppend(record)
	}
	return nil
}

// appendRecord makes record, which follows the last commit, the last one.
func (s *Store) appendRecord(record *Record) error {
	isStored, err := s.reconcileStoredBlock(record.Commit, record.Outcomes)
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.trustState(); err != nil {
		return err
	}
	if isStored {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastCommit = record.Commit
		return nil
	}
	height := record.Commit.Height
	needsSegment := !s.isActiveSegmentCurrent() || len(s.active.index.blocks) >= maxSegmentBlocks ||
		(s.active.size >= s.segmentBytes && !s.active.isEmpty())
	if needsSegment {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	if err := s.writeFrame(height, 0, record.Append); err != nil {
		return err
	}
	s.appendedBytes.Add(int64(len(record.Payload)))
	s.mutex.Lock()
	s.lastCommit, s.active.last = record.Commit, height
	if count := len(s.ranges); count != 0 && s.ranges[count-1].Last+1 == height {
		s.ranges[count-1].Last = height
	} else {
		s.ranges = listRanges(s.segments)
	}
	s.mutex.Unlock()
	if err := s.storeDueCertificate(); err != nil {
		return err
	}
	if needsSegment || height%pruneInterval == 0 {
		return s.pruneSegments()
	}
	return nil
}

// GetAppendedBytes returns the size of the payloads that Append has written since Open.
func (s *Store) GetAppendedBytes() int64 { return s.appendedBytes.Load() }

// isActiveSegmentCurrent reports whether the active segment ends at the last commit.
func (s *Store) isActiveSegmentCurrent() bool {
	return s.active != nil && s.active.last == s.lastCommit.Height
}

func (s *Store) writeFrame(height chain.Height, threshold chain.Percent, appendBody func([]byte) []byte) error {
	active := s.active
	var written frame
	s.buffer, written = appendFrame(append(s.buffer[:0], active.marker...), active.size, height, threshold, appendBody)
	if err := s.writeActiveFile(s.buffer, active.size); err != nil {
		return fmt.Errorf("write to %s: %w", active.getName(), err)
	}
	if !s.config.Archive {
		s.trimCache(active.size + int64(len(s.buffer)))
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

// writeActiveFile bypasses the page cache except in an archive, whose clients read the blocks.
func (s *Store) writeActiveFile(content []byte, offset int64) error {
	if !s.config.Archive {
		return storage.WriteUncached(s.activeFile, content, offset)
	}
	_, err := s.activeFile.WriteAt(content, offset)
	return err
}

// trimCache follows a write that takes the active segment to newSize. Once that has cachedSegmentBytes, it replaces the
// end of the previous segment in the page cache.
func (s *Store) trimCache(newSize int64) {
	storage.TrimCache(s.activeFile, s.active.size, newSize, cachedSegmentBytes)
	if s.active.size < cachedSegmentBytes && newSize >= cachedSegmentBytes {
		if position := slices.Index(s.segments, s.active); position > 0 {
			storage.EvictPath(s.config.FS, s.getPath(s.segments[position-1].getName()))
		}
	}
}

// Sync makes every stored block durable. After a failure, every later call fails.
func (s *Store) Sync() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.failure.Load() != nil || s.activeFile == nil {
		return s.recordFailure(nil)
	}
	return s.recordFailure(s.activeFile.Sync())
}

// recordFailure returns the first error that it was given, or nil.
func (s *Store) recordFailure(err error) error {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
	if first := s.failure.Load(); first != nil {
		return *first
	}
	return nil
}

// Close releases the open files without a sync.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.replaceActiveFile(nil)
	if s.certificateFile != nil {
		err, s.certificateFile = errors.Join(err, s.certificateFile.Close()), nil
	}
	return err
}

func (s *Store) replaceActiveFile(file storage.File) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	previous := s.activeFile
	s.activeFile = file
	if previous == nil {
		return nil
	}
	return previous.Close()
}

// startSegment seals the active segment, if there is one, and starts an empty one after the last commit.
func (s *Store) startSegment() error {
	if err := s.sealActiveSegment(); err != nil {
		return err
	}
	last := s.lastCommit.Height
	header, marker := s.encodeSegmentHeader()
	started := &segment{first: last + 1, last: last, size: int64(len(header)), marker: marker, index: new(segmentIndex)}
	file, err := storage.ReplaceFile(s.config.FS, s.getPath(started.getName()), header)
	if err != nil {
		return fmt.Errorf("create segment %s: %w", started.getName(), err)
	}
	s.active, s.writebackOffset = started, 0
	s.setSegments(append(slices.Clone(s.segments), started))
	return s.replaceActiveFile(file)
}

// sealActiveSegment syncs the active segment and gives it its final name, or deletes it if it has no frame.
// One with only certificates becomes an unproven file, from which the next merge moves them to their blocks.
func (s *Store) sealActiveSegment() error {
	target := s.active
	if err := s.Sync(); err != nil || target == nil {
		return err
	}
	if wasMissing, err := s.restoreActiveFile(); err != nil {
		return err
	} else if wasMissing {
		s.recordDamage(target.getName(), fs.ErrNotExist)
	}
	s.active = nil
	if err := s.replaceActiveFile(nil); err != nil {
		return err
	}
	if target.isEmpty() && len(target.index.certificates) != 0 {
		s.setSegments(s.listOtherSegments(target))
		return s.retainFile(target.getName())
	} else if target.isEmpty() {
		return s.removeSegments(target)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldPath := s.getPath(target.getName())
	target.isSealed = true
	s.cacheIndex(target, target.index)
	return s.config.FS.Rename(oldPath, s.getPath(target.getName()))
}

// removeSegments unlists targets and deletes their files, in order.
func (s *Store) removeSegments(targets ...*segment) error {
	if len(targets) == 0 {
		return nil
	}
	targetSet := make(map[*segment]bool, len(targets))
	for _, target := range targets {
		targetSet[target] = true
	}
	isTarget := func(other *segment) bool { return targetSet[other] }
	s.unprovenFiles = slices.DeleteFunc(s.unprovenFiles, isTarget)
	s.coveredSegments = slices.DeleteFunc(s.coveredSegments, isTarget)
	s.setSegments(slices.DeleteFunc(slices.Clone(s.segments), isTarget))
	for index, target := range targets {
		removeFile := s.config.FS.Remove
		// Before FinishRecovery the disk may be full, so the next write needs the space.
		if index < maxBackgroundCloseCount && s.certificateFile != nil {
			removeFile = s.removeFileInBackground
		}
		if err := removeFile(s.getPath(target.getName())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove segment %s: %w", target.getName(), err)
		}
	}
	return nil
}

// removeFileInBackground unlinks path. An open handle moves the cost of freeing its blocks off this goroutine.
func (s *Store) removeFileInBackground(path string) error {
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.CloseInBackground()
	return s.config.FS.Remove(path)
}

func (s *Store) listOtherSegments(excluded *segment) []*segment {
	return slices.DeleteFunc(slices.Clone(s.segments), func(other *segment) bool { return other == excluded })
}

// setSegments sorts and publishes segments. It moves a sealed segment whose heights another one covers to
// coveredSegments, and back once none does. Of two sealed segments with one name, the later one describes the file.
func (s *Store) setSegments(segments []*segment) {
	segments = slices.Concat(s.coveredSegments, segments)
	slices.SortStableFunc(segments, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last))
	})
	kept := make([]*segment, 0, len(segments))
	s.coveredSegments = nil
	for index, next := range segments {
		switch {
		case index+1 < len(segments) && next.first == segments[index+1].first && next.getName() == segments[index+1].getName():
		case len(kept) == 0 || next.last > kept[len(kept)-1].last || !next.isSealed:
			kept = append(kept, next)
		default:
			s.coveredSegments = append(s.coveredSegments, next)
		}
	}
	ranges := listRanges(kept)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments, s.ranges = kept, ranges
}

func listRanges(segments []*segment) (ranges chain.HeightRanges) {
	for _, next := range segments {
		switch count := len(ranges); {
		case next.isEmpty():
		case count != 0 && next.first <= ranges[count-1].Last+1:
			ranges[count-1].Last = max(ranges[count-1].Last, next.last)
		default:
			ranges = append(ranges, chain.HeightRange{First: next.first, Last: next.last})
		}
	}
	return ranges
}

// ContinueFrom makes commit, which is that of a restored snapshot, the last one.
func (s *Store) ContinueFrom(commit chain.Commit) error {
	s.writeMutex.Lock()
	err := s.sealActiveSegment()
	s.mutex.Lock()
	s.lastCommit, s.recentCertificates, s.storedCertificateHeight = commit, nil, commit.Height
	s.mutex.Unlock()
	err = errors.Join(err, s.trustState())
	s.writeMutex.Unlock()
	if err == nil {
		// After a cancellation, the next start completes the merge.
		if err = s.mergeUnprovenFiles(); errors.Is(err, s.checkCanceled()) {
			err = nil
		}
	}
	if err == nil && s.observer != nil {
		s.observer.OnRestore(commit)
	}
	s.logGaps()
	return err
}

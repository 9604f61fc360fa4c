// Package blockindex maps 32-byte keys to the heights of the blocks that may
// contain them. It stores 8 bytes per key and block, so callers check each
// candidate against the block.
//
// The index is derived from the block store and never runs on the consensus loop:
//
//  1. One goroutine adds each new block to an in-memory table, and writes a full
//     table to a segment: an immutable sorted file.
//  2. Another deletes segments that are pruned or damaged, indexes every range of
//     stored blocks that no segment covers, and merges adjacent segments.
//
// Invariants:
//
//  1. Segments and the table cover disjoint ranges of heights, and the table's is the highest.
//  2. A range that is covered has an entry for every key of its blocks.
//  3. Losing any file, or all, costs only the time to index its range again.
//  4. Hashes are keyed with a local secret, so clients cannot choose colliding keys.
package blockindex

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/notify"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// maxTableEntries bounds a table's memory at about 3.3 MiB.
	maxTableEntries = 1 << 18
	// maxTableBlocks bounds the blocks that are read again after a restart.
	maxTableBlocks = 4096
	// mergeWidth is the number of segments in one merge.
	mergeWidth = 8
)

// Config configures an Index.
type Config struct {
	FS        storage.FS
	Directory string
	ChainID   chain.Hash
	// ListRanges returns the stored heights.
	ListRanges func() chain.HeightRanges
	// VisitKeys passes every key of the block at height to visit. Two goroutines may call it at once.
	VisitKeys func(height chain.Height, visit func(key *Key)) error
	// MayBeReplaced, if set, reports whether the store may get other blocks at heights than an earlier process has indexed.
	MayBeReplaced func(heights chain.HeightRange) bool
	// MaxSegmentBytes limits one file: the unit of pruning, and the extra space of a merge.
	MaxSegmentBytes int64
	// IsArchived, if set, reports whether the store fills its gaps at one of heights. Their segments are kept.
	IsArchived func(heights chain.HeightRange) bool
	Logger     *slog.Logger
}

// Stats describes an Index.
type Stats struct {
	TableEntries int64
	SegmentCount int64
	DiskBytes    int64
	// ErrorCount counts failed reads and writes. Each is followed by a rebuild of the affected range.
	ErrorCount int64
}

// Index is safe for concurrent use.
type Index struct {
	config       Config
	key          hashKey
	cipher       cipher.Block
	checksumSeed uint32
	// tableLimit differs between nodes, so that they do not write segments at the same height.
	tableLimit int

	// mutex is held for reading during file reads, so that no file is deleted under them.
	mutex    sync.RWMutex
	segments []*segment
	table    *table

	tableEntries, segmentCount, diskBytes, errorCount atomic.Int64

	storeChanged, coverageChanged notify.Broadcaster
	cancel                        context.CancelFunc
	workers                       sync.WaitGroup
}

// Open loads the intact segments in config.Directory, deletes every other file
// there and starts to follow the block store.
func Open(config Config) (*Index, error) {
	index := &Index{config: config, checksumSeed: storage.UpdateChecksum(0, config.ChainID[:])}
	binary.BigEndian.PutUint64(index.key[:], config.FS.GenerateSalt())
	binary.BigEndian.PutUint64(index.key[8:], config.FS.GenerateSalt())
	top := chain.HeightRange{First: 1}
	if stored := config.ListRanges(); len(stored) != 0 {
		top = stored[len(stored)-1]
	}
	err := index.loadSegments(top.Last)
	if err == nil {
		index.cipher, err = aes.NewCipher(index.key[:])
	}
	if err != nil {
		return nil, fmt.Errorf("open index %s: %w", config.Directory, err)
	}
	limit := min(maxTableEntries, max(config.MaxSegmentBytes/entrySize, entriesPerPage))
	index.tableLimit = int(limit - int64(config.FS.GenerateSalt()%uint64(limit/2)))

	first := max(top.First, top.Last-min(top.Last, maxTableBlocks))
	if len(index.segments) > 0 {
		first = max(first, index.segments[len(index.segments)-1].end)
	}
	index.table = newTable(first, index.tableLimit)

	ctx, cancel := context.WithCancel(context.Background())
	index.cancel = cancel
	index.workers.Go(func() { index.runWorker(ctx, index.hasNewBlock, index.newBlockIndexer()) })
	index.workers.Go(func() { index.runWorker(ctx, index.needsMaintenance, index.maintainSegments) })
	return index, nil
}

// loadSegments also deletes the segments that reach the last stored height, because
// the store may have replaced the results of that block and the later ones.
func (x *Index) loadSegments(last chain.Height) error {
	fileSystem, directory := x.config.FS, x.config.Directory
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	var opened []*segment
	var failures []error
	for _, name := range names {
		path := filepath.Join(directory, name)
		if filepath.Ext(name) == segmentSuffix {
			loaded, err := openSegment(fileSystem, path, x.checksumSeed)
			if err == nil {
				opened = append(opened, loaded)
				continue
			}
			x.reportError(err)
		}
		failures = append(failures, fileSystem.Remove(path))
	}
	// A crash after a merge leaves its inputs, which sort behind the merged segment.
	slices.SortFunc(opened, func(a, b *segment) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.end, a.end)) })
	for _, loaded := range opened {
		count := len(x.segments)
		isOutdated := x.config.MayBeReplaced != nil && x.config.MayBeReplaced(chain.HeightRange{First: loaded.first, Last: loaded.end - 1})
		if loaded.end > last || isOutdated || (count > 0 && (loaded.first < x.segments[count-1].end || loaded.key != x.key)) {
			failures = append(failures, fileSystem.Remove(loaded.path))
			if isOutdated {
				// MayBeReplaced does not repeat its result after a crash.
				failures = append(failures, fileSystem.SyncDirectory(directory))
			}
			continue
		}
		x.key = loaded.key
		x.insertSegment(loaded)
		x.diskBytes.Add(loaded.getFileSize())
	}
	return errors.Join(failures...)
}

// insertSegment requires the write lock.
func (x *Index) insertSegment(added *segment) {
	position, _ := slices.BinarySearchFunc(x.segments, added.first, func(s *segment, first chain.Height) int { return cmp.Compare(s.first, first) })
	x.segments = slices.Insert(x.segments, position, added)
	x.segmentCount.Store(int64(len(x.segments)))
}

func (x *Index) reportError(err error) {
	x.errorCount.Add(1)
	x.config.Logger.Warn("index range will be rebuilt from the block store", "directory", x.config.Directory, "error", err)
}

// NotifyChanged reports that the range of the block store changed. It does not block.
func (x *Index) NotifyChanged() {
	x.storeChanged.Broadcast()
	x.coverageChanged.Broadcast()
}

// findUncovered returns the lowest range at or above earliest, and below the table,
// that no intact segment covers. It requires the lock.
func (x *Index) findUncovered(earliest chain.Height) (heightRange, bool) {
	for _, covering := range x.segments {
		if covering.isDamaged.Load() {
			continue
		}
		if covering.first > earliest {
			return heightRange{earliest, covering.first}, true
		}
		earliest = max(earliest, covering.end)
	}
	return heightRange{earliest, x.table.first}, earliest < x.table.first
}

// findGap returns the lowest range of stored, below the table, that no intact segment covers. It requires the lock.
func (x *Index) findGap(stored chain.HeightRanges) (heightRange, bool) {
	for _, held := range stored {
		if gap, found := x.findUncovered(held.First); found && gap.first <= held.Last {
			return heightRange{gap.first, min(gap.end, held.Last+1)}, true
		}
	}
	return heightRange{}, false
}

// HasGap reports whether a stored block below the latest ones is not indexed yet.
func (x *Index) HasGap() bool {
	stored := x.config.ListRanges()
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, hasGap := x.findGap(stored)
	return hasGap
}

// isCovered reports whether every block of stored is indexed. It requires the lock.
func (x *Index) isCovered(stored chain.HeightRanges) bool {
	_, hasGap := x.findGap(stored)
	_, hasNewBlock := stored.FindNext(x.table.end)
	return !hasGap && !hasNewBlock
}

// WaitUntilCovered waits until every stored block in [from, through] is indexed, or ctx is done.
func (x *Index) WaitUntilCovered(ctx context.Context, from, through chain.Height) error {
	isCovered := func() bool {
		stored := x.config.ListRanges().Clip(from, through)
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		return x.isCovered(stored)
	}
	if isCovered() {
		return nil
	}
	// The owner may be postponing NotifyChanged.
	x.storeChanged.Broadcast()
	return x.coverageChanged.WaitUntil(ctx, isCovered)
}

// GetIndexedHeight returns the last block that the index has reached. A range below it may still need a rebuild.
func (x *Index) GetIndexedHeight() chain.Height {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.table.end - 1
}

// FindHeights returns, in ascending order, the first limit heights in [from, through] whose blocks
// may contain key. Some may be in gaps of the store. If isComplete is false, a part of
// that range is not indexed yet or is being rebuilt, and heights may be missing.
func (x *Index) FindHeights(key *Key, from, through chain.Height, limit int) (heights []chain.Height, isComplete bool) {
	return x.FindHeightsIn(key, x.config.ListRanges().Clip(from, through), limit)
}

// FindHeightsIn is FindHeights for blocks that the caller has seen in the store. If one of
// them has been lost before it was indexed, isComplete is false.
func (x *Index) FindHeightsIn(key *Key, stored chain.HeightRanges, limit int) (heights []chain.Height, isComplete bool) {
	if len(stored) == 0 {
		return nil, true
	}
	hash, from, through := (&hasher{cipher: x.cipher}).computeHash(key), stored[0].First, stored[len(stored)-1].Last
	isComplete = true
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, searched := range x.segments {
		if searched.end > from && searched.first <= through && len(heights) < limit && !searched.isDamaged.Load() {
			var err error
			if heights, err = searched.appendHeights(heights, hash, from, limit); err != nil {
				isComplete = false
				x.reportError(err)
				x.storeChanged.Broadcast()
			}
		}
	}
	heights = slices.DeleteFunc(x.table.appendHeights(heights, hash, from), func(height chain.Height) bool { return height > through })
	return heights[:min(len(heights), limit)], isComplete && x.isCovered(stored)
}

// GetStats returns the current sizes and counters. It does not block.
// DiskBytes includes the final size of a file that is being written.
func (x *Index) GetStats() Stats {
	return Stats{TableEntries: x.tableEntries.Load(), SegmentCount: x.segmentCount.Load(), DiskBytes: x.diskBytes.Load(), ErrorCount: x.errorCount.Load()}
}

// Close stops the background work. The table is rebuilt at the next Open.
func (x *Index) Close() error {
	x.cancel()
	x.workers.Wait()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.segments = nil
	return nil
}

package blockindex

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/throttle"
)

// errorBackoff is the delay before a failed step is retried.
const errorBackoff = time.Second

// runWorker calls runStep whenever hasWork is true, until ctx is done.
func (x *Index) runWorker(ctx context.Context, hasWork func() bool, runStep func(*throttle.Throttle) error) {
	for x.storeChanged.WaitUntil(ctx, hasWork) == nil && ctx.Err() == nil {
		if err := runStep(throttle.New(ctx)); err != nil && ctx.Err() == nil {
			x.reportError(err)
			select {
			case <-ctx.Done():
			case <-time.After(errorBackoff):
			}
		}
	}
}

// blockHasher hashes the keys of whole blocks and reuses its buffer.
type blockHasher struct {
	hasher
	config *Config
	hashes []uint64
}

// hashBlock fills b.hashes. It returns false and no error if the block is not stored.
func (b *blockHasher) hashBlock(height chain.Height) (bool, error) {
	b.hashes = b.hashes[:0]
	err := b.config.VisitKeys(height, func(key *Key) { b.hashes = append(b.hashes, b.computeHash(key)) })
	if !b.config.ListRanges().Contains(height) {
		return false, nil
	}
	return err == nil, err
}

func (x *Index) newBlockHasher() *blockHasher {
	return &blockHasher{hasher: hasher{cipher: x.cipher}, config: &x.config}
}

func (x *Index) isFull(checked *table) bool {
	return len(checked.entries) >= x.tableLimit || checked.end-checked.first >= maxTableBlocks
}

// hasNewBlock runs on the only goroutine that modifies x.table.
func (x *Index) hasNewBlock() bool {
	_, found := x.config.ListRanges().FindNext(x.table.end)
	return found
}

// newBlockIndexer returns the step that adds the next block to x.table.
func (x *Index) newBlockIndexer() func(*throttle.Throttle) error {
	blocks := x.newBlockHasher()
	return func(limiter *throttle.Throttle) error {
		isStored, err := blocks.hashBlock(x.table.end)
		if err != nil {
			return err
		}
		if !isStored {
			next, _ := x.config.ListRanges().FindNext(x.table.end)
			return x.flushTable(limiter, max(next.First, x.table.end))
		}
		x.mutex.Lock()
		x.table.addBlock(blocks.hashes)
		x.mutex.Unlock()
		x.tableEntries.Store(int64(len(x.table.entries)))
		x.coverageChanged.Broadcast()
		if x.isFull(x.table) {
			return x.flushTable(limiter, x.table.end)
		}
		return nil
	}
}

// flushTable replaces the content of x.table by a segment and restarts the table
// at next. If the write fails, the range becomes a gap, so memory stays bounded.
func (x *Index) flushTable(limiter *throttle.Throttle, next chain.Height) error {
	written, err := x.writeTable(limiter, x.table)
	x.mutex.Lock()
	if written != nil {
		x.insertSegment(written)
	}
	x.table.resetTable(next)
	x.mutex.Unlock()
	x.tableEntries.Store(0)
	x.NotifyChanged()
	return err
}

// writeTable returns nil and no error for a table without blocks.
func (x *Index) writeTable(limiter *throttle.Throttle, source *table) (*segment, error) {
	if source.first == source.end {
		return nil, nil
	}
	return x.createSegment(limiter, segmentHeader{heightRange: source.heightRange, entryCount: int64(len(source.entries))}, source.iterateSorted())
}

func (x *Index) createSegment(limiter *throttle.Throttle, header segmentHeader, entries iter.Seq2[uint64, error]) (*segment, error) {
	header.key, header.isBound = x.key, true
	x.diskBytes.Add(header.getFileSize())
	written, err := writeSegment(x.config.FS, x.config.Directory, x.checksumSeed, header, entries, limiter.YieldProcessor)
	if err != nil {
		x.diskBytes.Add(-header.getFileSize())
	}
	return written, err
}

// isPruned reports whether heights end below a stored block and the store neither has nor fetches one of them.
func (x *Index) isPruned(heights heightRange, stored chain.HeightRanges) bool {
	next, found := stored.FindNext(heights.first)
	return found && heights.end <= next.First &&
		(x.config.IsArchived == nil || !x.config.IsArchived(chain.HeightRange{First: heights.first, Last: heights.end - 1}))
}

// planMaintenance returns the most urgent maintenance step, or nil.
func (x *Index) planMaintenance() func(*throttle.Throttle) error {
	stored := x.config.ListRanges()
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, checked := range x.segments {
		if checked.isDamaged.Load() || x.isPruned(checked.heightRange, stored) {
			return func(*throttle.Throttle) error { return x.replaceSegments([]*segment{checked}, nil) }
		}
	}
	// Merges precede the gaps, or a long rebuild would leave every look-up to search thousands of files.
	for start := 0; start+mergeWidth <= len(x.segments); start++ {
		if header, found := x.planMerge(x.segments[start : start+mergeWidth]); found {
			inputs := slices.Clone(x.segments[start : start+mergeWidth])
			return func(limiter *throttle.Throttle) error {
				merged, err := x.createSegment(limiter, header, iterateMerged(inputs))
				if err != nil {
					return err
				}
				return x.replaceSegments(inputs, merged)
			}
		}
	}
	if gap, found := x.findGap(stored); found {
		return func(limiter *throttle.Throttle) error { return x.fillGap(limiter, gap) }
	}
	return nil
}

func (x *Index) needsMaintenance() bool { return x.planMaintenance() != nil }

func (x *Index) maintainSegments(limiter *throttle.Throttle) error {
	if runStep := x.planMaintenance(); runStep != nil {
		return runStep(limiter)
	}
	return nil
}

// planMerge returns the header of the merged segment, if inputs are adjacent,
// have one level and fit in one file.
func (x *Index) planMerge(inputs []*segment) (segmentHeader, bool) {
	merged := segmentHeader{heightRange: heightRange{inputs[0].first, inputs[0].first}, level: inputs[0].level + 1}
	for _, input := range inputs {
		if input.first != merged.end || input.level != inputs[0].level {
			return merged, false
		}
		merged.end = input.end
		merged.entryCount += input.entryCount
	}
	return merged, merged.end-merged.first <= offsetMask && merged.getFileSize() <= x.config.MaxSegmentBytes
}

// fillGap indexes the lowest blocks of gap, up to one table.
func (x *Index) fillGap(limiter *throttle.Throttle, gap heightRange) error {
	filled, blocks := newTable(gap.first, 0), x.newBlockHasher()
	for filled.end < gap.end && !x.isFull(filled) {
		if isStored, err := blocks.hashBlock(filled.end); !isStored {
			return err
		}
		filled.addBlock(blocks.hashes)
		if err := limiter.YieldProcessor(); err != nil {
			return err
		}
	}
	written, err := x.writeTable(limiter, filled)
	if err != nil {
		return err
	}
	return x.replaceSegments(nil, written)
}

// replaceSegments deletes removed and inserts added, which may be nil.
func (x *Index) replaceSegments(removed []*segment, added *segment) error {
	x.mutex.Lock()
	x.segments = slices.DeleteFunc(x.segments, func(s *segment) bool { return slices.Contains(removed, s) })
	x.segmentCount.Store(int64(len(x.segments)))
	if added != nil {
		x.insertSegment(added)
	}
	x.mutex.Unlock()
	x.coverageChanged.Broadcast()
	var failures []error
	for _, deleted := range removed {
		failures = append(failures, x.config.FS.Remove(deleted.path))
		x.diskBytes.Add(-deleted.getFileSize())
	}
	return errors.Join(failures...)
}

package ledger

import (
	"context"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// keysPerFilterWord gives a filter one byte per key. About 1 in 27 absent keys then passes it.
	keysPerFilterWord = 8
	// maxFilteredKeys limits a filter to 16 MiB.
	maxFilteredKeys = 1 << 24
)

// keyFilter is a Bloom filter of the keys of an index run. Every node must find that the recipient of a new account has
// none, which without a filter reads a random page of a large run from the disk. The keys are secret hashes, so
// no sender can choose addresses that pass.
type keyFilter []uint64

// locateKey returns words in the order of the keys, so a run fills its filter sequentially.
func (f keyFilter) locateKey(key uint32) (word *uint64, mask uint64) {
	mixed := uint64(key) * goldenRatio
	return &f[uint64(key)*uint64(len(f))>>addressKeyBits], 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63)
}

// runFilter is shared by all copies of a dataFile.
type runFilter struct {
	isRequested atomic.Bool
	keys        atomic.Pointer[keyFilter]
}

// mayHaveKey returns false only if the index run f lacks key.
func (f *dataFile) mayHaveKey(key uint32) bool {
	keys := f.filter.keys.Load()
	if keys == nil {
		return true
	}
	word, mask := keys.locateKey(key)
	return *word&mask == mask
}

// buildIndexFilters gives each large one of indexRuns its filter, unless that has been tried. A failure changes only the speed.
func (s *store) buildIndexFilters(ctx context.Context, indexRuns []*dataFile) {
	for _, f := range indexRuns {
		if f.isLargeIndex() && f.count <= maxFilteredKeys && !f.filter.isRequested.Swap(true) {
			_ = s.buildIndexFilter(ctx, f)
		}
	}
}

// buildIndexFilter reads f through a mapping of its own, which no flush closes, and whose pages can be evicted afterwards.
func (s *store) buildIndexFilter(ctx context.Context, f *dataFile) error {
	file, err := s.fileSystem.Open(s.getPath(f.getName()))
	if err != nil {
		return err
	}
	defer file.Close()
	defer storage.EvictFile(file)
	mapping, err := file.Map(f.size)
	if err != nil {
		return err
	}
	defer mapping.Close()
	for offset := 0; offset < f.size && ctx.Err() == nil; offset += cacheStepSize {
		mapping.Preload(offset, min(cacheStepSize, f.size-offset))
	}
	keys := make(keyFilter, f.count/keysPerFilterWord+1)
	run := statefile.NewRun(s.getRunFormat(f), f.getName(), mapping, f.count)
	return statefile.CatchFaults(func() error {
		var cursor statefile.Cursor
		err := cursor.SeekKey(&run, 0)
		for count := 0; err == nil && cursor.GetKey() != statefile.EndKey; err = cursor.SkipEntry() {
			word, mask := keys.locateKey(cursor.GetKey())
			*word |= mask
			if count++; count%entriesPerStep == 0 {
				if err := yieldProcessor(ctx); err != nil {
					return err
				}
			}
		}
		if err == nil {
			f.filter.keys.Store(&keys)
		}
		return err
	})
}

package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// entriesPerStep is the number of entries that a merge writes between two calls of the pacer.
const entriesPerStep = 8192

// runMerge adds entries to a stack of runs that is ordered from oldest to newest. The new run
// absorbs the runs below it until one is limits.mergeRatio times as large. Sizes then fall
// geometrically, so the depth of the stack and the rewrites of an entry are both logarithmic.
type runMerge struct {
	kept, absorbed []*dataFile
	// capacity is the number of new and absorbed entries.
	capacity int
}

func (s *store) planMerge(runs []*dataFile, newCount int) runMerge {
	keptCount, capacity := len(runs), newCount
	for keptCount > 0 && runs[keptCount-1].getMergeWeight() < s.limits.mergeRatio*capacity {
		keptCount--
		capacity += runs[keptCount].count
	}
	return runMerge{kept: runs[:keptCount], absorbed: runs[keptCount:], capacity: capacity}
}

// entryFilter sees the entries of a merge in key order, the newest first among equal keys.
type entryFilter func(key uint32, value []byte) (isKept bool, err error)

// writeRun merges sources with the absorbed runs, and returns the new stack.
func (s *store) writeRun(
	prefix string, merge runMerge, sources []statefile.Source, filter entryFilter, pacer *pacer,
) ([]*dataFile, error) {
	for _, absorbed := range slices.Backward(merge.absorbed) {
		cursor := new(statefile.Cursor)
		if err := cursor.SeekKey(&absorbed.run, 0); err != nil {
			return nil, err
		}
		sources = append(sources, cursor)
	}
	run := &dataFile{prefix: prefix, capacity: merge.capacity}
	err := s.writeDataFile(run, func(file storage.File) error {
		writer := statefile.NewRunWriter(file, s.getRunFormat(run))
		err := statefile.MergeSources(sources, func(key uint32, value []byte) error {
			if isKept, err := filter(key, value); !isKept {
				return err
			}
			run.count++
			if err := writer.AppendEntry(key, value); err != nil || run.count%entriesPerStep != 0 {
				return err
			}
			return pacer.waitForBudget(entriesPerStep * entryCost)
		})
		if err != nil {
			return err
		}
		return writer.FinishRun()
	})
	return append(slices.Clip(merge.kept), run), err
}

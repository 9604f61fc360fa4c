package accountproof_test

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

const changedEntrySize = 4 + accountproof.RecordSize

// loadRuns takes runs that are in memory.
func loadRuns(loaders []accountproof.RunLoader) (runs [][]byte) {
	for _, load := range loaders {
		entries, _ := load()
		runs = append(runs, entries)
	}
	return runs
}

// visitChangedRuns calls visit for each run of changed records, from the newest level to the oldest.
func visitChangedRuns(changes *accountproof.Changes, visit func(entries []byte)) {
	for depth := range accountproof.LevelCount {
		_, runs := changes.ListEntries(depth)
		for _, entries := range loadRuns(runs) {
			visit(entries)
		}
	}
}

// The work of a block is proportional to the entries of the runs that it builds.
func TestEveryBlockOfAnIntervalRebuildsABoundedNumberOfEntries(t *testing.T) {
	const interval, accountCount, transferCount = 1024, 1 << 20, 100
	random, changes := rand.New(rand.NewPCG(1, 2)), accountproof.NewChanges(&accountproof.Summary{})
	isBuilt, expectedBalances := map[*byte]bool{}, map[uint32]uint64{}
	for height := chain.Height(1); height <= interval; height++ {
		indexes := drawIndexes(random, accountCount, transferCount, true)
		changes = changes.AddBlock(&chain.Commit{Height: height}, interval, &accountproof.BlockChanges{
			ChangeCount: len(indexes),
			GetChange: func(position int) (index uint32, balance, counter uint64) {
				return indexes[position], uint64(height), 1
			},
		})
		for _, index := range indexes {
			expectedBalances[index] = uint64(height)
		}
		builtCount, maxCount := 0, 20*len(indexes)
		if height == interval {
			maxCount = 80 * len(indexes)
		}
		visitChangedRuns(changes, func(entries []byte) {
			if !isBuilt[&entries[0]] {
				isBuilt[&entries[0]], builtCount = true, builtCount+len(entries)/changedEntrySize
			}
		})
		if builtCount > maxCount {
			t.Fatalf("block %d with %d changes builds runs of %d entries, expected at most %d", height, len(indexes), builtCount, maxCount)
		}
	}
	visitChangedRuns(changes, func(entries []byte) {
		for ; len(entries) > 0; entries = entries[changedEntrySize:] {
			index, balance := bits.Reverse32(binary.BigEndian.Uint32(entries)), binary.BigEndian.Uint64(entries[4:])
			if expected, isNewest := expectedBalances[index]; isNewest && balance != expected {
				t.Fatalf("the newest entry of account %d has the balance %d, expected %d", index, balance, expected)
			}
			delete(expectedBalances, index)
		}
	})
	if len(expectedBalances) != 0 {
		t.Fatalf("%d changed accounts have no entry", len(expectedBalances))
	}
}

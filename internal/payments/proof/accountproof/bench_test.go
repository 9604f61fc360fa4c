package accountproof_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

// drawIndexes returns the accounts of transferCount transfers, with a Zipf distribution of exponent 1 or a uniform one.
func drawIndexes(random *rand.Rand, accountCount, transferCount int, isUniform bool) []uint32 {
	const scatterPrime = 2654435761
	isDrawn := map[uint32]bool{}
	for range 2 * transferCount {
		rank := int(math.Pow(float64(accountCount+1), random.Float64())) - 1
		if isUniform {
			rank = random.IntN(accountCount)
		}
		isDrawn[uint32(rank*scatterPrime%accountCount)] = true
	}
	return slices.Collect(maps.Keys(isDrawn))
}

// BenchmarkAddBlock adds one snapshot interval of blocks per operation.
func BenchmarkAddBlock(b *testing.B) {
	interval := chain.GetDefaultParameters().SnapshotInterval
	for _, load := range []struct {
		accountCount, blockSize int
		isUniform               bool
	}{{1e6, 300, false}, {1e6, 1500, false}, {1e6, 4000, false}, {1e7, 300, false}, {1e7, 1500, false}, {1e7, 4000, false}, {1e7, 4000, true}} {
		b.Run(fmt.Sprintf("accounts=%d/block=%d/uniform=%t", load.accountCount, load.blockSize, load.isUniform), func(b *testing.B) {
			random, blocks := rand.New(rand.NewPCG(1, 1)), make([]accountproof.BlockChanges, interval)
			for index := range blocks {
				indexes := drawIndexes(random, load.accountCount, load.blockSize, load.isUniform)
				blocks[index].ChangeCount = len(indexes)
				blocks[index].GetChange = func(position int) (index uint32, balance, counter uint64) { return indexes[position], 1, 1 }
			}
			var changes *accountproof.Changes
			var maxDuration time.Duration
			for b.Loop() {
				changes = accountproof.NewChanges(&accountproof.Summary{})
				for index := range blocks {
					start := time.Now()
					changes = changes.AddBlock(&chain.Commit{Height: chain.Height(index + 1)}, interval, &blocks[index])
					changes.ComputeStateRoot()
					maxDuration = max(maxDuration, time.Since(start))
				}
			}
			entrySize := 0
			for depth := range accountproof.LevelCount {
				_, changedSize := changes.GetEntrySizes(depth)
				entrySize += changedSize
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(blocks)*load.blockSize), "ns/transfer")
			b.ReportMetric(maxDuration.Seconds()*1000, "max-block-ms")
			b.ReportMetric(float64(entrySize)/1e6, "entries-MB")
		})
	}
}

package catchup

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestDownloadIsPacedOnlyWhileThePeersAdvance(t *testing.T) {
	const blockSize, blockTime, endHeight = 100_000, 500 * time.Millisecond, 1700
	blocks := blockstoretest.NewChain(t, 31, endHeight, blockSize)
	for name, testCase := range map[string]struct {
		missedCount       chain.Height
		isStalled         bool
		maxBytesPerSecond int
		timeout           time.Duration
	}{
		"160 MB":                  {1600, false, 8 << 20, maxPacingTime + 2*time.Second},
		"20 MB":                   {200, false, 4 << 20, 10 * time.Second},
		"160 MB, stalled network": {1600, true, 1 << 30, stallTimeout + 4*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			source := openNode(t, blockstoretest.Node{Chain: blocks}, testCase.missedCount)
			f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), source, 1)
			f.client.retryHeight = endHeight
			// A third of the peers claim ever higher blocks, or none.
			f.setHostileThird(func(asked request, answer *response) time.Duration {
				answer.last = chain.Height(asked.id%2) * chain.Height(f.now)
				return 0
			})
			bytesBySecond, countedBytes := map[time.Duration]int{}, 0
			testutil.RequireNoError(t, f.runUntil(testCase.timeout, func() bool {
				if !testCase.isStalled {
					testutil.RequireNoError(t, source.AppendUntil(testCase.missedCount+chain.Height(f.now/blockTime)))
				}
				bytesBySecond[f.now.Truncate(time.Second)] += f.receivedBytes - countedBytes
				countedBytes = f.receivedBytes
				return f.isFinished()
			}))
			t.Logf("received %d bytes in %v", f.receivedBytes, f.now)
			for second, size := range bytesBySecond {
				if size > testCase.maxBytesPerSecond {
					t.Errorf("received %d bytes in the second from %v, expected at most %d", size, second, testCase.maxBytesPerSecond)
				}
			}
			if f.requestCounts[queryChunk] != 0 || f.node.GetHeight()+currentDistance < source.GetHeight() {
				t.Fatalf("height is %d after requests %v, expected about %d and no snapshot", f.node.GetHeight(), f.requestCounts, source.GetHeight())
			}
		})
	}
}

package catchup

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserversRateFollowsTheChain(t *testing.T) {
	const blockCount, blockSize, blockTime, observer = 32, 500_000, 100 * time.Millisecond, 1000
	const chainRate, idleRate = blockSize * int(time.Second/blockTime), 2 << 20
	// With 128 validators, the limit of all peers together is below chainRate while the chain is idle.
	for _, validatorCount := range []int{4, 128} {
		source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, validatorCount, blockCount, blockSize)}, 1)
		server, recorder := newRecordedServer(source)
		var now time.Duration
		requireRate := func(expected int) {
			const duration = 3 * time.Second
			clear(recorder.sentBytes)
			for end := now + duration; now < end; now += 10 * time.Millisecond {
				server.HandleMessage(now, observer, request{query: queryBlocks, height: 1, argument: 1}.encodeMessage())
				server.Advance(now)
			}
			// The buckets start full.
			if size, least := recorder.sentBytes[observer], expected*int(duration/time.Second); size < least*9/10 || size > least*11/10+idleRate+2*blockSize {
				t.Errorf("%d validators: the observer got %d bytes in the %v before %v, expected about %d", validatorCount, size, duration, now, least)
			}
		}
		for height := chain.Height(1); height <= blockCount; height, now = height+1, now+blockTime {
			testutil.RequireNoError(t, source.AppendUntil(height))
			server.Advance(now)
		}
		requireRate(2 * chainRate)
		for end := now + 2*peakRateDuration; now < end; now += blockTime {
			server.Advance(now)
		}
		requireRate(idleRate)
	}
}

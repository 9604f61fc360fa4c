package mempool

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

// saturatedCluster is a cluster whose pools always have more transfers than they can forward.
type saturatedCluster struct {
	*cluster
	nextPaymentIDs [4]uint64
}

func newSaturatedCluster(t *testing.T) *saturatedCluster {
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.MaxPayloadBytes = 640 << 10
	return &saturatedCluster{cluster: newCluster(t, network, 4)}
}

// runRound returns the size of the round's payload, which times out if it exceeds capacityBytes.
func (c *saturatedCluster) runRound(capacityBytes int) int {
	for node, pool := range c.pools {
		count := min(3000, max(0, pool.GetStats().Capacity*3/4-pool.GetStats().QueuedCount))
		c.nextPaymentIDs[node] += uint64(countQueued(c.submitTransfers(node, 1, pooltest.NewSequence(node, c.nextPaymentIDs[node], count)...)))
	}
	payload := c.proposeHonestly()
	if len(payload.GetBytes()) > capacityBytes {
		c.noteLeaderTimeout()
	} else {
		c.appendBlock(payload)
	}
	return len(payload.GetBytes())
}

func TestPayloadsAtMostDouble(t *testing.T) {
	c, previousSize := newSaturatedCluster(t), initialWindowBytes/2
	maxBytes := int(c.network.Parameters.MaxPayloadBytes)
	for range 8 {
		size := c.runRound(maxBytes)
		if size > max(initialWindowBytes, 2*previousSize) {
			t.Fatalf("a payload of %d bytes follows one of %d bytes", size, previousSize)
		}
		previousSize = size
	}
	if previousSize < maxBytes*9/10 {
		t.Errorf("the last payload has %d bytes, expected about %d", previousSize, maxBytes)
	}
}

func TestThroughputFollowsTheNetworkCapacity(t *testing.T) {
	const capacityBytes, roundCount = 50 << 10, 60
	c := newSaturatedCluster(t)
	orderedBytes, timeoutCount := 0, 0
	for range roundCount {
		if size := c.runRound(capacityBytes); size <= capacityBytes {
			orderedBytes += size
		} else {
			timeoutCount++
		}
	}
	t.Logf("%d timeouts, %d%% of the capacity used", timeoutCount, 100*orderedBytes/(capacityBytes*roundCount))
	if timeoutCount == 0 || orderedBytes < capacityBytes*roundCount/2 {
		t.Error("expected some timeouts and at least half of the capacity used")
	}
	if forwardedBytes := c.forwardedCount * typicalEntryBytes; forwardedBytes > 2*capacityBytes {
		t.Errorf("the last leader was sent %d payload bytes, expected at most %d", forwardedBytes, 2*capacityBytes)
	}
}

func TestWindowRecoversQuicklyAfterAPartition(t *testing.T) {
	const maxBytes = 640 << 10
	window := newPayloadWindow(maxBytes)
	window.recordBlock(maxBytes, 0)
	for range 100 {
		window.recordTimeout()
	}
	if size := window.getSize(); size != maxBytes/minWindowDivisor {
		t.Fatalf("the window is %d after 100 timeouts, expected %d", size, maxBytes/minWindowDivisor)
	}
	for range 10 {
		window.recordBlock(window.getSize(), 0)
	}
	if size := window.getSize(); size != maxBytes {
		t.Errorf("the window is %d after 10 blocks, expected %d", size, maxBytes)
	}
}

func TestWindowFollowsTheTimePerByte(t *testing.T) {
	const millisecond, timePerKiB = time.Millisecond, 500 * time.Microsecond
	for name, test := range map[string]struct {
		// A block takes lightTime, and under the load loadedTime, plus timePerKiB. Every fifth block's time is moved by skew.
		lightTime, loadedTime, skew, expectedInterval time.Duration
	}{
		"short rounds":                 {50 * millisecond, 50 * millisecond, 0, targetBlockInterval},
		"several sites":                {100 * millisecond, 100 * millisecond, 0, maxAmortizingInterval},
		"long round trips":             {300 * millisecond, 300 * millisecond, 0, 900 * millisecond},
		"rounds slow down in the load": {50 * millisecond, 600 * millisecond, 0, 1020 * millisecond},
		"false block times":            {300 * millisecond, 300 * millisecond, 290 * millisecond, 900 * millisecond},
	} {
		window, size := newPayloadWindow(64<<20), 1<<10
		var interval time.Duration
		for height := range 200 {
			fixedTime, nextSize := test.lightTime, 1<<10
			if height >= 50 {
				fixedTime, nextSize = test.loadedTime, window.getSize()
			}
			interval = fixedTime + time.Duration(size>>10)*timePerKiB
			window.recordBlock(nextSize, interval+[5]time.Duration{-test.skew, test.skew}[height%5])
			size = nextSize
		}
		if (interval - test.expectedInterval).Abs() > test.expectedInterval/20 {
			t.Errorf("%s: a full block takes %s, expected %s", name, interval, test.expectedInterval)
		}
	}
}

func TestWindowOfADistantNetworkHasHeadroomSoonAfterTheStart(t *testing.T) {
	const payloadSize = 120 << 10
	window := newPayloadWindow(64 << 20)
	for range 8 {
		window.recordBlock(payloadSize, 500*time.Millisecond)
	}
	if size := window.getSize(); size < payloadSize*7/4 {
		t.Errorf("the window is %d bytes after 8 blocks of %d, expected at least 1.75 times that", size, payloadSize)
	}
}

func TestClockOffsetsDoNotShortenTheBlocksOfSeveralSites(t *testing.T) {
	const interval, largeSize = 110 * time.Millisecond, 400 << 10
	window, offsets := newPayloadWindow(64<<20), []time.Duration{0, 80 * time.Millisecond, 0}
	for height := range 2 * baseSampleCount {
		window.recordBlock(1<<10, interval+offsets[(height+1)%len(offsets)]-offsets[height%len(offsets)])
	}
	for range 2 * rateSampleCount {
		window.recordBlock(largeSize, maxAmortizingInterval)
	}
	if size := window.getSize(); size < largeSize*99/100 {
		t.Errorf("the window is %d bytes after blocks of %d that each took %s, expected no less", size, largeSize, maxAmortizingInterval)
	}
}

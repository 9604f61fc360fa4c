package catchup

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	rateSampleInterval = time.Second
	// peakRateDuration lets a peer that fell behind in a burst catch up after it.
	peakRateDuration = 30 * time.Second
)

// chainRateMeter measures the growth of the chain. It divides by block time, which this node's own catch-up does not compress.
type chainRateMeter struct {
	// The last sample, at sampledAt, had blockTime and appendedBytes.
	sampledAt     time.Duration
	blockTime     chain.Timestamp
	appendedBytes int64
	// peakBytesPerSecond is the highest rate since peakAt.
	peakBytesPerSecond int64
	peakAt             time.Duration
}

// addSample takes the time of the last block and the bytes up to it. It reports whether it has set peakBytesPerSecond.
func (m *chainRateMeter) addSample(now time.Duration, blockTime chain.Timestamp, appendedBytes int64) bool {
	if now < m.sampledAt+rateSampleInterval {
		return false
	}
	rate := int64(float64(appendedBytes-m.appendedBytes) / max(blockTime.Sub(m.blockTime), rateSampleInterval).Seconds())
	m.sampledAt, m.blockTime, m.appendedBytes = now, blockTime, appendedBytes
	if rate < m.peakBytesPerSecond && now < m.peakAt+peakRateDuration {
		return false
	}
	m.peakBytesPerSecond, m.peakAt = rate, now
	return true
}

package transport

import (
	"sync"
	"time"
)

const (
	// lossSmoothing is the inverse of the weight of one datagram in the loss rate.
	lossSmoothing = 64
	// lossLifetime is the time after the last loss at which the rate returns to 0. Peers may have stopped sending datagrams.
	lossLifetime = 30 * time.Second
)

// LossMeter estimates the loss rate of the datagrams of all peers from the gaps in their sequences.
// A gap counts once, whatever its length, since the sender chooses the sequences. It is safe for concurrent use.
type LossMeter struct {
	mutex     sync.Mutex
	rate      float64
	expiresAt time.Duration
}

// RecordDatagram records a received datagram. followsGap is set if its sender's previous one has not arrived.
func (m *LossMeter) RecordDatagram(now time.Duration, followsGap bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.rate -= m.rate / lossSmoothing; now >= m.expiresAt {
		m.rate = 0
	}
	if followsGap {
		m.rate, m.expiresAt = m.rate+1.0/lossSmoothing, now+lossLifetime
	}
}

// GetRate returns the fraction of the recent datagrams that followed a gap.
func (m *LossMeter) GetRate(now time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now >= m.expiresAt {
		return 0
	}
	return m.rate
}

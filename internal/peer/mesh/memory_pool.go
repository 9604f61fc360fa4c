package mesh

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxUnpooledSize is the size up to which a message is bounded by its peer's inbox queue alone.
	maxUnpooledSize    = 16 << 10
	liveMemoryCapacity = 16 << 20
	bulkMemoryCapacity = 32 << 20
	// staleMessageAge is the age from which an incomplete message can be evicted by one of any size.
	staleMessageAge = 3 * time.Second
	// An incomplete message is overdue from the age messageGraceTime on.
	messageGraceTime = 200 * time.Millisecond
	// overdueTolerance is the overdue time up to which no message of a peer is discarded.
	overdueTolerance = 200 * time.Millisecond
	overdueHalfLife  = 30 * time.Second
)

var errEvicted = errors.New("peer's incomplete message was the largest or stalled when receive memory was full")

// memoryPool bounds the memory of one lane's large messages, from their header
// to their delivery. When it is full, a new message evicts an incomplete one:
//
//  1. One that is stale loses its connection.
//  2. Otherwise one is discarded whose peer has recently been overdue for far longer than the new one's.
//     An honest peer on a slow link can be, so the connection stays, unless the message is as large as in rule 3 and becomes stale.
//  3. Otherwise one that is over twice as large is discarded, unless the new one's peer has been far more overdue.
//     It loses its connection if it becomes stale.
//
// An observer evicts only a stale message of a validator, and a validator any observer's. So peers
// that announce large messages and stall cannot keep out ordinary ones.
type memoryPool struct {
	capacity int

	mutex      sync.Mutex
	usedBytes  int
	incomplete map[*connection]*reservation
	// overdueTimes sums the time beyond messageGraceTime that the past messages of each peer took.
	overdueTimes map[*peer]decayingTime
	// closeTimers has the connections whose large message was discarded, until its last byte arrives.
	closeTimers map[*connection]*time.Timer
	// releaseSignal, if not nil, is closed at the next release.
	releaseSignal chan struct{}
}

type reservation struct {
	size  int
	start time.Time
	// buffer is nil after an eviction. The reader holds no other reference while it waits for bytes.
	buffer atomic.Pointer[[]byte]
}

// appendBytes adds part to the message, unless that was evicted.
func (r *reservation) appendBytes(part []byte) {
	if buffer := r.buffer.Load(); buffer != nil {
		if *buffer == nil {
			*buffer = make([]byte, 0, r.size)
		}
		*buffer = append(*buffer, part...)
	}
}

// decayingTime is a duration that halves in each overdueHalfLife after updated.
type decayingTime struct {
	value   time.Duration
	updated time.Time
}

func newMemoryPool(capacity int) *memoryPool {
	return &memoryPool{
		capacity: capacity, incomplete: map[*connection]*reservation{}, overdueTimes: map[*peer]decayingTime{},
		closeTimers: map[*connection]*time.Timer{},
	}
}

// computeOverdueTime includes the incomplete message of link. The caller holds p.mutex.
func (p *memoryPool) computeOverdueTime(link *connection, now time.Time) time.Duration {
	past := p.overdueTimes[link.peer]
	overdueTime := time.Duration(float64(past.value) * math.Exp2(-float64(now.Sub(past.updated))/float64(overdueHalfLife)))
	if held := p.incomplete[link]; held != nil {
		overdueTime += max(0, now.Sub(held.start)-messageGraceTime)
	}
	return overdueTime
}

// selectVictim returns the connection whose message one of size bytes from link evicts, or nil. The caller holds p.mutex.
func (p *memoryPool) selectVictim(link *connection, size int, now time.Time) (victim *connection, mustCloseIfStale bool) {
	var largestStale, slowest, largest *connection
	ownOverdueTime := p.computeOverdueTime(link, now)
	minOverdueTime, maxOverdueTime := 2*ownOverdueTime+overdueTolerance, time.Duration(-1)
	for candidate, held := range p.incomplete {
		isStale := now.Sub(held.start) > staleMessageAge
		if link.isFromObserver && !candidate.isFromObserver && !isStale {
			continue
		}
		if isStale && (largestStale == nil || held.size > p.incomplete[largestStale].size) {
			largestStale = candidate
		}
		overdueTime := p.computeOverdueTime(candidate, now)
		if held.size > 2*size && ownOverdueTime <= 2*overdueTime+overdueTolerance && (largest == nil || held.size > p.incomplete[largest].size) {
			largest = candidate
		}
		if (overdueTime > minOverdueTime || (candidate.isFromObserver && !link.isFromObserver)) && overdueTime > maxOverdueTime {
			slowest, maxOverdueTime = candidate, overdueTime
		}
	}
	switch {
	case largestStale != nil:
		return largestStale, true
	case slowest != nil:
		return slowest, p.incomplete[slowest].size > 2*size
	}
	return largest, true
}

// removeReservation requires that link has one. The caller holds p.mutex.
func (p *memoryPool) removeReservation(link *connection, now time.Time) *reservation {
	held := p.incomplete[link]
	p.overdueTimes[link.peer] = decayingTime{p.computeOverdueTime(link, now), now}
	delete(p.incomplete, link)
	return held
}

// getReservation returns that of link. After an eviction it returns one without a buffer.
func (p *memoryPool) getReservation(link *connection) *reservation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held := p.incomplete[link]; held != nil {
		return held
	}
	return new(reservation)
}

// reserveBytes waits until size bytes are reserved for the next message of link.
func (p *memoryPool) reserveBytes(link *connection, size int) error {
	for {
		releaseSignal := p.tryReserve(link, size)
		if releaseSignal == nil {
			return nil
		}
		err := link.pauseReading(func() error {
			select {
			case <-releaseSignal:
			case <-time.After(overdueTolerance / 2):
			case <-link.ctx.Done():
			}
			return context.Cause(link.ctx)
		})
		if err != nil {
			return err
		}
	}
}

// tryReserve returns nil on success, and otherwise a channel that is closed at the next release.
func (p *memoryPool) tryReserve(link *connection, size int) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for p.usedBytes+size > p.capacity {
		victim, mustCloseIfStale := p.selectVictim(link, size, now)
		if victim == nil {
			if p.releaseSignal == nil {
				p.releaseSignal = make(chan struct{})
			}
			return p.releaseSignal
		}
		evicted := p.removeReservation(victim, now)
		if remainingTime := staleMessageAge - now.Sub(evicted.start); mustCloseIfStale && remainingTime <= 0 {
			victim.cancel(errEvicted)
		} else if mustCloseIfStale {
			p.closeTimers[victim] = time.AfterFunc(remainingTime, func() { victim.cancel(errEvicted) })
		}
		evicted.buffer.Store(nil)
		p.usedBytes -= evicted.size
	}
	p.usedBytes += size
	p.incomplete[link] = &reservation{size: size, start: now}
	p.incomplete[link].buffer.Store(new([]byte))
	return nil
}

// takeReservation ends the incomplete message of link and returns its size,
// which the caller must release. It returns 0 after an eviction.
func (p *memoryPool) takeReservation(link *connection) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if timer := p.closeTimers[link]; timer != nil {
		timer.Stop()
		delete(p.closeTimers, link)
	}
	if p.incomplete[link] == nil {
		return 0
	}
	return p.removeReservation(link, time.Now()).size
}

// releaseBytes does nothing on a nil pool.
func (p *memoryPool) releaseBytes(size int) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedBytes -= size
	if p.releaseSignal != nil {
		close(p.releaseSignal)
		p.releaseSignal = nil
	}
}

func (p *memoryPool) getUsedBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}

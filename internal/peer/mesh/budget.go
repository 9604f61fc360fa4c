package mesh

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The traffic of a network is spread over its validators, so a validator's
// rates are a total divided by their count, with a floor.
const (
	totalByteRate    = 48 << 20
	minByteRate      = 128 << 10
	totalMessageRate = 30_000
	minMessageRate   = 100
	byteBurst        = transport.MaxMessageSize
	messageBurst     = 1024

	// A validator that has used up its own bytes draws on a reserve before it is
	// paused. The reserve speeds up a node that fetches a whole era from few peers.
	reserveByteRate  = 4 << 20
	reserveByteBurst = 32 << 20

	// All observers share these rates, and one observer gets at least an equal share per slot and at most half.
	observerByteRate       = 2 << 20
	observerMessageRate    = 2000
	guaranteedByteBurst    = 64 << 10
	guaranteedMessageBurst = 64

	// maxExpectedBytes limits the allowance for responses that catch-up requests accumulate.
	maxExpectedBytes = 8 * transport.MaxMessageSize
)

type rateLimits struct{ bytes, messages *rate.Limiter }

func newRateLimits(byteRate, messageRate int) rateLimits {
	return rateLimits{rate.NewLimiter(rate.Limit(byteRate), byteBurst), rate.NewLimiter(rate.Limit(messageRate), messageBurst)}
}

type sharedBudgets struct {
	reserve           *rate.Limiter
	observers         rateLimits
	observerSlotCount int
}

func newSharedBudgets(observerSlotCount int) *sharedBudgets {
	return &sharedBudgets{
		reserve:   rate.NewLimiter(reserveByteRate, reserveByteBurst),
		observers: newRateLimits(observerByteRate, observerMessageRate), observerSlotCount: observerSlotCount,
	}
}

// rateShare is one observer's access to a limiter of all observers.
type rateShare struct{ guaranteed, shared *rate.Limiter }

func newRateShare(shared *rate.Limiter, slotCount, burst int) *rateShare {
	return &rateShare{rate.NewLimiter(shared.Limit()/rate.Limit(slotCount), burst), shared}
}

// takeTokens takes count tokens of the shared limiter, and waits only for those beyond the guaranteed rate.
// That limiter serves in the order of arrival, so it is fair only if all take equal parts.
func (s *rateShare) takeTokens(link *connection, count int) error {
	for partSize := s.guaranteed.Burst() / 4; count > 0; count -= partSize {
		now, part := time.Now(), min(count, partSize)
		if s.guaranteed.AllowN(now, part) {
			s.shared.ReserveN(now, part)
			continue
		}
		// Whichever limiter has the tokens first pays.
		delay := s.shared.ReserveN(now, part).DelayFrom(now)
		if s.guaranteed.TokensAt(now.Add(delay)) >= float64(part) {
			delay = s.guaranteed.ReserveN(now, part).DelayFrom(now)
		}
		if err := link.pauseFor(delay); err != nil {
			return err
		}
	}
	return nil
}

// peerBudget limits the rates at which one peer's frames are read.
type peerBudget struct {
	own rateLimits
	// byteShare and messageShare are nil for a validator.
	byteShare, messageShare *rateShare
	// reserve is nil for an observer.
	reserve *rate.Limiter
	// expectedBytes is the allowance for responses to this node's catch-up
	// requests. They bypass the rates, so they never pause the live lane.
	expectedBytes atomic.Int64
	pausedNanos   atomic.Int64
	// pausedUntil is the Mesh.getTime that Mesh.PauseReading has set.
	pausedUntil atomic.Int64
}

func newPeerBudget(validatorCount int, isValidator bool, shared *sharedBudgets) *peerBudget {
	if !isValidator {
		return &peerBudget{
			own:          newRateLimits(observerByteRate/2, observerMessageRate/2),
			byteShare:    newRateShare(shared.observers.bytes, shared.observerSlotCount, guaranteedByteBurst),
			messageShare: newRateShare(shared.observers.messages, shared.observerSlotCount, guaranteedMessageBurst),
		}
	}
	own := newRateLimits(max(totalByteRate/validatorCount, minByteRate), max(totalMessageRate/validatorCount, minMessageRate))
	return &peerBudget{own: own, reserve: shared.reserve}
}

func (b *peerBudget) expectResponse() {
	if b.expectedBytes.Load() < maxExpectedBytes {
		b.expectedBytes.Add(transport.MaxMessageSize)
	}
}

// takeExpected charges a bulk message to the allowance for responses, if that covers it.
func (b *peerBudget) takeExpected(size int) bool {
	// A small message costs more than its bytes.
	cost := int64(max(size, 64<<10))
	if b.expectedBytes.Load() < cost {
		return false
	}
	b.expectedBytes.Add(-cost)
	return true
}

// chargeFrame waits until the rates allow one frame that announces size bytes.
func (b *peerBudget) chargeFrame(link *connection, now time.Time, size int) error {
	if !b.own.messages.AllowN(now, 1) {
		if err := link.pauseReading(func() error { return b.own.messages.Wait(link.ctx) }); err != nil {
			return err
		}
		now = time.Now()
	}
	if !b.own.bytes.AllowN(now, size) && (b.reserve == nil || !b.reserve.AllowN(now, size)) {
		if err := link.pauseReading(func() error { return b.own.bytes.WaitN(link.ctx, size) }); err != nil {
			return err
		}
	}
	if b.byteShare == nil {
		return nil
	}
	if err := b.messageShare.takeTokens(link, 1); err != nil {
		return err
	}
	return b.byteShare.takeTokens(link, size)
}

// getUsage returns the used fraction of the fuller of the peer's own two bursts.
func (b *peerBudget) getUsage() float64 {
	return min(1, 1-min(b.own.bytes.Tokens()/byteBurst, b.own.messages.Tokens()/messageBurst))
}

const (
	// maxUnpooledSize is the size up to which a message is bounded by its peer's inbox queue alone.
	maxUnpooledSize    = 16 << 10
	liveMemoryCapacity = 16 << 20
	bulkMemoryCapacity = 32 << 20
	// staleMessageAge is the age from which an incomplete message can be evicted by one of any size.
	staleMessageAge = 3 * time.Second
)

var errEvicted = errors.New("peer's incomplete message was the largest or stalled when receive memory was full")

// memoryPool bounds the memory of one lane's large messages, from their header
// to their delivery. When it is full, a connection whose incomplete message is
// stale, or over twice as large as the new one, is closed. So peers that
// announce large messages and stall cannot keep out ordinary ones.
type memoryPool struct {
	capacity int

	mutex      sync.Mutex
	usedBytes  int
	incomplete map[*connection]reservation
	// releaseSignal, if not nil, is closed at the next release.
	releaseSignal chan struct{}
}

type reservation struct {
	size  int
	start time.Time
}

func newMemoryPool(capacity int) *memoryPool {
	return &memoryPool{capacity: capacity, incomplete: map[*connection]reservation{}}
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
			case <-time.After(staleMessageAge / 2):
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
		var victim *connection
		for candidate, held := range p.incomplete {
			if (held.size > 2*size || now.Sub(held.start) > staleMessageAge) && held.size > p.incomplete[victim].size {
				victim = candidate
			}
		}
		if victim == nil {
			if p.releaseSignal == nil {
				p.releaseSignal = make(chan struct{})
			}
			return p.releaseSignal
		}
		victim.cancel(errEvicted)
		p.usedBytes -= p.incomplete[victim].size
		delete(p.incomplete, victim)
	}
	p.usedBytes += size
	p.incomplete[link] = reservation{size: size, start: now}
	return nil
}

// takeReservation ends the incomplete message of link and returns its size,
// which the caller must release. It returns 0 after an eviction.
func (p *memoryPool) takeReservation(link *connection) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := p.incomplete[link].size
	delete(p.incomplete, link)
	return size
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

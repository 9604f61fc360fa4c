package mesh

import (
	"runtime"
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
	// totalByteRate applies to each of up to maxRateFactor processors, which also order that many more transfers.
	maxRateFactor = 4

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

// sharedLimiter is a rate.Limiter for several readers. That type credits an interval twice
// if a call passes an earlier time than the previous one, so this one never lets the time fall.
type sharedLimiter struct {
	mutex    sync.Mutex
	limiter  *rate.Limiter
	lastTime time.Time
}

func newSharedLimiter(limit rate.Limit, burst int) *sharedLimiter {
	return &sharedLimiter{limiter: rate.NewLimiter(limit, burst)}
}

// advanceTime returns the latest time of any call. The caller holds l.mutex.
func (l *sharedLimiter) advanceTime(now time.Time) time.Time {
	if now.After(l.lastTime) {
		l.lastTime = now
	}
	return l.lastTime
}

// tryTake takes count tokens if they are available.
func (l *sharedLimiter) tryTake(now time.Time, count int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limiter.AllowN(l.advanceTime(now), count)
}

// reserveTokens takes count tokens, and returns the time from now until they are available.
func (l *sharedLimiter) reserveTokens(now time.Time, count int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limiter.ReserveN(l.advanceTime(now), count).DelayFrom(now)
}

type sharedBudgets struct {
	reserve, observerBytes, observerMessages *sharedLimiter
	observerSlotCount                        int
}

func newSharedBudgets(observerSlotCount int) *sharedBudgets {
	return &sharedBudgets{
		reserve: newSharedLimiter(reserveByteRate, reserveByteBurst), observerBytes: newSharedLimiter(observerByteRate, byteBurst),
		observerMessages: newSharedLimiter(observerMessageRate, messageBurst), observerSlotCount: observerSlotCount,
	}
}

// rateShare is one observer's access to a limiter of all observers.
type rateShare struct {
	guaranteed *rate.Limiter
	shared     *sharedLimiter
}

func newRateShare(shared *sharedLimiter, slotCount, burst int) *rateShare {
	return &rateShare{rate.NewLimiter(shared.limiter.Limit()/rate.Limit(slotCount), burst), shared}
}

// takeTokens takes count tokens of the shared limiter, and waits only for those beyond the guaranteed rate.
// That limiter serves in the order of arrival, so it is fair only if all take equal parts.
func (s *rateShare) takeTokens(link *connection, count int) error {
	for partSize := s.guaranteed.Burst() / 4; count > 0; count -= partSize {
		now, part := time.Now(), min(count, partSize)
		if s.guaranteed.AllowN(now, part) {
			s.shared.reserveTokens(now, part)
			continue
		}
		// Whichever limiter has the tokens first pays.
		delay := s.shared.reserveTokens(now, part)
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
	reserve *sharedLimiter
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
			byteShare:    newRateShare(shared.observerBytes, shared.observerSlotCount, guaranteedByteBurst),
			messageShare: newRateShare(shared.observerMessages, shared.observerSlotCount, guaranteedMessageBurst),
		}
	}
	return &peerBudget{own: newRateLimits(computeValidatorRates(validatorCount)), reserve: shared.reserve}
}

func computeValidatorRates(validatorCount int) (byteRate, messageRate int) {
	return max(totalByteRate*min(runtime.GOMAXPROCS(0), maxRateFactor)/validatorCount, minByteRate), max(totalMessageRate/validatorCount, minMessageRate)
}

// setValidatorCount adapts the budget of a validator to a grown set.
func (b *peerBudget) setValidatorCount(validatorCount int) {
	byteRate, messageRate := computeValidatorRates(validatorCount)
	b.own.bytes.SetLimit(rate.Limit(byteRate))
	b.own.messages.SetLimit(rate.Limit(messageRate))
}

func (b *peerBudget) expectResponse(size int) {
	if b.expectedBytes.Load() < maxExpectedBytes {
		b.expectedBytes.Add(int64(size))
	}
}

// takeExpected charges a bulk message to the allowance for responses, if that covers it.
func (b *peerBudget) takeExpected(size int) bool {
	// A small message costs more than its bytes.
	cost := int64(max(size, 16<<10))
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
	if !b.own.bytes.AllowN(now, size) && (b.reserve == nil || !b.reserve.tryTake(now, size)) {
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

package mesh

import (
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

package admission

import "time"

const (
	// totalServedBytesPerSecond is divided among the peers. Answers share the uplink
	// with units, so a third of it must be small beside the slowest supported link.
	totalServedBytesPerSecond = 4 << 20
	// minServedBytesPerSecond is the share of one peer in a large network.
	minServedBytesPerSecond = 16 << 10
	// A peer can save its share for minServedBurst, or longer up to minBurstBytes.
	minServedBurst = 2 * time.Second
	minBurstBytes  = 128 << 10
	// RequestCost is charged for the work of any request, beside the bytes of the answer.
	RequestCost = 4 << 10
	// sharedBytesPerSecond is the rate of answers to all peers together above which a node is busy. It is half
	// of the slowest supported link. sharedBurst of it can be saved, and as much again can be owed.
	sharedBytesPerSecond = 1 << 20
	sharedBurst          = time.Second
)

// Budgets limits the bytes that a node serves to each peer on request. Other
// peers can make the node busy, but never exhaust a peer's budget.
type Budgets struct {
	bytesPerSecond int64
	burst          time.Duration
	// repaidAt is the time at which each peer's charges are paid off.
	repaidAt []time.Duration
	// endorsementsRepaidAt is the same for endorsements, which have a budget of their own: one large
	// answer overdraws repaidAt for many seconds, and a bare quorum needs every endorser.
	endorsementsRepaidAt []time.Duration
	// sharedRepaidAt is the time at which the answers to all peers are paid off.
	sharedRepaidAt time.Duration
}

// NewBudgets returns full budgets.
func NewBudgets(peerCount int) *Budgets {
	bytesPerSecond := max(minServedBytesPerSecond, totalServedBytesPerSecond/int64(peerCount))
	return &Budgets{
		bytesPerSecond:       bytesPerSecond,
		burst:                max(minServedBurst, minBurstBytes*time.Second/time.Duration(bytesPerSecond)),
		repaidAt:             make([]time.Duration, peerCount),
		endorsementsRepaidAt: make([]time.Duration, peerCount),
	}
}

// IsExhausted reports whether peer must wait before it is served again.
func (b *Budgets) IsExhausted(now time.Duration, peer int) bool {
	return b.repaidAt[peer] > now+b.burst
}

// Charge adds one request with an answer of size bytes. The last answer may overdraw the budget.
func (b *Budgets) Charge(now time.Duration, peer, size int) {
	b.repaidAt[peer] = b.addRequest(now, b.repaidAt[peer], size)
	b.sharedRepaidAt = min(max(b.sharedRepaidAt, now)+time.Duration(size)*time.Second/sharedBytesPerSecond, now+2*sharedBurst)
}

// addRequest returns repaidAt after one more request with an answer of size bytes.
func (b *Budgets) addRequest(now, repaidAt time.Duration, size int) time.Duration {
	return max(repaidAt, now) + time.Duration(int64(size+RequestCost)*int64(time.Second)/b.bytesPerSecond)
}

// IsBusy reports whether the recent answers to all peers together exceed sharedBytesPerSecond.
func (b *Budgets) IsBusy(now time.Duration) bool { return b.sharedRepaidAt > now+sharedBurst }

// ChargeEndorsement reports whether the endorsement budget of peer covers one more, and charges it only then.
func (b *Budgets) ChargeEndorsement(now time.Duration, peer int) bool {
	if b.endorsementsRepaidAt[peer] > now+b.burst {
		return false
	}
	b.endorsementsRepaidAt[peer] = b.addRequest(now, b.endorsementsRepaidAt[peer], 0)
	return true
}

// GetUsage returns the used fraction of the budget of peer.
func (b *Budgets) GetUsage(now time.Duration, peer int) float64 {
	return max(0, b.repaidAt[peer]-now).Seconds() / b.burst.Seconds()
}

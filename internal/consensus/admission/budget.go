package admission

import "time"

const (
	// totalServedBytesPerSecond is divided among the peers.
	totalServedBytesPerSecond = 16 << 20
	// minServedBytesPerSecond is the share of one peer in a large network.
	minServedBytesPerSecond = 48 << 10
	// servedBurst is the time for which a peer can save its share.
	servedBurst = 8 * time.Second
	// RequestCost is charged for the work of any request, beside the bytes of the answer.
	RequestCost = 4 << 10
)

// Budgets limits the bytes that a node serves to each peer on request. One
// peer's budget never affects another's.
type Budgets struct {
	bytesPerSecond int64
	// repaidAt is the time at which each peer's charges are paid off.
	repaidAt []time.Duration
}

// NewBudgets returns full budgets.
func NewBudgets(peerCount int) *Budgets {
	return &Budgets{
		bytesPerSecond: max(minServedBytesPerSecond, totalServedBytesPerSecond/int64(peerCount)),
		repaidAt:       make([]time.Duration, peerCount),
	}
}

// IsExhausted reports whether peer must wait before it is served again.
func (b *Budgets) IsExhausted(now time.Duration, peer int) bool {
	return b.repaidAt[peer] > now+servedBurst
}

// Charge adds one request with an answer of size bytes. The last answer may overdraw the budget.
func (b *Budgets) Charge(now time.Duration, peer, size int) {
	b.repaidAt[peer] = max(b.repaidAt[peer], now) + time.Duration(int64(size+RequestCost)*int64(time.Second)/b.bytesPerSecond)
}

// GetUsage returns the used fraction of the budget of peer.
func (b *Budgets) GetUsage(now time.Duration, peer int) float64 {
	return max(0, b.repaidAt[peer]-now).Seconds() / servedBurst.Seconds()
}

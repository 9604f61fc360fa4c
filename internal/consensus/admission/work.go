package admission

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
)

// Work is measured in tokens. One token is the CPU time of one signature check in a batch.
const (
	// totalTokensPerSecond is divided among the validators, for each of their three buckets.
	totalTokensPerSecond = 4500
	minTokensPerSecond   = 15
	// smallCapacity is the work that a peer can cause at once, whatever the other peers do.
	smallCapacity = 128
	// The capacity for large messages is minLargeCapacity, and maxCostPerValidator for each validator.
	minLargeCapacity = 1024
	// reserveTokensPerSecond is the rate of a third of the validators, so those cannot keep the reserve empty.
	reserveTokensPerSecond = totalTokensPerSecond / 3
	maxPause               = 4 * time.Second
	// maxPageCost exceeds the cost of the units and proofs of the largest batch that a node builds.
	maxPageCost = 10 << 10
	// maxCostPerValidator covers evidence against each validator, and a first unit with two certificates.
	maxCostPerValidator = 4
)

type peerBuckets struct {
	// small pays for a message if it can, and large otherwise.
	small, large tokenbucket.Bucket
	// awaited pays for the responses and bundles that the node waits for, and may go negative.
	awaited tokenbucket.Bucket
}

// WorkBudget limits the CPU time that each validator can make a node waste. Work is charged before
// it is done, and refunded as far as it was of use, so the rates do not limit honest throughput.
//
// Large messages that the node does not wait for also draw on a shared reserve. That spreads the
// saved tokens of colluding peers over time. They can exhaust the reserve only briefly, because
// their own rates are lower; the node then fetches what it has dropped from other peers.
type WorkBudget struct {
	peers   []peerBuckets
	reserve tokenbucket.Bucket
	maxCost int
}

// Charge records the tokens that one message took.
type Charge struct {
	bucket            *tokenbucket.Bucket
	cost, reserveCost int
}

// NewWorkBudget returns full budgets.
func NewWorkBudget(validators *chain.ValidatorSet) *WorkBudget {
	maxCost := int64(maxPageCost + maxCostPerValidator*validators.Len())
	largeCapacity := int64(minLargeCapacity + maxCostPerValidator*validators.Len())
	budget := &WorkBudget{reserve: tokenbucket.New(reserveTokensPerSecond, largeCapacity), maxCost: int(maxCost)}
	for _, share := range tokenbucket.DivideRate(totalTokensPerSecond, validators.Weights) {
		rate := max(share, minTokensPerSecond)
		budget.peers = append(budget.peers, peerBuckets{
			small:   tokenbucket.New(rate, smallCapacity),
			large:   tokenbucket.New(rate, largeCapacity),
			awaited: tokenbucket.New(rate, largeCapacity/2),
		})
	}
	return budget
}

// GetMaxCost returns a cost that no message of an honest peer exceeds.
func (b *WorkBudget) GetMaxCost() int { return b.maxCost }

// CountTokens returns the highest cost for which TryCharge succeeds.
func (b *WorkBudget) CountTokens(now time.Duration, peer chain.ValidatorIndex, exemptCost int) int {
	buckets := &b.peers[peer]
	largeCount := min(buckets.large.CountTokens(now), b.reserve.CountTokens(now)+int64(exemptCost))
	return int(max(0, buckets.small.CountTokens(now), largeCount))
}

// TryCharge charges cost to peer if its budget covers it. Up to exemptCost does not draw on the reserve.
func (b *WorkBudget) TryCharge(now time.Duration, peer chain.ValidatorIndex, cost, exemptCost int) (Charge, bool) {
	buckets := &b.peers[peer]
	if buckets.small.TryTakeTokens(now, int64(cost)) {
		return Charge{bucket: &buckets.small, cost: cost}, true
	}
	if cost > b.CountTokens(now, peer, exemptCost) {
		return Charge{}, false
	}
	charge := Charge{bucket: &buckets.large, cost: cost, reserveCost: max(0, cost-exemptCost)}
	buckets.large.TakeTokens(now, int64(cost))
	b.reserve.TakeTokens(now, int64(charge.reserveCost))
	return charge, true
}

// ChargeDropped charges peer, as far as it has tokens, for the work on a message that its budget did not cover.
func (b *WorkBudget) ChargeDropped(now time.Duration, peer chain.ValidatorIndex, cost int) {
	large := &b.peers[peer].large
	large.TakeTokens(now, min(int64(cost), large.CountTokens(now)))
}

// ChargeAwaited charges cost to peer for a message that the node waits for. AllowsAwaited must hold.
func (b *WorkBudget) ChargeAwaited(now time.Duration, peer chain.ValidatorIndex, cost int) Charge {
	bucket := &b.peers[peer].awaited
	bucket.TakeTokens(now, int64(cost))
	return Charge{bucket: bucket, cost: cost}
}

// AllowsAwaited reports whether the earlier awaited messages of peer are paid for.
func (b *WorkBudget) AllowsAwaited(now time.Duration, peer chain.ValidatorIndex) bool {
	return b.peers[peer].awaited.GetRefillTime(0) <= now
}

// RefundCharge returns the tokens of charge, except for wastedCost. A zero Charge has none.
func (b *WorkBudget) RefundCharge(now time.Duration, charge Charge, wastedCost int) {
	if refund := charge.cost - wastedCost; refund > 0 {
		charge.bucket.ReturnTokens(now, int64(refund))
		b.reserve.ReturnTokens(now, int64(min(refund, charge.reserveCost)))
	}
}

// ComputePause returns how long not to read from peer after a message of it was dropped. Receiving costs more than most
// work on a message. The result is 0 unless peer has wasted nearly all its own tokens.
func (b *WorkBudget) ComputePause(now time.Duration, peer chain.ValidatorIndex) time.Duration {
	large := &b.peers[peer].large
	if large.CountTokens(now) >= smallCapacity {
		return 0
	}
	return min(large.ComputeRefillDuration(2*smallCapacity), maxPause)
}

// GrantTokens gives peer tokens for large messages.
func (b *WorkBudget) GrantTokens(now time.Duration, peer chain.ValidatorIndex, tokenCount int) {
	b.peers[peer].large.ReturnTokens(now, int64(tokenCount))
}

// GetUsage returns the used fraction of the budget of peer.
func (b *WorkBudget) GetUsage(now time.Duration, peer chain.ValidatorIndex) float64 {
	return b.peers[peer].large.GetUsage(now)
}

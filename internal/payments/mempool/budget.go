package mempool

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// processorShare is the part of each processor's wall time that a Budget grants.
	// Wall time, not CPU time, so that it shrinks when other processes share the core.
	processorShare = 1.0 / 3
	// burstWindow is the period whose grant can be spent at once, and the time
	// constant with which a connection's usage decays.
	burstWindow = 500 * time.Millisecond
	// maxItemCost caps the charge per item, so that a paused process builds up no deficit.
	maxItemCost = 2 * time.Millisecond
	// usageBuckets bounds the memory for connections. Connections in one bucket share a quota.
	usageBuckets = 1024
	// clientShareFactor is shareFactor for all connections of one address. It is larger,
	// so that one connection behind a proxy reaches its own limit first.
	clientShareFactor = 2 * shareFactor
)

// Budget limits the time that clients' work takes from consensus. It is a token
// bucket of seconds in which a connection may have used at most shareFactor
// times the remaining tokens, so a flood on one connection leaves tokens for the others.
// It is safe for concurrent use.
type Budget struct {
	getTime func() time.Time
	rate    float64
	// slots limits the goroutines that compete with the loop for a processor.
	slots chan struct{}

	mutex                sync.Mutex
	tokens               float64
	refilled             time.Time
	usages, clientUsages [usageBuckets]usage
}

type usage struct {
	seconds float64
	updated time.Time
}

// NewBudget returns a full budget for the processors of this process. getTime is normally time.Now.
func NewBudget(getTime func() time.Time) *Budget {
	processorCount := runtime.GOMAXPROCS(0)
	rate := processorShare * float64(processorCount)
	return &Budget{
		getTime: getTime, rate: rate, slots: make(chan struct{}, max(1, processorCount/2)),
		tokens: rate * burstWindow.Seconds(), refilled: getTime(),
	}
}

// Run waits for a processor slot, runs work, which handles itemCount items, and
// charges its duration. It returns false without running work if the budget or
// the connection's share of it is used up.
func (b *Budget) Run(connectionID uint64, itemCount int, work func()) bool {
	if !b.chargeConnection(connectionID, 0) {
		return false
	}
	b.slots <- struct{}{}
	defer func() { <-b.slots }()
	if !b.chargeConnection(connectionID, 0) {
		return false
	}
	start := b.getTime()
	work()
	b.chargeConnection(connectionID, min(b.getTime().Sub(start), time.Duration(itemCount)*maxItemCost, burstWindow/2))
	return true
}

// chargeConnection spends cost and reports whether the connection may spend more.
func (b *Budget) chargeConnection(connectionID uint64, cost time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.getTime()
	b.tokens = min(b.tokens+b.rate*now.Sub(b.refilled).Seconds(), b.rate*burstWindow.Seconds()) - cost.Seconds()
	b.refilled = now
	connectionSeconds := b.usages[connectionID%usageBuckets].addCost(now, cost)
	clientSeconds := b.clientUsages[api.GetClientHash(connectionID)%usageBuckets].addCost(now, cost)
	return connectionSeconds < shareFactor*b.tokens && clientSeconds < clientShareFactor*b.tokens
}

// addCost returns the decayed usage in seconds, with cost.
func (u *usage) addCost(now time.Time, cost time.Duration) float64 {
	u.seconds = u.seconds*math.Exp(-float64(now.Sub(u.updated))/float64(burstWindow)) + cost.Seconds()
	u.updated = now
	return u.seconds
}

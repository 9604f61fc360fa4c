package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
)

const (
	// Each budget of a peer has totalRelayRate messages a second divided by the validator count, and at least minRelayRate.
	totalRelayRate, minRelayRate, relayBurst = 2400, 8, 32
	// A sender of at most reservedRelayRate messages a second may overdraw a shared budget, up to maxRelayDeficit for all senders.
	reservedRelayRate, maxRelayDeficit = 3, 32
	// The last relayShareBurst messages of that deficit also charge the sender's equal share of the budget's rate.
	relayShareBurst = 16
)

// relayRole selects one of a peer's budgets.
type relayRole int

const (
	// roleForwardedSource and roleForwardedTarget limit what this node forwards.
	roleForwardedSource relayRole = iota
	roleForwardedTarget
	// roleDeliveringRelay limits the signature checks, and roleRequester the responses.
	roleDeliveringRelay
	roleRequester
)

type relayBudgetKey struct {
	peer chain.ValidatorIndex
	role relayRole
	// With isReserve or isShare, the key selects the reserve or the share of sender in that budget.
	isReserve, isShare bool
	sender             chain.ValidatorIndex
}

// relayLimiter holds the budgets of the peers for relayed messages.
type relayLimiter struct {
	validatorCount int
	budgets        map[relayBudgetKey]*tokenbucket.Bucket
}

func newRelayLimiter(validatorCount int) relayLimiter {
	return relayLimiter{validatorCount, map[relayBudgetKey]*tokenbucket.Bucket{}}
}

func (l *relayLimiter) getBudget(key relayBudgetKey) *tokenbucket.Bucket {
	if l.budgets[key] == nil {
		rate, burst := int64(max(minRelayRate, totalRelayRate/l.validatorCount)), int64(relayBurst)
		switch {
		case key.isReserve:
			rate, burst = reservedRelayRate, reservedRelayRate
		case key.isShare:
			burst = relayShareBurst * int64(l.validatorCount)
		// These budgets cover all that an overdrawn one lets pass, or the responses to it.
		case key.role == roleDeliveringRelay || key.role == roleForwardedSource:
			burst += maxRelayDeficit
		}
		l.budgets[key] = new(tokenbucket.New(rate, burst))
	}
	return l.budgets[key]
}

func (l *relayLimiter) tryCharge(now time.Duration, peer chain.ValidatorIndex, role relayRole) bool {
	return l.getBudget(relayBudgetKey{peer: peer, role: role}).TryTakeTokens(now, 1)
}

// tryChargeShared charges a budget of peer that other senders can exhaust. A reserve
// is charged from half of relayBurst down, so a flood has used its own when the budget is exhausted.
func (l *relayLimiter) tryChargeShared(now time.Duration, peer chain.ValidatorIndex, role relayRole, sender chain.ValidatorIndex) bool {
	budget := l.getBudget(relayBudgetKey{peer: peer, role: role})
	tokenCount := budget.CountTokens(now)
	hasReserve := tokenCount <= relayBurst/2 &&
		l.getBudget(relayBudgetKey{peer: peer, role: role, isReserve: true, sender: sender}).TryTakeTokens(now, 1)
	isAccepted := tokenCount > 0 ||
		(hasReserve && l.tryChargeShare(now, relayBudgetKey{peer: peer, role: role, isShare: true, sender: sender}, -tokenCount))
	if isAccepted {
		budget.TakeTokens(now, 1)
	}
	return isAccepted
}

// tryChargeShare reports whether a sender may raise deficit. Its limit falls as it uses its share, at a token per validator
// for each message. All shares together refill no faster than the budget, so colluding senders cannot hold the deficit at the limit.
func (l *relayLimiter) tryChargeShare(now time.Duration, key relayBudgetKey, deficit int64) bool {
	excess, cost := deficit-(maxRelayDeficit-relayShareBurst), int64(l.validatorCount)
	if excess < 0 {
		return true
	}
	share := l.getBudget(key)
	return share.CountTokens(now)/cost > excess && share.TryTakeTokens(now, cost)
}

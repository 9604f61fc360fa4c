package mempool

import "github.com/bulrush-network/bulrush/internal/rpc/api"

const (
	// MaxOverdraftCount limits one sender's overdrafts, in a pool and in a block. An overdraft is ordered so that
	// its sender gets a final outcome. But an incoming payment can let one apply, and leave the others without their fee.
	MaxOverdraftCount = 16
	// maxPoolOverdraftCount limits the overdrafts of all senders in a pool.
	maxPoolOverdraftCount = 256
)

// reservation is the part of one sender's spendable balance that a set of its transfers needs.
type reservation struct {
	// total is the amounts and fees of the covered transfers, and the fees of the overdrafts.
	total          uint64
	overdraftCount int
}

// covers reports whether spendable has cost beside the reservation.
func (r *reservation) covers(cost, spendable uint64) bool { return r.total+cost <= spendable }

// checkOverdraft returns the reason why the set cannot take a further overdraft, or "".
func (r *reservation) checkOverdraft(fee, spendable uint64) api.Reason {
	switch {
	case fee == 0 || !r.covers(fee, spendable):
		return api.ReasonInsufficientFunds
	case r.overdraftCount >= MaxOverdraftCount:
		return api.ReasonUncoveredLimit
	default:
		return ""
	}
}

func (r *reservation) addTransfer(amount, fee uint64, isOverdraft bool) {
	if isOverdraft {
		amount, r.overdraftCount = 0, r.overdraftCount+1
	}
	r.total += amount + fee
}

func (r *reservation) removeTransfer(amount, fee uint64, isOverdraft bool) {
	if isOverdraft {
		amount, r.overdraftCount = 0, r.overdraftCount-1
	}
	r.total -= amount + fee
}

// checkFunds returns how the pool can hold a further transfer of a sender, or the reason why it cannot.
func (p *Pool) checkFunds(reserved *reservation, amount, spendable uint64) (isOverdraft bool, _ api.Reason) {
	if reserved.covers(amount+p.fee.Load(), spendable) {
		return false, ""
	}
	reason := reserved.checkOverdraft(p.fee.Load(), spendable)
	if reason == "" && p.overdraftCount >= maxPoolOverdraftCount {
		reason = api.ReasonUncoveredLimit
	}
	return true, reason
}

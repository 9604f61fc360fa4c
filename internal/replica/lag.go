package replica

import (
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica/catchup"
)

// currencyCheckLifetime is the time for which a poll counts in CheckCurrency.
const currencyCheckLifetime = time.Second

// lagState holds what a validator knows of its own lag behind the network.
type lagState struct {
	// publishedLag is the result of GetLag.
	publishedLag atomic.Int64
	// needsCurrencyCheck is set from CheckCurrency until a poll has raised currentUntil.
	needsCurrencyCheck bool
	currentUntil       time.Duration
}

// GetLag returns the lag that the validator states to the nodes that follow it. It is safe for concurrent use.
func (r *Replica) GetLag() time.Duration { return time.Duration(r.publishedLag.Load()) }

func (r *Replica) publishLag(state State) {
	var lag time.Duration
	switch {
	case state == StateNoQuorum:
		lag = catchup.LagNoQuorum
	case state == StateCatchingUp || state == StateHalted:
		lag = catchup.LagCatchingUp
	case r.isBehind():
		lag = r.catchUp.GetLag()
	}
	r.publishedLag.Store(int64(lag))
}

// CheckCurrency reports whether a recent poll has shown that the validator keeps up with the
// network. If none has, it starts to poll. A Listener may call it.
func (r *Replica) CheckCurrency() bool {
	r.needsCurrencyCheck = r.now >= r.currentUntil
	return !r.needsCurrencyCheck
}

func (r *Replica) advanceCurrencyCheck() {
	if r.needsCurrencyCheck && r.catchUp.IsCaughtUp() && !r.catchUp.HasLaggingPeers() {
		r.needsCurrencyCheck, r.currentUntil = false, r.now+currencyCheckLifetime
	}
}

package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
)

// oldPayloadRequests makes every node read blocks at random heights from its disk.
type oldPayloadRequests struct {
	passive
	*Attacker
	nextAt, interval time.Duration
}

func newOldPayloadRequests(attacker *Attacker) attack {
	return &oldPayloadRequests{Attacker: attacker, interval: floodInterval}
}

// newPacedFlood sends those requests just below the rate at which package floodguard disconnects a third of the validators.
func newPacedFlood(attacker *Attacker) attack {
	count := attacker.config.Network.Validators.Len()
	rate := 0.9 * (float64(floodguard.GetShareRate(count)) + 3*float64(floodguard.ReserveRate)/float64(count))
	return &oldPayloadRequests{Attacker: attacker, interval: max(floodInterval, time.Duration(float64(time.Second)/rate))}
}

func (o *oldPayloadRequests) advanceAttack() {
	if own := o.getDAG().GetLatest(o.config.Index); own != nil && o.isDue(&o.nextAt, o.interval) {
		height := chain.Height(o.random.Uint64N(uint64(own.Vote.Height) + 1))
		o.sendToTargets(o.encodeMessage(&wire.PayloadRequest{Height: height}))
	}
}

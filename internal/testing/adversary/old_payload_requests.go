package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// oldPayloadRequests makes every node read blocks at random heights from its disk.
type oldPayloadRequests struct {
	passive
	*Attacker
	nextAt time.Duration
}

func newOldPayloadRequests(attacker *Attacker) attack { return &oldPayloadRequests{Attacker: attacker} }

func (o *oldPayloadRequests) advanceAttack() {
	if own := o.getDAG().GetLatest(o.config.Index); own != nil && o.isDue(&o.nextAt, floodInterval) {
		height := chain.Height(o.random.Uint64N(uint64(own.Vote.Height) + 1))
		o.sendToTargets(o.encodeMessage(&wire.PayloadRequest{Height: height}))
	}
}

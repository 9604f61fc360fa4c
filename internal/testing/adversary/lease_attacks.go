package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const leaseFloodInterval = 100 * time.Millisecond

// leaseFlood requests a lease in every era, to end eras early. It names its current token, so it keeps
// signing. Each request announces another rules version, so that none is a duplicate of the one before.
type leaseFlood struct {
	passive
	*Attacker
	nextRequestAt time.Duration
	requestCount  chain.RulesVersion
}

func newLeaseFlood(attacker *Attacker) attack { return &leaseFlood{Attacker: attacker} }

func (f *leaseFlood) advanceAttack() {
	lease := f.getDAG().Start.Leases[f.config.Index]
	if lease.IsWildcard() || !f.isDue(&f.nextRequestAt, leaseFloodInterval) {
		return
	}
	f.requestCount++
	request := &chain.LeaseRequest{
		Validator: f.config.Index, ReplacedEra: lease.FirstEra, Home: lease.Home, Token: lease.Token,
		MaxRules: chain.LatestRulesVersion + f.requestCount,
	}
	f.sendToTargets(f.encodeMessage(&wire.LeaseRequest{Request: request.Sign(f.config.Network.ChainID, f.config.Signer), MustForward: true}))
}

// leaseCensor neither orders nor forwards the lease requests of other validators.
type leaseCensor struct {
	passive
	*Attacker
}

func newLeaseCensor(attacker *Attacker) attack { return leaseCensor{Attacker: attacker} }

func (c leaseCensor) interceptReceive(_ transport.PeerID, message []byte) bool {
	if message[0] != wire.KindLeaseRequest {
		return false
	}
	c.config.Stats.countAction("lease_censor")
	return true
}

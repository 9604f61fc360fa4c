package freshness

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// renewalCollectorCount makes it unlikely that all of them are hostile or absent: 2 in a million with a third of the validators.
const renewalCollectorCount = 12

// renewalCollectors are the validators whose Collectors all validators use for renewals. A slow chain makes every
// validator renew at once, and a collection by each would keep the chain slow (journal/decisions/start-up.md).
type renewalCollectors struct {
	validators []int
	// index selects the current one.
	index int
}

func newRenewalCollectors(config *Config) renewalCollectors {
	network := config.Network
	order := rand.New(rand.NewPCG(binary.BigEndian.Uint64(network.ChainID[:]), uint64(network.Epoch))).Perm(network.Validators.Len())
	count := min(len(order), renewalCollectorCount)
	// A validator among them begins with itself.
	return renewalCollectors{validators: order[:count], index: slices.Index(order, int(config.Self)) % count}
}

// selectCollector returns the current collector, or the next one if that has failed or is not connected.
func (c *renewalCollectors) selectCollector(config *Config, hasFailed bool) (peer transport.PeerID, found bool) {
	if hasFailed {
		c.index++
	}
	for range c.validators {
		if peer = transport.PeerID(c.validators[c.index%len(c.validators)]); peer == config.Self || config.isConnected(peer) {
			return peer, true
		}
		c.index++
	}
	return 0, false
}

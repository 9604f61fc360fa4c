package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// minDatagramValidators is the size of a network from which packets, not delays, limit a round (journal/decisions/datagrams.md).
const minDatagramValidators = 64

// selectRoundLane returns the lane for a shard, a forward or the first copy of a unit. The loss of one of them
// costs nothing while the quorum has a margin. A timeout shows that this may not hold.
func (r *Replica) selectRoundLane() transport.Lane {
	if r.validators.Len() < minDatagramValidators || r.now < r.aggregation.directUntil || r.core.GetStatus().Attempt > 0 || !r.hasQuorumMargin() {
		return transport.LaneLive
	}
	return transport.LaneDatagram
}

// sendRoundMessage sends one of the messages that selectRoundLane describes.
func (r *Replica) sendRoundMessage(encoded []byte, peers ...chain.ValidatorIndex) {
	lane := r.selectRoundLane()
	for _, peer := range peers {
		r.config.Transport.Send(transport.PeerID(peer), lane, encoded)
	}
}

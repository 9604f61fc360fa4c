package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// checkFlood counts a message of peer, and disconnects a flooder. It is safe for concurrent use.
func (r *Replica) checkFlood(now time.Duration, peer transport.PeerID) (isFlood bool) {
	err := r.floodGuard.RecordMessage(now, peer)
	if err != nil {
		r.config.Transport.Penalize(peer, err)
	}
	return err != nil
}

// handleCountedShard is handleShard. If the shard completes a proposal, the guard allows the packets of all its shards.
func (r *Replica) handleCountedShard(peer chain.ValidatorIndex, encoded []byte) {
	previousKey := r.lastProposalKey
	if r.handleShard(peer, encoded); r.lastProposalKey == previousKey {
		return
	}
	if shard, err := broadcast.DecodeShard(r.config.Network, encoded); err == nil {
		r.floodGuard.RecordBroadcast(r.now, shard.TotalShards)
	}
}

// requestTransport is the Transport of the catch-up client, all of whose messages are requests.
type requestTransport struct {
	transport.Transport
	replica *Replica
}

// Send implements transport.Transport.
func (t requestTransport) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	t.replica.floodGuard.RecordRequest(t.replica.now, peer)
	t.Transport.Send(peer, lane, message)
}

package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// checkFlood counts a message of peer, and disconnects a flooder. It is safe for concurrent use.
func (r *Replica) checkFlood(now time.Duration, peer transport.PeerID) (isFlood bool) {
	err := r.floodGuard.RecordMessage(now, peer)
	if err != nil {
		r.config.Transport.Penalize(peer, err)
	}
	return err != nil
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

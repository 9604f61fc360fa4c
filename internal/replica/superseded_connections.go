package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A process that registers directly replaces the connection of the key's earlier process, with the units in its buffers.
// One that registers through a relay does not. So the peer then takes no unit or evidence from its
// connection to that key, until a request for the registered start id arrives on it.
type supersededConnectionState struct {
	// directStartIDs has the highest start id that each peer has requested on its current connection.
	directStartIDs map[chain.ValidatorIndex]startID
	// supersededConnections has the peers whose connection is older than a start that was registered through a relay.
	supersededConnections map[chain.ValidatorIndex]bool
	// relayedResponders have registered this start through a relay, and have not responded to a direct request since.
	relayedResponders map[chain.ValidatorIndex]bool
	directRequestAt   time.Duration
}

func newSupersededConnectionState() supersededConnectionState {
	return supersededConnectionState{
		directStartIDs: map[chain.ValidatorIndex]startID{}, supersededConnections: map[chain.ValidatorIndex]bool{},
		relayedResponders: map[chain.ValidatorIndex]bool{},
	}
}

// resetSupersededConnection follows a new connection, on which the sender withholds its units until its start is confirmed.
func (r *Replica) resetSupersededConnection(peer chain.ValidatorIndex) {
	delete(r.directStartIDs, peer)
	delete(r.supersededConnections, peer)
}

func (r *Replica) recordDirectStartID(peer chain.ValidatorIndex, requested startID) {
	if requested.comparePosition(r.directStartIDs[peer]) > 0 {
		r.directStartIDs[peer] = requested
	}
}

// isFromSupersededProcess reports whether a message of kind from peer must be dropped.
func (r *Replica) isFromSupersededProcess(peer transport.PeerID, kind wire.Kind) bool {
	validator := chain.ValidatorIndex(peer)
	return r.isValidatorLink(peer) && r.supersededConnections[validator] && canCarryOwnUnits(kind) &&
		r.directStartIDs[validator].comparePosition(r.peerStarts[validator]) < 0
}

// repeatDirectRequests proves to relayedResponders that their connection leads to this process.
func (r *Replica) repeatDirectRequests() {
	if len(r.relayedResponders) == 0 || !r.hasReached(r.directRequestAt) {
		return
	}
	r.directRequestAt = r.now + maxConfirmationInterval
	r.deadline = min(r.deadline, r.directRequestAt)
	for _, peer := range slices.Sorted(maps.Keys(r.relayedResponders)) {
		if r.isConnected(peer) && r.registration != nil {
			r.requestRegistration(peer)
		} else {
			delete(r.relayedResponders, peer)
		}
	}
}

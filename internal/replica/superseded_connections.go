package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A process that connects directly replaces the connection of the key's earlier process, with the units in its
// buffers. One that takes a relay does not, and even a dead process's kernel can still deliver those units.

// closeConnection reports whether there was a connection to peer, which may have been stalled.
func (r *Replica) closeConnection(peer chain.ValidatorIndex) bool {
	return r.config.CloseConnection != nil && r.config.CloseConnection(transport.PeerID(peer))
}

// supersedeConnection follows the relayed registration of a later start of peer.
func (r *Replica) supersedeConnection(peer chain.ValidatorIndex) {
	r.supersededConnections[peer] = r.closeConnection(peer)
}

// isFromSupersededProcess reports whether a message of kind, which was queued before supersedeConnection, must be dropped.
func (r *Replica) isFromSupersededProcess(peer transport.PeerID, kind wire.Kind) bool {
	return r.isValidatorLink(peer) && r.supersededConnections[chain.ValidatorIndex(peer)] && canCarryOwnUnits(kind)
}

// buildRelayedInventory states no stall until no connection to the requester's key is left. It closes a stalled
// one, whose queued messages are handled before the next request.
func (r *Replica) buildRelayedInventory(requester chain.ValidatorIndex, nonce uint64) *inventory {
	hasConnection := r.isConnected(requester) || r.closeConnection(requester)
	built := r.buildInventory(requester, nonce)
	built.isStalled = built.isStalled && !hasConnection
	return built
}

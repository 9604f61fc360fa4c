package node

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// offlineConnections are the connections of a replica that is opened without a network.
type offlineConnections struct{}

func (offlineConnections) SetIdentity(transport.Identity)           {}
func (offlineConnections) SetNetwork(*chain.Network)                {}
func (offlineConnections) SetLeaseHolders([]transport.Identity)     {}
func (offlineConnections) IsStandbyAt(transport.PeerID) bool        { return false }
func (offlineConnections) ReachesOnlyStandby(transport.PeerID) bool { return false }
func (offlineConnections) FindStandbyValidator(transport.PeerID) (transport.PeerID, bool) {
	return 0, false
}
func (offlineConnections) ReplacePeer(transport.PeerID) {}
func (offlineConnections) MeasureRoundTrip(transport.PeerID) (time.Duration, bool) {
	return 0, false
}
func (offlineConnections) GetInitialWindowBytes(transport.PeerID) int      { return 0 }
func (offlineConnections) GetDatagramLossRate() float64                    { return 0 }
func (offlineConnections) GetConnectionGeneration(transport.PeerID) uint64 { return 0 }
func (offlineConnections) GetConnectionKey(transport.PeerID) []byte        { return nil }

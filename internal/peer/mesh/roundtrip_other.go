//go:build !linux

package mesh

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// MeasureRoundTrip returns the duration of the last probe of peer.
func (m *Mesh) MeasureRoundTrip(peer transport.PeerID) (roundTrip time.Duration, isKnown bool) {
	roundTrip = time.Duration(m.peers[peer].roundTrip.Load())
	return roundTrip, roundTrip > 0
}

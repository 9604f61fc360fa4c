//go:build !linux

package mesh

import (
	"cmp"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// MeasureRoundTrip returns the duration of the last probe of peer, or else of the last TCP connect.
func (m *Mesh) MeasureRoundTrip(peer transport.PeerID) (roundTrip time.Duration, isKnown bool) {
	sample := cmp.Or(m.findPeer(peer).probeSample.Load(), m.findPeer(peer).connectSample.Load())
	if sample == nil {
		return 0, false
	}
	return sample.end - sample.start, true
}

// GetInitialWindowBytes implements transport.Connections. It assumes ten segments at an MTU of 1,500.
func (*Mesh) GetInitialWindowBytes(transport.PeerID) int { return 10 * 1448 }

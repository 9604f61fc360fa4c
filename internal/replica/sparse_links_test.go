package replica

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// stallingHost records the last shortage that was stated to each peer.
type stallingHost struct {
	*testHost
	stalledPeers    []transport.PeerID
	statedShortages [4]bool
}

func (h *stallingHost) IsConnected(peer transport.PeerID) bool {
	return !slices.Contains(h.stalledPeers, peer)
}

func (h *stallingHost) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	h.statedShortages[peer], _ = decodeLinkShortage(encoded[1:])
}

func TestEndOfAShortageIsStatedAfterAStall(t *testing.T) {
	f := newStartupFixture(t, true)
	host := &stallingHost{testHost: f.config.Connections.(*testHost)}
	f.config.Transport = host
	for index, step := range []struct {
		stalledPeers []transport.PeerID
		expected     bool
	}{{[]transport.PeerID{2, 3}, false}, {[]transport.PeerID{2, 3}, true}, {[]transport.PeerID{1}, true}, {nil, false}} {
		host.stalledPeers = step.stalledPeers
		f.now += linkShortageDelay
		f.updateSparseLinks()
		if host.statedShortages[1] != step.expected {
			t.Fatalf("step %d: the shortage stated to validator 1 is %t, expected %t", index, !step.expected, step.expected)
		}
	}
}

func FuzzDecodeLinkShortage(f *testing.F) {
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, body []byte) {
		hasShortage, err := decodeLinkShortage(body)
		if isValid := len(body) == 1 && body[0] <= 1; isValid != (err == nil) || (isValid && hasShortage != (body[0] == 1)) {
			t.Fatalf("body %x decodes to %t, %v", body, hasShortage, err)
		}
	})
}

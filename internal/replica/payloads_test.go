package replica

import (
	"runtime"
	"testing"
	"weak"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A leader can pad its bundle to the largest message without a penalty.
func TestPayloadOfferDoesNotRetainItsMessage(t *testing.T) {
	f := newRelayFixture(t)
	message := make([]byte, transport.MaxMessageSize)
	reference := weak.Make(&message[0])
	f.offerPayload(payloadOffer{leader: f.leader, round: 1000, encoded: message[len(message)-1:]})
	runtime.GC()
	if reference.Value() != nil || len(f.offers) != 1 {
		t.Errorf("%d offers retain a message of %d bytes", len(f.offers), transport.MaxMessageSize)
	}
}

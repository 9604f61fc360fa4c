package replica

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// A leader can pad its bundle to the largest message without a penalty.
func TestPayloadOfferDoesNotRetainItsMessage(t *testing.T) {
	f := newRelayFixture(t)
	message := make([]byte, transport.MaxMessageSize)
	reference := weak.Make(&message[0])
	f.offerPayload(payloadOffer{leader: f.leader, round: 1000, encoded: message[len(message)-1:]}, len(message))
	runtime.GC()
	if reference.Value() != nil || len(f.payloads.offers) != 1 {
		t.Errorf("%d offers retain a message of %d bytes", len(f.payloads.offers), transport.MaxMessageSize)
	}
}

// A repeated request adds a copy of the payload to a link that may already be full.
func TestSyncDoesNotRepeatAPayloadRequest(t *testing.T) {
	relay := newRelayFixture(t)
	f, host := startupFixture{relay.Replica, t}, relay.config.Connections.(*testHost)
	relay.deliverBareProposal(testkit.NewPayload("missing").GetBytes())
	for delete(host.sent, wire.KindPayloadRequest); host.sent[wire.KindPayloadRequest] == nil; {
		if f.advanceTime(time.Millisecond); f.now > time.Minute {
			t.Fatal("the payload was not requested")
		}
	}
	delete(host.sent, wire.KindPayloadRequest)
	syncCount := f.counters.LogSyncs
	f.finalHeights.RaiseHeight(1, 1)
	f.advanceTime(0)
	f.advanceTime(0)
	if isRepeated := host.sent[wire.KindPayloadRequest] != nil; isRepeated || f.counters.LogSyncs == syncCount {
		t.Errorf("isRepeated is %t after %d syncs, expected false after one", isRepeated, f.counters.LogSyncs-syncCount)
	}
}

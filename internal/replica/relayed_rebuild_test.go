package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// partiallyConnectedHost has no connection to validator 3.
type partiallyConnectedHost struct{ *testHost }

func (partiallyConnectedHost) IsConnected(peer transport.PeerID) bool { return peer != 3 }

func TestRebuildRelaysItsRequestsToAnUnconnectedValidator(t *testing.T) {
	f := newStartupFixture(t, false)
	host := f.config.Connections.(*testHost)
	f.config.Transport, f.config.IsRebuilding = partiallyConnectedHost{host}, true
	f.deliverResponses(nil, 1, 2)
	rebuilder := NewRebuilder(f.Replica, RebuilderConfig{})
	var relayedKinds []byte
	recordRelayedKind := func() {
		if encoded := host.sent[KindRelayedMessage]; encoded != nil {
			message, err := decodeRelayedMessage(f.validators, encoded)
			if testutil.RequireNoError(t, err); message.target == 3 {
				relayedKinds = append(relayedKinds, message.inner[0])
			}
		}
	}
	for range 10 {
		f.advanceTime(time.Second)
		recordRelayedKind()
		rebuilder.SendRequests()
		recordRelayedKind()
	}
	if !slices.Contains(relayedKinds, wire.KindStartupQuery) || !slices.Contains(relayedKinds, kindInventoryRequest) {
		t.Errorf("the kinds relayed to validator 3 are %v, expected a start-up query and an inventory request", relayedKinds)
	}
}

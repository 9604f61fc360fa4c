package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestOnlyRequestedTransitionsAndLimitedRequestsAreHandled(t *testing.T) {
	f := newSigningFixture(t)
	response := new(membership.Transition).Append([]byte{kindTransitionResponse, 0, 0, 0, 1})
	request := append([]byte{kindTransitionRequest, 0, 0, 0, 0}, make([]byte, maxRequestedTransitions)...)
	f.deliverEpochMessage(t, 1, response)
	f.deliverEpochMessage(t, 1, request)
	if f.advanceTime(maxTransitionInterval); f.counters.Penalties != 0 || f.getHost().sent[kindTransitionResponse] != nil || f.getHost().sent[kindTransitionRequest] != nil {
		t.Errorf("a node in epoch 0 has %d penalties or has sent a transition message, expected neither", f.counters.Penalties)
	}
	f.deliverEpochMessage(t, 1, append(request, 0))
	f.exchange.heavierTransitions.awaitedPeers = map[transport.PeerID]bool{2: true}
	f.deliverEpochMessage(t, 2, response)
	if f.counters.Penalties != 2 {
		t.Errorf("a long request and an invalid response give %d penalties, expected 2", f.counters.Penalties)
	}
}

func FuzzDecodeTransitionMessage(f *testing.F) {
	f.Add([]byte{kindTransitionRequest, 0, 0, 0, 1, 41})
	f.Add(new(membership.Transition).Append([]byte{kindTransitionResponse, 0, 0, 0, 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, thresholds, _, err := decodeTransitionMessage(encoded); err == nil && len(thresholds) > maxRequestedTransitions {
			t.Errorf("an accepted request has %d thresholds", len(thresholds))
		}
	})
}

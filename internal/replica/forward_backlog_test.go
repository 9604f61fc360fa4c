package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// queuingTransport counts the bytes for each of four peers as unsent until the test subtracts them.
type queuingTransport struct {
	transport.Transport
	unsentBytes [4]int
}

func (q *queuingTransport) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	q.unsentBytes[peer] += len(encoded)
}

func (q *queuingTransport) GetUnsentBytes(peer transport.PeerID) int { return q.unsentBytes[peer] }

func TestForwardsKeepTheBacklogOfASlowUplinkShort(t *testing.T) {
	const bytesPerSecond, seconds = 32_000, 8 // 1 Mbit/s over four connections
	for _, isValidator := range []bool{false, true} {
		replica := newStalledObserver(t, 500).replica
		uplink := &queuingTransport{Transport: replica.config.Transport}
		replica.config.Transport, replica.isValidator = uplink, isValidator
		var peakBytes, transmittedBytes int
		for ; replica.now < seconds*time.Second; replica.now += observerForwardInterval {
			replica.forwardDueEntries()
			for peer, unsentBytes := range uplink.unsentBytes {
				byteCount := min(unsentBytes, int(bytesPerSecond*observerForwardInterval/time.Second))
				uplink.unsentBytes[peer] -= byteCount
				transmittedBytes += byteCount
				// The first maxUnacknowledgedBytes are sent before the link is known to be slow.
				if replica.now > 3*time.Second {
					peakBytes = max(peakBytes, unsentBytes)
				}
			}
		}
		if peakBytes > bytesPerSecond || transmittedBytes < 2*seconds*bytesPerSecond {
			t.Errorf("isValidator %t: backlog of %d bytes with %d transmitted, expected at most %d with at least %d",
				isValidator, peakBytes, transmittedBytes, bytesPerSecond, 2*seconds*bytesPerSecond)
		}
	}
}

func TestQueuedBatchDoesNotAffectTheNextConnectionOfItsSlot(t *testing.T) {
	f := newRelayFixture(t)
	var queued func()
	f.config.QueueObserverWork = func(_ int, work func()) { queued = work }
	f.deliverEncoded(relayValidatorCount, wire.Encode(0, &wire.Forward{Entries: testkit.NewPayload("entry").GetBytes()}))
	f.config.Connections.(*testHost).generation++
	if queued(); f.config.Application.HasPending() || f.config.Connections.(*testHost).sent[kindForwardReceipt] != nil {
		t.Error("the batch of a closed connection was admitted or acknowledged")
	}
}

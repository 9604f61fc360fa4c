package mesh

import (
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestHandledMessageBypassesTheInboxAndReleasesItsMemory(t *testing.T) {
	t.Parallel()
	const handledKind, queuedKind = 1, 2
	f := newFixture(t, 2)
	var handledCount atomic.Int64
	config := f.buildConfig(1)
	config.TryHandleMessage = func(peer transport.PeerID, message []byte) bool {
		if peer != 0 || message[0] != handledKind {
			return false
		}
		handledCount.Add(1)
		return true
	}
	sender, receiver := f.startMesh(f.buildConfig(0)), f.startMesh(config)
	waitUntilConnected(t, sender, receiver)
	for _, size := range []int{1, 2 * maxUnpooledSize} {
		sender.Send(1, transport.LaneLive, append([]byte{handledKind}, make([]byte, size)...))
	}
	sender.Send(1, transport.LaneLive, []byte{queuedKind})
	sender.Send(1, transport.LaneBulk, []byte{handledKind})
	liveKind, bulkKind := receiveData(t, receiver.Live).Data[0], receiveData(t, receiver.Bulk).Data[0]
	if liveKind != queuedKind || bulkKind != handledKind || handledCount.Load() != 2 {
		t.Errorf("the inboxes have the kinds %d and %d after %d handled messages, expected %d and %d after 2",
			liveKind, bulkKind, handledCount.Load(), queuedKind, handledKind)
	}
	if chargedBytes := receiver.GetStats().ReceivePoolBytes; chargedBytes != [laneCount]int{} {
		t.Errorf("%v bytes are still charged", chargedBytes)
	}
}

package mesh

import (
	"context"
	"testing"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// newDetachedConnection returns the connection of a new peer that has no socket.
func newDetachedConnection(t *testing.T, isValidator bool) *connection {
	link := &connection{socket: &socket{}, peer: &peer{isValidator: isValidator}}
	link.ctx, link.cancel = context.WithCancelCause(t.Context())
	link.peer.connection.Store(link)
	return link
}

func TestUnreadBacklogsDoNotEvictALargerNewMessage(t *testing.T) {
	const stalledCount, honestBytes = 52, 640 << 10
	for lane := range transport.Lane(laneCount) {
		var peers []*peer
		for range stalledCount + 1 {
			peers = append(peers, newDetachedConnection(t, true).peer)
		}
		queues := newOutbox(func() []*peer { return peers }, nil, nil)
		for peers[1].droppedSendCount.Load() == 0 {
			for _, stalled := range peers[1:] {
				queues.enqueueMessage(stalled.connection.Load(), lane, make([]byte, 8<<10))
			}
		}
		for range 2 {
			queues.enqueueMessage(peers[0].connection.Load(), lane, make([]byte, honestBytes))
		}
		if count := peers[0].droppedSendCount.Load(); count != 0 || queues.memory[lane].bytes > maxTotalSendBytes {
			t.Errorf("lane %d dropped %d new messages and holds %d bytes, expected 0 and at most %d",
				lane, count, queues.memory[lane].bytes, maxTotalSendBytes)
		}
	}
}

package mesh

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverReplacesPausedValidatorsWithinSeconds(t *testing.T) {
	t.Parallel()
	f := newUnboundFixture(t, 40)
	for _, isAcknowledged := range []bool{true, false} {
		for silentCount := range observerConnectionCount + 1 {
			observer, err := New(f.buildObserverConfig())
			testutil.RequireNoError(t, err)
			mesh := &pacedMesh{Mesh: observer, now: time.Second}
			var links []*connection
			for _, target := range mesh.getPeers()[:observerConnectionCount] {
				link := mesh.connectPeer(target)
				link.ctx, link.cancel = context.WithCancelCause(t.Context())
				link.path.isDrained, links = isAcknowledged, append(links, link)
			}
			for end := mesh.now + 6*time.Second; mesh.now < end; mesh.now += 100 * time.Millisecond {
				mesh.probeConnections(mesh.now, false)
				for _, link := range links[silentCount:] {
					link.lastReceived.Store(int64(mesh.now))
				}
				mesh.countObserverDials(mesh.now)
			}
			for index, link := range links {
				if isClosed := link.ctx.Err() != nil; isClosed != (isAcknowledged && index < silentCount) {
					t.Errorf("%d silent, isAcknowledged %t: isClosed is %t for connection %d", silentCount, isAcknowledged, isClosed, index)
				}
			}
		}
	}
}

package mesh

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverWithoutAQuorumReplacesAValidatorWithinSeconds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 13)
	for lacksQuorum, expectedCount := range map[bool]int{false: observerConnectionCount, true: observerConnectionCount - 1} {
		observer, err := New(f.buildObserverConfig())
		testutil.RequireNoError(t, err)
		mesh := &pacedMesh{Mesh: observer, now: 20 * time.Second}
		for _, target := range mesh.peers[:observerConnectionCount] {
			link := mesh.connectPeer(target)
			link.ctx, link.cancel = context.WithCancelCause(t.Context())
		}
		mesh.countObserverDials(mesh.now)
		mesh.SetUrgent(true)
		mesh.SetNoQuorum(lacksQuorum)
		for end := mesh.now + 5*time.Second; mesh.now < end; mesh.now += 100 * time.Millisecond {
			mesh.countObserverDials(mesh.now)
		}
		if count, _, _ := mesh.inspectObserverConnections(); count != expectedCount {
			t.Errorf("lacksQuorum %t: %d connections, expected %d", lacksQuorum, count, expectedCount)
		}
	}
}

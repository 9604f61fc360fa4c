package mesh

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverWithoutAQuorumReplacesAValidatorWithinSeconds(t *testing.T) {
	t.Parallel()
	f := newUnboundFixture(t, 13)
	for lacksQuorum, expectedCount := range map[bool]int{false: observerConnectionCount, true: observerConnectionCount - 1} {
		observer, err := New(f.buildObserverConfig())
		testutil.RequireNoError(t, err)
		mesh := &pacedMesh{Mesh: observer, now: 20 * time.Second}
		for _, target := range mesh.getPeers()[:observerConnectionCount] {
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

// The observer has replaced validator 0. It is connected to connectedCount others, and reaches no more.
func TestObserverOutOfServiceRedialsAReplacedValidator(t *testing.T) {
	t.Parallel()
	f := newUnboundFixture(t, 7)
	for _, testCase := range []struct {
		isUrgent       bool
		connectedCount int
		isDialExpected bool
	}{{true, 0, true}, {true, 3, true}, {true, observerConnectionCount, false}, {false, 1, false}} {
		observer, err := New(f.buildObserverConfig())
		testutil.RequireNoError(t, err)
		mesh := &pacedMesh{Mesh: observer, now: 20 * time.Second}
		mesh.SetUrgent(testCase.isUrgent)
		for _, target := range mesh.getPeers()[:1+testCase.connectedCount] {
			link := mesh.connectPeer(target)
			link.ctx, link.cancel = context.WithCancelCause(t.Context())
		}
		replaced := mesh.getPeers()[0]
		mesh.rotateConnection(mesh.now, replaced.connection.Swap(nil))
		for _, delay := range []time.Duration{mesh.timing.dialTimeout / 2, mesh.timing.dialTimeout} {
			mesh.countObserverDials(mesh.now + delay)
			isDialExpected := testCase.isDialExpected && delay >= mesh.timing.dialTimeout
			if isDue := mesh.getDialTime(replaced) <= mesh.now+delay; isDue != isDialExpected {
				t.Errorf("%+v: after %s, isDue is %t, expected %t", testCase, delay, isDue, isDialExpected)
			}
		}
	}
}

package mesh

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestDisabledConnectionsAreRefusedWithoutABan(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators()
	meshes[0].SetValidatorConnectionsDisabled(true)
	testutil.WaitUntil(t, testTimeout, "the peer's dial is refused", func() bool { return errors.Is(findPeerStats(meshes[1], 0).DialError, refusalDisabled) })
	if meshes[0].IsConnected(1) || findPeerStats(meshes[1], 0).HasBlockedLocal {
		t.Error("the peer is connected, or reports that its key is blocked")
	}
	meshes[0].SetValidatorConnectionsDisabled(false)
	testutil.WaitUntil(t, testTimeout, "the peer is connected again", func() bool { return meshes[0].IsConnected(1) })
}

func TestStalledConnectionIsClosedAndReplaced(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 2).startValidators()
	link := meshes[0].peers[1].connection.Load()
	link.pathState.Store(uint32(pathStalled))
	if !meshes[0].CloseConnection(1) || link.ctx.Err() == nil {
		t.Fatal("the stalled connection is still open")
	}
	testutil.WaitUntil(t, testTimeout, "the peer is connected again", func() bool { return meshes[0].IsConnected(1) })
}

package mesh

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestBanDuringADialIsNotReportedAsThePeersRefusal(t *testing.T) {
	t.Parallel()
	local := newFixture(t, 2).startValidators()[0]
	local.BanPeer(1)
	local.mutex.Lock()
	target := local.getPeers()[1]
	err := local.installConnection(target, &connection{isOutbound: true}, hello{})
	local.mutex.Unlock()
	local.finishDial(target, err)
	if err == nil || errors.Is(err, refusalBlocked) || findPeerStats(local, 1).HasBlockedLocal {
		t.Errorf("the dial ended with %v, expected an error that does not report the local key as blocked", err)
	}
}

func TestRefusalOfABannedPeerIsNotReported(t *testing.T) {
	t.Parallel()
	local := newFixture(t, 2).startValidators()[0]
	local.BanPeer(1)
	testutil.WaitUntil(t, testTimeout, "the peer is disconnected", func() bool { return local.getPeers()[1].connection.Load() == nil })
	if local.finishDial(local.getPeers()[1], refusalBlocked); findPeerStats(local, 1).HasBlockedLocal {
		t.Error("HasBlockedLocal is true for a banned peer, expected false")
	}
}

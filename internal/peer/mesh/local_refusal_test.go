package mesh

import "testing"

func TestBanDuringADialIsNotReportedAsThePeersRefusal(t *testing.T) {
	t.Parallel()
	local := newFixture(t, 2).startValidators()[0]
	local.BanPeer(1)
	local.mutex.Lock()
	target := local.peers[1]
	err := local.installConnection(target, &connection{isOutbound: true}, hello{})
	local.mutex.Unlock()
	local.finishDial(target, err)
	if err == nil || findPeerStats(local, 1).HasBlockedLocal {
		t.Errorf("the dial ended with %v, expected an error that does not report the local key as blocked", err)
	}
}

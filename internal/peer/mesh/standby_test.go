package mesh

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func newIdentity(homeID, token byte) transport.Identity {
	return transport.Identity{HomeID: [16]byte{homeID}, Token: [16]byte{token}}
}

// startProcess starts a process with the key of validator 0, which only dials.
func (f *fixture) startProcess(identity transport.Identity) *Mesh {
	config := f.buildConfig(0)
	config.Listener = nil
	process, err := New(config)
	testutil.RequireNoError(f.t, err)
	process.timing.secondDialerDelay, process.timing.minBackoff = 0, process.timing.minSleep
	process.timing.maxBackoff = 200 * time.Millisecond
	process.SetIdentity(identity)
	process.Start()
	f.t.Cleanup(process.Close)
	return process
}

// startStandbyPeers starts validators 1 and 2, of which one is the arbiter toward validator 0.
func startStandbyPeers(t *testing.T, holder transport.Identity) (f *fixture, peers []*Mesh) {
	f = newFixture(t, 3)
	for index := 1; index < 3; index++ {
		config := f.buildConfig(index)
		config.Dial = refuseDialsOf(f.addresses[0].HostPort)
		started := f.startMesh(config)
		started.getPeers()[0].handshakeLimiter.SetLimit(rate.Inf)
		peers = append(peers, started)
	}
	setLeaseHolder(peers, holder)
	return f, peers
}

func setLeaseHolder(peers []*Mesh, holder transport.Identity) {
	for _, each := range peers {
		each.SetLeaseHolders([]transport.Identity{holder, {}, {}})
	}
}

func waitForRoles(t *testing.T, peers []*Mesh, validator *Mesh, standbys ...*Mesh) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "each process has its role at both peers", func() bool {
		for _, each := range peers {
			id := transport.PeerID(each.selfIndex)
			if !hasSingleConnection(validator, each) || validator.IsStandbyAt(id) {
				return false
			}
			for _, standby := range standbys {
				if !standby.IsStandbyAt(id) || !standby.HasSecondProcess() {
					return false
				}
			}
		}
		return validator.HasSecondProcess() == (len(standbys) != 0)
	})
}

func TestStandbyNeverDisplacesTheHolder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ lease, second transport.Identity }{
		"another home":   {newIdentity(1, 1), newIdentity(2, 2)},
		"a disk image":   {newIdentity(1, 1), newIdentity(1, 2)},
		"a wildcard":     {transport.Identity{}, newIdentity(2, 2)},
		"a lease's home": {newIdentity(1, 9), newIdentity(2, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, peers := startStandbyPeers(t, test.lease)
			holder := f.startProcess(newIdentity(1, 1))
			waitForRoles(t, peers, holder)
			generation := peers[0].GetConnectionGeneration(0)
			standby := f.startProcess(test.second)
			waitForRoles(t, peers, holder, standby)
			standby.Send(1, transport.LaneLive, []byte{1})
			sender := receiveData(t, peers[0].Live).Peer
			if validator, isStandby := peers[0].FindStandbyValidator(sender); sender < 3 || !isStandby || validator != 0 {
				t.Errorf("the message is from peer %d, a standby (%t) of %d; expected an observer's id for a standby of 0", sender, isStandby, validator)
			}
			standby.Close()
			waitForRoles(t, peers, holder)
			if peers[0].GetConnectionGeneration(0) != generation {
				t.Error("the holder's connection was replaced")
			}
		})
	}
}

func TestValidatorConnectionFollowsTheLease(t *testing.T) {
	t.Parallel()
	f, peers := startStandbyPeers(t, newIdentity(1, 1))
	first, second := f.startProcess(newIdentity(1, 1)), f.startProcess(newIdentity(2, 2))
	waitForRoles(t, peers, first, second)
	first.Close()
	waitForRoles(t, peers, second)
	restarted := f.startProcess(newIdentity(1, 3))
	waitForRoles(t, peers, restarted, second)
	setLeaseHolder(peers, newIdentity(2, 2))
	waitForRoles(t, peers, second, restarted)
	third := f.startProcess(newIdentity(4, 4))
	waitForRoles(t, peers, second, restarted, third)
	second.SetIdentity(newIdentity(5, 5))
	setLeaseHolder(peers, newIdentity(4, 4))
	waitForRoles(t, peers, third, second, restarted)
}

func TestStandbyNeedsNoObserverSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	config := f.buildConfig(1)
	config.Dial, config.MaxObservers = refuseDialsOf(f.addresses[0].HostPort), 0
	peers := []*Mesh{f.startMesh(config)}
	holder := f.startProcess(newIdentity(1, 1))
	waitForRoles(t, peers, holder)
	waitForRoles(t, peers, holder, f.startProcess(newIdentity(2, 2)))
}

func TestBanDisconnectsTheStandby(t *testing.T) {
	t.Parallel()
	f, peers := startStandbyPeers(t, newIdentity(1, 1))
	holder, standby := f.startProcess(newIdentity(1, 1)), f.startProcess(newIdentity(2, 2))
	waitForRoles(t, peers, holder, standby)
	peers[0].BanPeer(0)
	testutil.WaitUntil(t, testTimeout, "the standby is refused", func() bool { return findPeerStats(standby, 1).HasBlockedLocal })
}

func TestProcessesOfOneKeyDoNotConnect(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	first := f.startMesh(f.buildConfig(0))
	second := f.startProcess(newIdentity(2, 2))
	if err := second.dialValidator(second.getPeers()[0], f.addresses[0].HostPort, testTimeout); !errors.Is(err, refusalSelf) || first.IsConnected(0) {
		t.Errorf("the dial of the own key ended with %v, expected refusalSelf", err)
	}
}

func TestHostilePeerCannotRepeatARoleChangeOrReportASecondProcess(t *testing.T) {
	t.Parallel()
	meshes := newFixture(t, 5).startValidators()
	link := meshes[0].findConnection(1)
	for _, role := range []roleFlags{roleHasStandby, roleIsStandby, 0} {
		if meshes[0].handleRole(link, role); meshes[0].HasSecondProcess() {
			t.Errorf("role %d from a quarter of the other weight reports a second process", role)
		}
	}
	if !meshes[0].IsStandbyAt(1) {
		t.Error("the peer has withdrawn roleIsStandby")
	}
}

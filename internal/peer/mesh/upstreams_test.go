package mesh

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func describeUpstream(config Config) Upstream {
	return Upstream{Key: config.Key.GetPublicKey(), HostPort: config.Listener.Addr().String()}
}

func (f *fixture) buildDownstreamConfig(upstreams ...Upstream) Config {
	config := f.buildObserverConfig()
	config.Upstreams = upstreams
	return config
}

func TestObserverConnectsOnlyToItsUpstreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	validators := f.startValidators()
	upstreamConfig := f.buildObserverConfig()
	upstreamConfig.Listener, upstreamConfig.MaxObservers = openListener(t), 2
	upstream := f.startMesh(upstreamConfig)
	downstream := f.startMesh(f.buildDownstreamConfig(describeUpstream(upstreamConfig), describeUpstream(f.buildConfig(2))))
	testutil.WaitUntil(t, testTimeout, "all are connected", func() bool {
		return downstream.IsConnected(0) && downstream.IsConnected(1) && upstream.IsConnected(transport.FirstObserverID) &&
			upstream.IsConnected(0) && upstream.IsConnected(1) && upstream.IsConnected(2)
	})
	// Evidence against validator 0 does not concern the upstream with that id.
	downstream.BanPeer(0)
	downstream.Send(0, transport.LaneLive, []byte{1, 2})
	if message := receiveData(t, upstream.Live); message.Peer != transport.FirstObserverID {
		t.Errorf("the message is from peer %d, expected the first observer slot", message.Peer)
	}
	upstream.Send(transport.FirstObserverID, transport.LaneLive, []byte{1, 3})
	if message := receiveData(t, downstream.Live); message.Peer != 0 {
		t.Errorf("the message is from peer %d, expected upstream 0", message.Peer)
	}
	if peers := downstream.ListPeers(); len(peers) != 2 || !peers[0].IsUpstream || peers[0].IsValidator || peers[1].Key != f.keys[2].GetPublicKey() {
		t.Errorf("the peers are %+v, expected the two upstreams", peers)
	}
	for index, validator := range validators[:2] {
		for _, stats := range validator.ListPeers() {
			if stats.Key == downstream.config.Key.GetPublicKey() {
				t.Errorf("validator %d is connected to the downstream observer, which does not list it", index)
			}
		}
	}
}

func TestUpstreamWithAnotherKeyIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.startValidators()
	downstream := f.startMesh(f.buildDownstreamConfig(Upstream{Key: keys.Generate().GetPublicKey(), HostPort: f.addresses[0].HostPort}))
	testutil.WaitUntil(t, testTimeout, "a dial has failed", func() bool { return findPeerStats(downstream, 0).DialError != nil })
	if downstream.IsConnected(0) {
		t.Error("the observer is connected to a node with another key")
	}
}

func TestListeningObserverRefusesValidators(t *testing.T) {
	t.Parallel()
	f := newUnboundFixture(t, 2)
	config := f.buildObserverConfig()
	config.Listener, config.MaxObservers = openListener(t), 1
	observer, err := New(config)
	testutil.RequireNoError(t, err)
	for _, target := range []uint16{0, observerIndex} {
		if _, err := observer.findDialer(observer.table.Load(), &preamble{dialer: 1, target: target}); !errors.Is(err, refusalTarget) {
			t.Errorf("the error for target %d is %v, expected %v", target, err, refusalTarget)
		}
	}
}

func TestReservedSlotOutlastsOtherObservers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	ownConfig, validatorConfig := f.buildObserverConfig(), f.buildConfig(0)
	validatorConfig.MaxObservers, validatorConfig.ReservedObservers = 1, []chain.PublicKey{ownConfig.Key.GetPublicKey()}
	validator := f.startMesh(validatorConfig)
	holder := f.startMesh(f.buildObserverConfig())
	testutil.WaitUntil(t, testTimeout, "the only open slot is taken", func() bool { return holder.IsConnected(0) })
	refused := f.startMesh(f.buildObserverConfig())
	testutil.WaitUntil(t, testTimeout, "the next observer is refused", func() bool {
		err := findPeerStats(refused, 0).DialError
		return errors.Is(err, refusalObserverLimit) || errors.Is(err, refusalRate)
	})
	own := f.startMesh(ownConfig)
	testutil.WaitUntil(t, testTimeout, "the operator's observer has its slot", func() bool {
		return own.IsConnected(0) && findPeerStats(validator, transport.FirstObserverID+1).Key == ownConfig.Key.GetPublicKey()
	})
	if !holder.IsConnected(0) {
		t.Error("the reserved slot has displaced another observer")
	}
}

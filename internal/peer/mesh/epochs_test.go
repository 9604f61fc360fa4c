package mesh

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// buildEpoch returns the epoch after previous, whose validators have the fixture's keys at keyIndexes. -1 is a vacant index.
func (f *fixture) buildEpoch(previous *chain.Network, keyIndexes ...int) *chain.Network {
	var publicKeys []chain.PublicKey
	var weights []chain.Weight
	for _, index := range keyIndexes {
		if index < 0 {
			publicKeys, weights = append(publicKeys, chain.VacantKey), append(weights, 0)
		} else {
			publicKeys, weights = append(publicKeys, f.keys[index].GetPublicKey()), append(weights, 1)
		}
	}
	validators, err := chain.NewValidatorSet(publicKeys, weights)
	testutil.RequireNoError(f.t, err)
	next := &chain.Network{ChainID: f.network.ChainID, Validators: validators, Previous: previous}
	if previous != nil {
		next.Epoch = previous.Epoch + 1
	}
	return next
}

var testEpochMessage = append([]byte{transport.KindEpochs}, bytes.Repeat([]byte{7}, 300<<10)...)

// startInEpoch starts the mesh of config with network, whose keys are the fixture's.
func (f *fixture) startInEpoch(config Config, network *chain.Network) *Mesh {
	config.Network, config.Addresses = network, nil
	config.EncodeEpochs = func(chain.Epoch) []byte { return testEpochMessage }
	config.FindAddress = func(network *chain.Network, validator chain.ValidatorIndex) Address {
		if index, found := f.network.Validators.FindIndex(network.Validators.Keys[validator]); found {
			return f.addresses[index]
		}
		return Address{}
	}
	for index := range chain.ValidatorIndex(network.Validators.Len()) {
		config.Addresses = append(config.Addresses, config.FindAddress(network, index))
	}
	return f.startMesh(config)
}

func TestSetNetworkKeepsTheConnectionsOfUnchangedKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 6)
	first := f.buildEpoch(nil, 0, 1, 2, 3)
	var meshes []*Mesh
	for index := range 4 {
		meshes = append(meshes, f.startInEpoch(f.buildConfig(index), first))
	}
	observer := f.startInEpoch(f.buildObserverConfig(), first)
	waitUntilConnected(t, meshes...)
	testutil.WaitUntil(t, testTimeout, "the observer is connected", func() bool {
		return observer.IsConnected(0) && meshes[0].IsConnected(transport.FirstObserverID)
	})
	// An equivocator's index must not pass its ban on to the next key.
	meshes[0].BanPeer(2)
	kept, observerLink := meshes[0].findConnection(1), meshes[0].findConnection(transport.FirstObserverID)

	second := f.buildEpoch(first, 0, 1, 4, -1, 5)
	meshes[0].SetNetwork(second)
	meshes[1].SetNetwork(second)
	if meshes[1].IsConnected(2) || meshes[1].IsConnected(3) {
		t.Error("a retired key is still connected")
	}
	waitUntilConnected(t, meshes[0], meshes[1], f.startInEpoch(f.buildConfig(4), second), f.startInEpoch(f.buildConfig(5), second))
	if meshes[0].findConnection(1) != kept || meshes[0].findConnection(transport.FirstObserverID) != observerLink {
		t.Error("the change has replaced the connection of an unchanged validator or of an observer")
	}
	for _, stats := range meshes[0].ListPeers() {
		if stats.ID == 3 {
			t.Errorf("the vacant index is listed: %+v", stats)
		}
	}
	if message := receiveData(t, meshes[3].Bulk); !bytes.Equal(message.Data, testEpochMessage) {
		t.Errorf("the removed validator got %d bytes, expected the later epochs", len(message.Data))
	}
}

func TestDialerThatSharesNoKeyGetsTheLaterEpochs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	// The only validator has rotated its key, and listens at the address that the observer knows.
	first := f.buildEpoch(nil, 0)
	f.addresses[0] = f.addresses[1]
	f.startInEpoch(f.buildConfig(1), f.buildEpoch(first, 1))
	observer := f.startInEpoch(f.buildObserverConfig(), first)
	if message := receiveData(t, observer.Bulk); message.Peer != 0 || !bytes.Equal(message.Data, testEpochMessage) || observer.IsConnected(0) {
		t.Errorf("got %d bytes of peer %d, expected the later epochs without a connection", len(message.Data), message.Peer)
	}
}

func TestUnauthenticatedMessageOfAnotherKindIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	first, config := f.buildEpoch(nil, 0), f.buildConfig(0)
	config.Network, config.EncodeEpochs = f.buildEpoch(first, 0), func(chain.Epoch) []byte { return []byte{transport.FirstCatchUpResponseKind} }
	f.startMesh(config)
	observer := f.startInEpoch(f.buildObserverConfig(), first)
	testutil.WaitUntil(t, testTimeout, "the dial fails", func() bool { return errors.Is(findPeerStats(observer, 0).DialError, errProtocol) })
	if count := observer.Bulk.GetStats().QueuedCount; count != 0 {
		t.Errorf("%d messages were delivered, expected none", count)
	}
}

func TestRemovedValidatorNeedsNoObserverSlotAtAValidatorOutOfService(t *testing.T) {
	t.Parallel()
	for _, hasTransition := range []bool{false, true} {
		f := newFixture(t, 2)
		network := f.buildEpoch(nil, 0, 1)
		next, config, removedConfig := f.buildEpoch(network, 0, -1), f.buildConfig(0), f.buildObserverConfig()
		if config.MaxObservers, removedConfig.Key = 0, f.keys[1]; hasTransition {
			network = next
		}
		remaining, removed := f.startInEpoch(config, network), f.startInEpoch(removedConfig, next)
		isRefused := func(dialer *Mesh) func() bool {
			return func() bool { return errors.Is(findPeerStats(dialer, 0).DialError, refusalObserverLimit) }
		}
		testutil.WaitUntil(t, testTimeout, "a validator in service refuses the removed one", isRefused(removed))
		remaining.SetUrgent(true)
		slotID := transport.FirstObserverID + 1
		testutil.WaitUntil(t, testTimeout, "the removed validator is connected", func() bool { return removed.IsConnected(0) && remaining.IsConnected(slotID) })
		if _, isStandby := remaining.FindStandbyValidator(slotID); isStandby {
			t.Error("the removed validator counts as a standby")
		}
		testutil.WaitUntil(t, testTimeout, "another observer is refused", isRefused(f.startInEpoch(f.buildObserverConfig(), next)))
	}
}

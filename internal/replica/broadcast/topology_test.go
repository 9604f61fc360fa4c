package broadcast

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// listServingRelays returns the relay of shard 0 for each validator, where relays holds two groups.
func (f *fixture) listServingRelays(topology Topology, relays []chain.ValidatorIndex) (serving []chain.ValidatorIndex) {
	groups := topology.AssignReceivers(testKey.Leader, relays, Shape{2, 3, 2}, rand.New(rand.NewPCG(1, 1)))
	messages, err := Encode(f.network, f.signers[0], testKey, makeData(1000, 1), 2, 3, relays, testKind, groups...)
	testutil.RequireNoError(f, err)
	shard, err := DecodeShard(f.network, messages[0])
	testutil.RequireNoError(f, err)
	_, err = f.assembler.Add(shard, testKey.Leader)
	testutil.RequireNoError(f, err)
	for receiver := range topology {
		serving = append(serving, shard.GetRelay(0, chain.ValidatorIndex(receiver)))
	}
	return serving
}

func TestReceiversGetRelaysOnTheirPath(t *testing.T) {
	f := newFixture(t)
	// The leader is equally far from the sites of the even and the odd validators.
	topology := make(Topology, len(f.signers))
	for from := range topology {
		topology[from] = make(Distances, len(topology))
		for to := range topology {
			if from == 0 || from%2 != to%2 {
				topology[from][to] = byte(50 + to%2)
			}
		}
	}
	for receiver, relay := range f.listServingRelays(topology, makeRelays(6)) {
		if receiver != 0 && int(relay)%2 != receiver%2 {
			t.Errorf("validator %d has relay %d of the other site", receiver, relay)
		}
	}
}

func TestNearestRelayGetsABoundedShare(t *testing.T) {
	f := newFixture(t)
	distances := bytes.Repeat([]byte{100}, len(f.signers))
	distances[1] = 0
	serving := f.listServingRelays(slices.Repeat(Topology{distances}, len(f.signers)), makeRelays(6))
	otherRelays := slices.DeleteFunc(serving, func(relay chain.ValidatorIndex) bool { return relay == 1 })
	if len(otherRelays) != 17 {
		t.Errorf("the other relay has %d of 70 receivers, expected 17", len(otherRelays))
	}
}

func TestRelaysOnTheLongestPathsComeFirst(t *testing.T) {
	topology, relays := Topology{{0, 0, 10, 50, 20}, {0, 0, 10, 5, 60}, nil, nil, nil}, []chain.ValidatorIndex{2, 3, 4}
	for leaders, expected := range map[[2]chain.ValidatorIndex][]int{{0, 1}: {2, 1, 0}, {0, 2}: {1, 2, 0}, {2, 1}: {0, 1, 2}} {
		if order := topology.OrderByPath(leaders[0], leaders[1], relays); !slices.Equal(order, expected) {
			t.Errorf("leaders %v give the order %v, expected %v", leaders, order, expected)
		}
	}
}

package mesh

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestUpstreamHasTheNewestKeyOfItsValidator(t *testing.T) {
	t.Parallel()
	f := newUnboundFixture(t, 6)
	// Validator 0 has the keys 0, 3 and 4. Validator 1 is removed, and key 5 is an observer's.
	network := f.buildEpoch(f.buildEpoch(f.buildEpoch(nil, 0, 1, 2), 3, 1, 2), 4, -1, 2)
	getKey := func(index int) chain.PublicKey { return f.keys[index].GetPublicKey() }
	for _, testCase := range []struct{ listed, expected []int }{
		{[]int{0}, []int{4}}, {[]int{2, 3}, []int{2, 4}}, {[]int{1, 5}, []int{1, 5}}, {[]int{0, 3}, []int{0, 4}}, {[]int{4, 0}, []int{4, 0}},
	} {
		var observer Mesh
		for _, index := range testCase.listed {
			observer.config.Upstreams = append(observer.config.Upstreams, Upstream{Key: getKey(index)})
		}
		for id, index := range testCase.expected {
			if key := observer.resolveUpstream(network, transport.PeerID(id)).Key; key != getKey(index) {
				t.Errorf("upstream %d of the keys %v has key %s, expected key %d", id, testCase.listed, key, index)
			}
		}
	}
}

package sim

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// AddDownstream adds an observer that follows upstreams, which are honest machines, and returns its index.
func (s *Scenario) AddDownstream(upstreams ...int) int {
	index := s.AddJoiner()
	s.Nodes[index].Upstreams = upstreams
	return index
}

func (n *node) hasUpstreams() bool { return len(n.spec.Upstreams) != 0 }

// findUpstreamIndex returns the PeerID of remote as an upstream of the node, or -1.
func (n *node) findUpstreamIndex(remote *node) int {
	return slices.Index(n.spec.Upstreams, int(remote.id))
}

// authenticatesUpstream reports whether remote is an upstream of the node, and runs with the key that the node's epoch has for it.
// Otherwise an upstream in a later epoch sends its epochs. As in package mesh, an observer dials no more upstreams than there are validators.
func (n *node) authenticatesUpstream(remote *node) bool {
	if index := n.findUpstreamIndex(remote); index < 0 || index >= n.view.Validators.Len() {
		return false
	}
	if remote.selectSigner(n.view) == remote.signer {
		return true
	}
	if remote.view.Epoch > n.view.Epoch {
		n.run.result.EpochOfferCount++
		n.handleMessage(n.getPeerID(remote), replica.EncodeEpochs(remote.epochs, n.view.Epoch))
	}
	return false
}

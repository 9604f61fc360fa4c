package node

import (
	"net"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueRoleChangeInterruptsTheAPI(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	joiner, dialErrors := g.nodes[4], make(chan error, 1)
	// The hook runs while the stores open.
	joiner.hooks.WrapTransport = func(inner transport.Transport) transport.Transport {
		if g.running[4].Load() != nil {
			connection, err := net.Dial("tcp", joiner.settings.API.ListenAddress)
			if err == nil {
				_ = connection.Close()
			}
			dialErrors <- err
		}
		return inner
	}
	for _, created := range g.nodes {
		created.startNode(t)
	}
	g.waitForRole(0, g.nodes[0].key, "voting")
	g.waitForRole(4, joiner.key, "observing")
	addition := membership.Action{Kind: membership.AddValidator, Name: "joiner", Key: joiner.key.GetPublicKey(), Weight: 1, Address: g.addresses[4]}
	g.applyChange(&membership.Change{Actions: []membership.Action{addition}}, g.governanceKey)
	g.waitForRole(4, joiner.key, "voting")
	testutil.ExpectFailure(t, "a node opens its stores and its API again in its new role", func() error { return <-dialErrors })
}

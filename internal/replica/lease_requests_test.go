package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestPoolTakesOnlyAuthenticRequestsOfValidatorsAndStandbys(t *testing.T) {
	const standby, observer = 4, 5
	for name, testCase := range map[string]struct {
		peer                           transport.PeerID
		signer                         int
		replacedEra                    chain.Era
		expectedCount, expectedPenalty int
	}{
		"requester":       {2, 2, 0, 1, 0},
		"forwarder":       {1, 2, 0, 1, 0},
		"standby":         {standby, 2, 0, 1, 0},
		"observer":        {observer, 2, 0, 0, 0},
		"another lease":   {2, 2, 1, 0, 0},
		"wrong signature": {1, 1, 0, 0, 1},
	} {
		f := newStartupFixture(t, true)
		f.getHost().standbys = map[transport.PeerID]transport.PeerID{standby: 2}
		request := &chain.LeaseRequest{Validator: 2, ReplacedEra: testCase.replacedEra, Home: chain.HomeID{1}}
		deliverMessage(t, f.Replica, testCase.peer, fixtureEra, &wire.LeaseRequest{Request: request.Sign(f.config.Network.ChainID, testkit.NewSigner(testCase.signer))})
		if count := len(f.leaseRequests.pool.ListRequests()); count != testCase.expectedCount || f.getHost().penaltyCount != testCase.expectedPenalty {
			t.Errorf("%s: %d requests and %d penalties, expected %+v", name, count, f.getHost().penaltyCount, testCase)
		}
	}
}

package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestAbstainingValidatorNeedsStatementsUnlessItsPeersSignNone(t *testing.T) {
	for lacksFreshness, expected := range map[bool]State{false: StateCatchingUp, true: StateObserving} {
		config, _ := newConfig(t, blockstoretest.NewChain(t, 4, 20, 1), 20)
		config.LacksFreshness = func(transport.PeerID) bool { return lacksFreshness }
		f := startupFixture{openReplica(t, config), t}
		f.HandleConnected(f.now, 1)
		f.HandleConnected(f.now, 2)
		f.advanceTime(freshness.MaxAge)
		if state, _ := f.requireFreshness(StateObserving, ""); state != expected {
			t.Errorf("lacksFreshness %t: the state is %s, expected %s", lacksFreshness, state, expected)
		}
	}
}

func TestValidatorWithALagOfMaxAgeSignsNoStatement(t *testing.T) {
	query := append([]byte{freshness.KindQuery}, make([]byte, len(chain.Hash{}))...)
	for lag, expected := range map[time.Duration]bool{0: true, freshness.MaxAge: false} {
		f := newSigningFixture(t)
		f.config.GetStatedLag = func() time.Duration { return lag }
		testutil.RequireNoError(t, f.HandleMessage(f.now, 1, query))
		if isSent := f.config.Transport.(*testHost).sent[freshness.KindStatement] != nil; isSent != expected {
			t.Errorf("lag %s: isSent is %t, expected %t", lag, isSent, expected)
		}
	}
}

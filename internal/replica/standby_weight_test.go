package replica

import (
	"math"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFormerHolderGivesNoReadBarrier(t *testing.T) {
	f := newStartupFixture(t, false)
	f.core.GetDAG().Start.Leases[3].FirstEra = fixtureEra
	f.deliverResponses(nil, 1, 2)
	if deliverMessage(t, f.Replica, 3, fixtureEra-1, &wire.StartupResponse{Nonce: f.startup.nonce}); !f.isReadBarrierUnknown() {
		t.Fatalf("the barrier is %d after a response from before the current lease, expected none", f.barrier.height)
	}
	if f.deliverResponses(nil, 3); f.isReadBarrierUnknown() {
		t.Error("the response of the current holder does not count")
	}
}

func TestStandbyStatesNoHeights(t *testing.T) {
	for _, ownsLease := range []bool{true, false} {
		f := newStartupFixture(t, ownsLease)
		f.completeStartup()
		_, response, err := wire.Decode(f.config.Network, f.encodeStartupResponse(1, &wire.StartupQuery{}))
		testutil.RequireNoError(t, err)
		if response.(*wire.StartupResponse).IsFromStandby() == ownsLease {
			t.Errorf("ownsLease %t: the response is %+v", ownsLease, response)
		}
		if barrier := f.getServedBarrier(); f.reports.state.IsInService() || (barrier == math.MaxUint64) == ownsLease {
			t.Errorf("ownsLease %t: observers get the barrier %d in state %s", ownsLease, barrier, f.reports.state)
		}
	}
}

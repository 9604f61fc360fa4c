package node

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// waitForAbsences waits until the node lists exactly these indexes as active and as missing.
func (n *testNode) waitForAbsences(t *testing.T, expectedActive, expectedMissing []uint32) {
	t.Helper()
	service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, "http://"+n.settings.API.ListenAddress)
	testutil.WaitUntil(t, testTimeout, "the node names the expected validators", func() bool {
		status, err := service.GetStatus(t.Context(), connect.NewRequest(&bulrushv1.GetStatusRequest{}))
		list, listErr := service.ListValidators(t.Context(), connect.NewRequest(&bulrushv1.ListValidatorsRequest{}))
		if err != nil || listErr != nil {
			return false
		}
		var active []uint32
		for _, validator := range list.Msg.GetValidators() {
			if validator.GetIsActive() {
				active = append(active, validator.GetIndex())
			}
		}
		return slices.Equal(active, expectedActive) && slices.Equal(status.Msg.GetMissingValidators(), expectedMissing)
	})
}

func TestOutageNamesNoStoppedValidatorAsActiveAndNoRunningOneAsMissing(t *testing.T) {
	t.Parallel()
	validators := createNodes(t, 2)
	observer := validators[0].createObserver(t)
	indirectObserver := validators[0].createObserver(t, observer)
	nodes := []*testNode{validators[0], observer, indirectObserver}
	stopSecond := validators[1].startNode(t)
	for _, started := range nodes {
		started.startNode(t)
	}
	for _, started := range nodes {
		started.waitForMetricsPage(t, "/readyz", http.StatusOK, "")
		started.waitForAbsences(t, []uint32{0, 1}, nil)
	}
	stopSecond()
	validators[0].waitForAbsences(t, []uint32{0}, []uint32{1})
	observer.waitForAbsences(t, []uint32{0}, []uint32{1})
	indirectObserver.waitForAbsences(t, nil, nil)
}

func TestObserverIgnoresDialErrorsFromBeforeItsLastFinalBlock(t *testing.T) {
	t.Parallel()
	network, lastFinalTime := blockstoretest.NewChain(t, 1, 1, 1).Network, time.Now()
	observer := &node{events: eventLog{state: replica.StateCatchingUp, lastFinalTime: lastFinalTime}}
	current := &snapshot{network: network, validators: make([]replica.ValidatorView, network.Validators.Len())}
	for offset, expected := range map[time.Duration][]chain.ValidatorIndex{-time.Second: nil, time.Second: {0}} {
		peers := []mesh.PeerStats{{IsValidator: true, DialError: syscall.ECONNREFUSED, DialFailedAt: lastFinalTime.Add(offset)}}
		if missing := observer.computeReachability(current, peers).missing; !slices.Equal(missing, expected) {
			t.Errorf("a dial error %s after the last final block gives the missing validators %v, expected %v", offset, missing, expected)
		}
	}
}

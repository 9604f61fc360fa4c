package node

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"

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

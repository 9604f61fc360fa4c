package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The test first checks the readiness of the node, which is no known issue.
func TestKnownIssueLimitedNodeThatLostDataReportsCatchingUp(t *testing.T) {
	t.Parallel()
	const observerIndex = 4
	g, _, _, _ := createLimitedNetwork(t)
	observer := g.nodes[observerIndex]
	observer.settings.Consensus.ThresholdPercent = int(highThreshold)
	g.reopenNode(observerIndex, "observing")()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(observer.directory, home.DataDirectory)))
	g.running[observerIndex].Store(nil)
	observer.startNode(t)
	var status api.NodeStatus
	testutil.WaitUntil(t, testTimeout, "the observer has caught up, and knows its loss of data and the limit", func() bool {
		opened := g.running[observerIndex].Load()
		if opened == nil || opened.payments.GetLostHeight() == 0 || opened.payments.CheckOwnThreshold() == nil {
			return false
		}
		status = opened.GetStatus()
		return status.State == string(replica.StateObserving) || strings.HasPrefix(status.Reason, "finalized_height may be lower")
	})
	observer.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
	testutil.ExpectFailure(t, "the status cannot mark only finalized_height as outdated", func() error {
		if status.State != string(replica.StateObserving) {
			return fmt.Errorf("the state is %s: %s", status.State, status.Reason)
		}
		return nil
	})
}

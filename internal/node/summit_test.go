package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A late validator of four leaves a block to its certificate, so the test pays until one has a proof.
func TestClientVerifiesASummitProofOfRunningNodes(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	for _, started := range nodes {
		started.startNode(t)
	}
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	nodeClient := nodes[0].newClient(t, "http", nil)
	testutil.WaitUntil(t, time.Minute, "a transfer has a summit proof", func() bool {
		requireFinalTransfer(t, nodeClient, nodes[0].key)
		return nodeClient.GetStats().SummitProofCount > 0
	})
}

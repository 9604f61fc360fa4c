package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// callMethod decodes the JSON response into result, and reports whether the call has succeeded.
func (n *testNode) callMethod(t *testing.T, method, request string, result any) bool {
	t.Helper()
	// A kept connection would be one to the previous process.
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Post("http://"+n.settings.API.ListenAddress+rpc.PathPrefix+method, "application/json", strings.NewReader(request))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(result))
	return response.StatusCode == http.StatusOK
}

// readHighestThresholdHeight returns the final height at 66%, and whether the node reports one.
func (n *testNode) readHighestThresholdHeight(t *testing.T) (height uint64, isReported bool) {
	t.Helper()
	var page struct {
		FinalHeight uint64 `json:"final_height,string"`
	}
	isReported = n.callMethod(t, "ReadBlocks", `{"range": {"from_height": 1000000, "threshold_percent": 66}}`, &page)
	return page.FinalHeight, isReported
}

func TestLostThresholdStaysWithheldAfterASecondRestart(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	var stopFunctions []func()
	for _, created := range nodes {
		stopFunctions = append(stopFunctions, created.startNode(t))
	}
	wiped, reportedHeight := nodes[0], uint64(0)
	wiped.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	for deadline := time.Now().Add(testTimeout); reportedHeight == 0; time.Sleep(50 * time.Millisecond) {
		if reportedHeight, _ = wiped.readHighestThresholdHeight(t); time.Now().After(deadline) {
			t.Fatal("no block became final at 66%")
		}
	}
	stopFunctions[0]()
	nodes[1].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	// The wiped validator abstains, so no later block reaches 66%. It cannot know that it did not report the first of those.
	reportedHeight = uint64(requireFinalTransfer(t, nodes[1].newClient(t, "http", nil), nodes[1].key).Height)
	for range 3 {
		requireFinalTransfer(t, nodes[1].newClient(t, "http", nil), nodes[1].key)
	}
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(wiped.directory, home.DataDirectory)))
	for startIndex := range 2 {
		stopNode := wiped.startNode(t)
		wiped.waitForMetricsPage(t, "/readyz", http.StatusOK, "")
		if height, isReported := wiped.readHighestThresholdHeight(t); isReported && height < reportedHeight {
			t.Errorf("final height at 66%% is %d after start %d, expected at least %d", height, startIndex, reportedHeight)
		}
		stopNode()
	}
}

func TestNodeBelowItsLostHeightIsNotObserving(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds = 2048
	nodes := createNodesWithParameters(t, []chain.Weight{1, 1, 1, 1}, parameters)
	wiped := nodes[0]
	wiped.settings.Consensus.ThresholdPercent = 66
	stopNode := wiped.startNode(t)
	for _, started := range nodes[1:] {
		started.startNode(t)
	}
	wiped.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	testutil.WaitUntil(t, testTimeout, "a block is final at 66%", func() bool {
		height, _ := wiped.readHighestThresholdHeight(t)
		return height != 0
	})
	stopNode()
	nodes[1].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	// The wiped validator abstains, so these blocks do not reach 66%.
	for range 4 {
		requireFinalTransfer(t, nodes[1].newClient(t, "http", nil), nodes[1].key)
	}
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(wiped.directory, home.DataDirectory)))
	wiped.startNode(t)
	wiped.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "catching_up: finalized_height may be lower")
}

func TestLostHeightChangesOnlyAReadyState(t *testing.T) {
	const lostHeight = 10
	for _, row := range []struct {
		state, expectedState string
		finalizedHeight      chain.Height
		hasReason            bool
	}{
		{"observing", "catching_up", lostHeight - 1, true},
		{"observing", "observing", lostHeight, false},
		{"voting", "catching_up", lostHeight - 1, true},
		{"voting", "voting", lostHeight, false},
		{"no_quorum", "no_quorum", 0, false},
	} {
		status := api.NodeStatus{State: row.state, Threshold: 40, FinalizedHeight: row.finalizedHeight}
		if reportLostHeight(&status, lostHeight); status.State != row.expectedState || (status.Reason != "") != row.hasReason {
			t.Errorf("%+v: state is %q with reason %q", row, status.State, status.Reason)
		}
	}
}

func TestSigningValidatorBelowItsLostHeightIsReadyButReportsCatchingUp(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds = 16
	nodes := createNodesWithParameters(t, []chain.Weight{1, 3, 3, 3, 1}, parameters)
	wiped, absent := nodes[0], nodes[4]
	wiped.settings.Consensus.ThresholdPercent, wiped.settings.Storage.Archive = 66, true
	stopWiped, stopAbsent := wiped.startNode(t), absent.startNode(t)
	for _, started := range nodes[1:4] {
		started.startNode(t)
	}
	wiped.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	testutil.WaitUntil(t, testTimeout, "a block is final at 66%", func() bool {
		height, _ := wiped.readHighestThresholdHeight(t)
		return height != 0
	})
	stopWiped()
	// Without the weight of absent, no later block reaches 66%.
	stopAbsent()
	nodes[1].waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	for range 4 {
		requireFinalTransfer(t, nodes[1].newClient(t, "http", nil), nodes[1].key)
	}
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(wiped.directory, home.DataDirectory)))
	wiped.startNode(t)
	wiped.waitForMetricsPage(t, "/readyz/voting", http.StatusOK, "voting")
	wipedClient := wiped.newClient(t, "http", nil)
	// A slow validator can fall behind again between two requests.
	testutil.WaitUntil(t, testTimeout, "IsVoting, for which `status --wait-for-voting` waits, is true", func() bool {
		status, err := wipedClient.GetStatus(t.Context())
		if testutil.RequireNoError(t, err); status.State == "voting" {
			t.Fatalf("state is voting with the finalized height %d, expected catching_up", status.FinalizedHeight)
		}
		return status.IsVoting
	})
	var page struct {
		IsStale bool `json:"is_stale"`
	}
	request := fmt.Sprintf(`{"address": "%s"}`, wiped.key.GetPublicKey())
	if wiped.callMethod(t, "ListAccountTransfers", request, &page) && !page.IsStale {
		t.Error("the account history lacks is_stale")
	}
}

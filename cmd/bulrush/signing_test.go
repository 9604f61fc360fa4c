package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (w *workspace) waitForReason(index int, expectedState string, expectedTexts ...string) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		status, err := w.tryJSONCommand("status --node %s", w.getURL(index))
		for _, expectedText := range expectedTexts {
			if err == nil && (status.State != expectedState || !strings.Contains(status.Reason, expectedText)) {
				return fmt.Errorf("node %d is %s because %q, expected %s because %q",
					index, status.State, status.Reason, expectedState, expectedText)
			}
		}
		return err
	})
}

// waitForResponse polls a path of a node's metrics listener.
func (w *workspace) waitForResponse(index int, path string, expectedCode int, expectedText string) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		response, err := http.Get("http://" + w.getAddress(index, 2) + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && (response.StatusCode != expectedCode || !strings.Contains(string(body), expectedText)) {
			return fmt.Errorf("%s has status %d, expected %d and %q", path, response.StatusCode, expectedCode, expectedText)
		}
		return err
	})
}

// replaceDisk kills a validator and gives it an empty home.
func (w *workspace) replaceDisk(process *exec.Cmd, index int) {
	w.killProcess(process)
	testutil.RequireNoError(w.t, os.RemoveAll(w.getPath(getHome("first", index))))
	w.initializeHome("first", index, fmt.Sprintf("--key %d.key --recover", index))
}

func TestRebuiltSigningStateResumesTheSameChain(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.requireTransfer(w.getURL(0), "payer.key", payee, 5000)
	w.waitForStatus(w.getURL(0), "voting", 1)
	const rebuild = "rebuild-signing-state --response-timeout %s --home "
	getTimeout := func() time.Duration { return w.loadProbe.SelectTimeout(5*time.Second, 15*time.Second) }
	for _, index := range []int{2, 3} {
		w.replaceDisk(processes[index], index)
	}
	for _, index := range []int{2, 3} {
		processes[index] = w.startNode(getHome("first", index))
	}
	w.waitForReason(0, "no_quorum",
		"signing weight 2 of 4", "without signing state: operator-2, operator-3", "rebuild-signing-state")
	w.waitForResponse(0, "/metrics", http.StatusOK, "bulrush_quorum_margin_ratio -0.25\n")
	w.waitForResponse(2, "/readyz/voting", http.StatusServiceUnavailable, "a stalled chain cannot transfer")
	w.requireFailure("was not voting", "status --node %s --wait-for-voting --timeout 300ms", w.getURL(2))

	for _, index := range []int{0, 1} {
		w.killProcess(processes[index])
		w.startNode(getHome("first", index))
		w.waitForSuccess("status --node %s", w.getURL(index))
	}
	w.stopProcess(processes[2])
	w.requireFailure("Weight 1 has not responded: operator-3", rebuild+"first-2", getTimeout())
	w.requireFailure("add --lost operator-3", rebuild+"first-2 --accept-risk", getTimeout())
	w.runCommand(rebuild+"first-2 --accept-risk --lost operator-3", getTimeout())
	w.startNode(getHome("first", 2))
	// Until then node 0 is in the state no_quorum, which the transfer command reports at once.
	w.waitForStatus(w.getURL(0), "voting", 0)
	w.requireTransfer(w.getURL(0), "payer.key", payee, 70)
	w.runCommand("status --node %s --wait-for-voting --timeout %s", w.getURL(3), testTimeout)
	w.waitForResponse(3, "/readyz/voting", http.StatusOK, "voting")
	w.waitForBalance(w.getURL(3), payee, 5070)
	w.requireNoEvidence(0)
}

func (w *workspace) requireNoEvidence(index int) {
	w.t.Helper()
	if evidence := w.runCommand("evidence --node %s --json", w.getURL(index)); evidence != "" {
		w.t.Errorf("a validator equivocated: %s", evidence)
	}
}

func TestTruncatedLogIsDetectedWithoutPeersAndLowersTheMargin(t *testing.T) {
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.requireTransfer(w.getURL(3), "payer.key", payee, 5000)
	for _, process := range processes {
		w.killProcess(process)
	}
	w.requireFailure("intact", "rebuild-signing-state --home first-3 --accept-risk --response-timeout 1ms")
	testutil.RequireNoError(t, os.Truncate(w.getPath("first-3/data/signing/log.batches"), 4096))
	truncated := w.startNode(getHome("first", 3))
	w.waitForReason(3, "catching_up", "another home has the signing lease")
	w.stopProcess(truncated)
	for index := range 3 {
		w.startNode(getHome("first", index))
	}
	w.waitForResponse(0, "/metrics", http.StatusOK, "bulrush_quorum_margin_ratio 0\n")
	w.startNode(getHome("first", 3))
	w.waitForStatus(w.getURL(3), "voting", 1)
	w.waitForResponse(0, "/metrics", http.StatusOK, "bulrush_quorum_margin_ratio 0.25\n")
	w.requireNoEvidence(0)
}

func TestRestoredValidatorReportsNoBalanceBeforeAQuorumOfPeersResponds(t *testing.T) {
	const stopped, lagging, restored = 1, 2, 3
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	dataDirectory, backup := w.getPath(getHome("first", restored)+"/data"), w.getPath("backup")
	w.stopProcess(processes[restored])
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	processes[restored] = w.startNode(getHome("first", restored))
	w.waitForStatus(w.getURL(restored), "voting", 0)
	w.killProcess(processes[lagging])
	w.requireTransfer(w.getURL(restored), "payer.key", payee, 5000)
	w.killProcess(processes[restored])
	w.killProcess(processes[stopped])
	testutil.RequireNoError(t, os.RemoveAll(dataDirectory))
	testutil.RequireNoError(t, os.Rename(backup, dataDirectory))

	w.startNode(getHome("first", lagging))
	w.startNode(getHome("first", restored))
	w.waitForReason(restored, "catching_up", "another home has the signing lease")
	w.requireFailure("catching_up", "account %s --node %s", payee, w.getURL(restored))
	w.startNode(getHome("first", stopped))
	output := w.waitForSuccess("account %s --node %s --json", payee, w.getURL(restored))
	if balance := decodeLines[commandOutput](t, output)[0].Balance; balance != 5000 {
		t.Errorf("the first balance after the restore is %d, expected 5000", balance)
	}
}

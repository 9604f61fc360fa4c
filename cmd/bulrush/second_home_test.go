package main

import (
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const secondHomeIndex = 4

// startSecondHome creates a home with the key of validator 0 at another address, and starts it with flags.
func (w *workspace) startSecondHome(flags string) *exec.Cmd {
	secondHome := getHome("first", secondHomeIndex)
	w.initializeHome("first", secondHomeIndex, "--key 0.key --recover")
	w.editConfig(secondHome, func(settings *config.Config) { settings.Peers.ListenAddress = w.getAddress(secondHomeIndex, 0) })
	return w.startProcess(secondHome, "start --home %s %s", secondHome, flags)
}

func (w *workspace) waitForRole(index int, role string) {
	w.t.Helper()
	w.waitForResponse(index, "/metrics", http.StatusOK, fmt.Sprintf("bulrush_signing_role{role=%q} 1\n", role))
}

func (w *workspace) waitForHolder(holder, standby int) {
	w.t.Helper()
	w.waitForRole(holder, "holder")
	w.waitForStatus(w.getURL(holder), "voting", 0)
	w.waitForReason(standby, "observing", "another home has the signing lease")
}

// The simulator checks the time of a failover. Here it is only logged.
func TestStandbyTakesOverFromAPausedAndFromAKilledHolder(t *testing.T) {
	w := newWorkspace(t)
	w.eraRounds = 256
	processes, _, payee := w.launchFundedNetwork()
	w.waitForRole(0, "holder")
	standby := w.startSecondHome("")
	w.waitForHolder(0, secondHomeIndex)
	w.requireTransfer(w.getURL(secondHomeIndex), "payer.key", payee, 5000)

	failedAt := time.Now()
	testutil.RequireNoError(t, processes[0].Process.Signal(syscall.SIGSTOP))
	w.waitForStatus(w.getURL(secondHomeIndex), "voting", 0)
	t.Logf("the standby voted %s after the pause", time.Since(failedAt))
	testutil.RequireNoError(t, processes[0].Process.Signal(syscall.SIGCONT))
	w.waitForHolder(secondHomeIndex, 0)

	failedAt = time.Now()
	w.killProcess(standby)
	w.waitForStatus(w.getURL(0), "voting", 0)
	t.Logf("the former holder voted %s after the kill", time.Since(failedAt))
	// The remaining quorum includes validator 0.
	w.stopProcess(processes[3])
	w.requireTransfer(w.getURL(0), "payer.key", payee, 1)
	w.requireNoEvidence(1)
}

// Every block needs validator 0, so its restart is a stall that its standby must not end.
func TestHeavyValidatorRestartsBesideItsStandbyAndMovesWithTakeOver(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	for _, weights := range [][]int{{2, 1, 1}, {7, 1, 1}} {
		t.Run(fmt.Sprint(weights), func(t *testing.T) {
			w := newWorkspace(t)
			w.weights = weights
			w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n", w.runCommand("keygen --out payer.key"), initialBalance))
			processes := w.launchNetwork("first", "accounts.csv", 0, 1, 2)
			w.waitForRole(0, "holder")
			standby := w.startSecondHome("")
			w.waitForHolder(0, secondHomeIndex)
			w.killProcess(processes[0])
			w.waitForStatus(w.getURL(1), "no_quorum", 0)
			processes[0] = w.startNode(getHome("first", 0))
			w.waitForHolder(0, secondHomeIndex)

			w.stopProcess(standby)
			w.startProcess("take-over", "start --home %s --take-over", getHome("first", secondHomeIndex))
			w.waitForHolder(secondHomeIndex, 0)
			w.stopProcess(processes[0])
			w.waitForStatus(w.getURL(1), "voting", w.waitForStatus(w.getURL(secondHomeIndex), "voting", 0).Era+1)
			w.requireNoEvidence(1)
		})
	}
}

// A supervisor restarts both homes at once, several times. The quorum needs their key in the last of them.
func TestLongTwoSupervisedHomesSettleOnOneHolder(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.waitForRole(0, "holder")
	processes[secondHomeIndex] = w.startSecondHome("")
	for restartCount := range 5 {
		if restartCount == 4 {
			w.stopProcess(processes[3])
		}
		for _, index := range []int{0, secondHomeIndex} {
			w.killProcess(processes[index])
			processes[index] = w.startNode(getHome("first", index))
		}
		waitUntil(t, func() error {
			first, _ := w.tryJSONCommand("status --node %s", w.getURL(0))
			second, _ := w.tryJSONCommand("status --node %s", w.getURL(secondHomeIndex))
			if states := first.State + " " + second.State; states != "voting observing" && states != "observing voting" {
				return fmt.Errorf("the homes are %s, expected one voting and one observing", states)
			}
			return nil
		})
	}
	w.requireTransfer(w.getURL(1), "payer.key", payee, 5000)
	w.requireNoEvidence(1)
}

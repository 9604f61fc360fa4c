package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/config"
)

const secondHomeIndex = 4

// startSecondHome starts a home with the key of validator 3, and waits until it has disconnected.
func (w *workspace) startSecondHome(advertisedAddress string) *exec.Cmd {
	w.initializeHome("first", secondHomeIndex, "--key 3.key --recover")
	w.editConfig(getHome("first", secondHomeIndex), func(settings *config.Config) {
		settings.Peers.ListenAddress, settings.Peers.AdvertisedAddress = w.getAddress(secondHomeIndex, 0), advertisedAddress
	})
	process := w.startNode(getHome("first", secondHomeIndex))
	waitUntil(w.t, func() error {
		status, err := w.tryJSONCommand("status --node %s", w.getURL(secondHomeIndex))
		if err == nil && !strings.Contains(status.Reason, "has disconnected") {
			return fmt.Errorf("the second home is %s because %q, expected a disconnection", status.State, status.Reason)
		}
		return err
	})
	return process
}

// The quorum needs validator 3 once validator 2 has stopped.
func TestLongSecondHomeAtAnotherAddressLeavesTheConnectionsToTheSigner(t *testing.T) {
	if os.Getenv("BULRUSH_LONG_TESTS") == "" {
		t.Skip("set BULRUSH_LONG_TESTS to run this test")
	}
	w := newWorkspace(t)
	processes, _, _ := w.launchFundedNetwork()
	w.stopProcess(processes[2])
	w.startSecondHome(w.getAddress(secondHomeIndex, 0))
	era := w.waitForStatus(w.getURL(3), "voting", 0).Era
	w.waitForStatus(w.getURL(3), "voting", era+3)
	w.requireNoEvidence(0)
}

func TestLongSecondHomeVotesAfterTheFirstHasStopped(t *testing.T) {
	if os.Getenv("BULRUSH_LONG_TESTS") == "" {
		t.Skip("set BULRUSH_LONG_TESTS to run this test")
	}
	w := newWorkspace(t)
	processes, _, _ := w.launchFundedNetwork()
	w.startSecondHome(w.getAddress(3, 0))
	w.stopProcess(processes[3])
	w.waitForStatus(w.getURL(secondHomeIndex), "voting", 0)
	w.requireNoEvidence(0)
}

package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLongKnownIssueAbstainingSecondHomeReplacesConnections(t *testing.T) {
	if os.Getenv("BULRUSH_LONG_TESTS") == "" {
		t.Skip("set BULRUSH_LONG_TESTS to run this test")
	}
	const duplicateIndex = 4
	w := newWorkspace(t)
	w.launchFundedNetwork()
	w.waitForStatus(w.getURL(3), "voting", 1)
	w.initializeHome("first", duplicateIndex, "--key 3.key --recover")
	w.editConfig(getHome("first", duplicateIndex), func(settings *config.Config) {
		settings.Peers.ListenAddress = w.getAddress(duplicateIndex, 0)
	})
	w.startNode(getHome("first", duplicateIndex))
	testutil.ExpectFailure(t, "an abstaining process replaces the connections of the signing process with its key", func() error {
		for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if status, err := w.tryJSONCommand("status --node %s", w.getURL(3)); err == nil && strings.Contains(status.Reason, "unreachable") {
				return fmt.Errorf("validator 3 is %s: %s", status.State, status.Reason)
			}
		}
		return nil
	})
}

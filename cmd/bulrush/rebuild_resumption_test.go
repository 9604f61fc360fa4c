package main

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Validator 1 returns while the rebuild of validator 0 waits for it. The fetch timeout exceeds that of the test.
func TestLongRebuildEndsOnceTheChainHasResumed(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	w.eraRounds = 1024
	processes, _, _ := w.launchFundedNetwork()
	w.replaceDisk(processes[0], 0)
	w.stopProcess(processes[1])
	w.waitForStatus(w.getURL(2), "no_quorum", 0)
	rebuild := w.startProcess("rebuild", "rebuild-signing-state --home first-0 --accept-risk --fetch-timeout 1h")
	w.startNode(getHome("first", 1))
	// On a slow machine, the rebuild can also succeed before the chain resumes.
	timer := time.AfterFunc(testTimeout, func() { _ = rebuild.Process.Kill() })
	err := rebuild.Wait()
	if output := w.readFile("rebuild.log"); !timer.Stop() || (err != nil && !strings.Contains(output, "a quorum is still signing")) {
		t.Errorf("the command ended with error %v after it printed %q, expected a refusal within %s", err, output, testTimeout)
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// buildNextVersion returns an executable that also implements the next rules version, with the same rules.
func (w *workspace) buildNextVersion() string {
	const original = "LatestRulesVersion = "
	sourcePath, err := filepath.Abs("../../internal/chain/rules.go")
	testutil.RequireNoError(w.t, err)
	source, err := os.ReadFile(sourcePath)
	testutil.RequireNoError(w.t, err)
	w.writeFile("rules.go", strings.Replace(string(source), original, original+"1 + ", 1))
	w.writeFile("overlay.json", fmt.Sprintf(`{"Replace": {%q: %q}}`, sourcePath, w.getPath("rules.go")))
	if output, err := exec.Command("go", "build", "-overlay", w.getPath("overlay.json"), "-o", w.getPath("next"), ".").CombinedOutput(); err != nil {
		w.t.Fatalf("build the next version: %v: %s", err, output)
	}
	return w.getPath("next")
}

// startPayments pays through the nodes at urls until the result is called, which returns the number of final transfers.
func (w workspace) startPayments(urls []string) (stop func() int) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	finalCount := 0
	group.Go(func() {
		for !isStopped.Load() {
			var report struct{ Offered, Final int }
			output, err := w.tryCommand("load --node %s --key payer.key --rate 200 --duration 2s --json", strings.Join(urls, ","))
			if err != nil || json.Unmarshal([]byte(output), &report) != nil || report.Final != report.Offered {
				w.t.Errorf("load printed %s with error %v, expected only final transfers", output, err)
				return
			}
			finalCount += report.Final
		}
	})
	return func() int {
		isStopped.Store(true)
		group.Wait()
		return finalCount
	}
}

func TestLongNextRulesVersionRollsThroughSevenValidatorsUnderLoad(t *testing.T) {
	testutil.RequireLongTests(t)
	const lastIndex = 6
	w := newWorkspace(t)
	nextExecutable := w.buildNextVersion()
	w.eraRounds, w.snapshotInterval = 64, 64
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n", w.runCommand("keygen --out payer.key"), int64(1)<<40))
	processes := w.launchNetwork("first", "accounts.csv", 0, 1, 2, 3, 4, 5, lastIndex)
	var urls []string
	for index := range lastIndex + 1 {
		w.waitForRole(index, "holder")
		urls = append(urls, w.getURL(index))
	}
	w.executable = nextExecutable
	stopPayments := w.startPayments(urls)
	defer stopPayments()
	readLog := func(index int) string {
		content, err := os.ReadFile(w.getPath(getHome("first", index) + ".log"))
		testutil.RequireNoError(t, err)
		return string(content)
	}
	activation := fmt.Sprint("rules_version=", chain.LatestRulesVersion+1)
	for index := range lastIndex + 1 {
		// Five-sixths of the weight are six validators.
		if index == lastIndex {
			w.waitForStatus(urls[index], "upgrade_required", 0)
		} else if strings.Contains(readLog(0), activation) {
			t.Fatalf("%d validators have activated the next version, expected %d", index, lastIndex)
		}
		w.stopProcess(processes[index])
		logLength := len(readLog(index))
		processes[index] = w.startNode(getHome("first", index))
		w.waitForRole(index, "holder")
		w.waitForStatus(urls[index], "voting", 0)
		if log := readLog(index)[logLength:]; strings.Contains(log, "role=resumed") && !w.loadProbe.WasBusy() {
			t.Errorf("validator %d has resumed its lease, which shows a stall: %s", index, log)
		}
	}
	w.requireTransfer(urls[lastIndex], "payer.key", w.runCommand("keygen --out payee.key"), 5000)
	if finalCount := stopPayments(); finalCount == 0 || !strings.Contains(readLog(lastIndex), activation) {
		t.Errorf("%d transfers are final, expected some, and %s in the last validator's log", finalCount, activation)
	}
	w.requireNoEvidence(0)
}

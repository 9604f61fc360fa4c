package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// One validator is absent, so the chain needs the moved one.
func TestMovedHomeSignsInAStallOnlyAfterAConfirmation(t *testing.T) {
	testutil.RequireLongTests(t)
	const absent, moved, remedy = 2, 3, "confirm-moved-home"
	w := newWorkspace(t)
	processes, _, _ := w.launchFundedNetwork()
	w.killProcess(processes[absent])
	nodeHome := getHome("first", moved)
	directory := w.getPath(nodeHome + "/data/signing")
	replaceFiles := func() {
		testutil.RequireNoError(t, os.Rename(directory, directory+".old"))
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
		testutil.RequireNoError(t, os.RemoveAll(directory+".old"))
	}
	overwriteFiles := func() {
		paths, _ := filepath.Glob(directory + "/*")
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	requireSigning := func() {
		processes[moved] = w.startNode(nodeHome)
		w.waitForStatus(w.getURL(moved), "voting", w.waitForStatus(w.getURL(moved), "voting", 0).Era+1)
	}

	w.waitForStatus(w.getURL(moved), "voting", 1)
	for index, copyFiles := range []func(){replaceFiles, overwriteFiles} {
		if index == 0 {
			w.stopProcess(processes[moved])
		} else {
			w.killProcess(processes[moved])
		}
		copyFiles()
		process := w.startNode(nodeHome)
		w.waitForReason(moved, "catching_up", remedy)
		w.stopProcess(process)
		w.runCommand("%s --home %s", remedy, nodeHome)
		requireSigning()
	}
	w.requireNoEvidence(0)
}

// Validators 2 and 3 return from backups that lack a final payment, together with validator 1, which never saw it.
func TestRestoredThirdWaitsAndKeepsAFinalPayment(t *testing.T) {
	testutil.RequireLongTests(t)
	const intact, absent = 0, 1
	w := newWorkspace(t)
	w.eraRounds = 256
	processes, _, payee := w.launchFundedNetwork()
	restored := []int{2, 3}
	for _, index := range []int{absent, 2, 3} {
		w.stopProcess(processes[index])
	}
	for _, index := range restored {
		nodeHome := getHome("first", index)
		testutil.RequireNoError(t, os.CopyFS(w.getPath(nodeHome+".backup"), os.DirFS(w.getPath(nodeHome+"/data"))))
		processes[index] = w.startNode(nodeHome)
	}
	for _, index := range []int{intact, 2, 3} {
		w.waitForStatus(w.getURL(index), "voting", 0)
	}
	w.requireTransfer(w.getURL(2), "payer.key", payee, 5000)
	for _, index := range []int{intact, 2, 3} {
		w.killProcess(processes[index])
	}
	for _, index := range restored {
		nodeHome := w.getPath(getHome("first", index))
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(nodeHome+"/data"), os.Rename(nodeHome+".backup", nodeHome+"/data")))
	}
	for _, index := range []int{absent, 2, 3} {
		processes[index] = w.startNode(getHome("first", index))
	}
	for _, index := range restored {
		w.waitForRole(index, "needs_override")
	}

	w.startNode(getHome("first", intact))
	w.stopProcess(processes[2])
	w.runCommand("rebuild-signing-state --home first-2 --accept-risk --lost operator-3 --response-timeout %s", testTimeout)
	w.startNode(getHome("first", 2))
	for index := range 4 {
		w.waitForStatus(w.getURL(index), "voting", 0)
		w.waitForBalance(w.getURL(index), payee, 5000)
	}
	w.requireNoEvidence(intact)
}

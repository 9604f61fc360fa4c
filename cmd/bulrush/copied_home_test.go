package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// One validator is absent, so the chain needs the moved one.
func TestMovedHomeSignsInAStallOnlyAfterAConfirmation(t *testing.T) {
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

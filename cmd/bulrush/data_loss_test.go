package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const archiveIndex = 4

func (w *workspace) removeData(index int, directories ...string) {
	for _, directory := range directories {
		testutil.RequireNoError(w.t, os.RemoveAll(w.getPath(getHome("first", index)+"/data/"+directory)))
	}
}

// damageFiles changes one bit in the middle of each file in the data directory that matches pattern.
func (w *workspace) damageFiles(index int, pattern string) {
	paths, _ := filepath.Glob(w.getPath(getHome("first", index) + "/data/" + pattern))
	if len(paths) == 0 {
		w.t.Fatalf("no file of node %d matches %s", index, pattern)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(w.t, err)
		content[len(content)/2] ^= 1
		testutil.RequireNoError(w.t, os.WriteFile(path, content, 0o600))
	}
}

// waitForOutput runs a command until it succeeds and prints expectedText.
func (w *workspace) waitForOutput(expectedText, format string, arguments ...any) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		output, err := w.tryCommand(format+" --genesis first/genesis.json", arguments...)
		if err == nil && !strings.Contains(output, expectedText) {
			return fmt.Errorf("output is %q, expected it to contain %q", output, expectedText)
		}
		return err
	})
}

func TestNetworkResumesAfterMostValidatorsLoseData(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	var balance uint64
	for _, loseData := range []func(index int){
		func(index int) { w.removeData(index, "blocks") },
		func(index int) { w.removeData(index, "ledger", "index") },
		func(index int) { w.damageFiles(index, "blocks/*") },
		func(index int) { w.removeData(index, "blocks", "ledger") },
	} {
		balance += 5000
		w.requireTransfer(w.getURL(3), "payer.key", payee, 5000)
		for index := range 3 {
			w.killProcess(processes[index])
		}
		for index := range 3 {
			loseData(index)
			processes[index] = w.startNode(getHome("first", index))
		}
		for index := range 4 {
			w.waitForStatus(w.getURL(index), "voting", 0)
			w.waitForBalance(w.getURL(index), payee, balance)
		}
	}
	w.requireTransfer(w.getURL(0), "payer.key", payee, 1)
}

func TestArchiveServesItsBlocksAfterItsNetworkHasEnded(t *testing.T) {
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.initializeHome("first", archiveIndex, "--archive")
	processes[archiveIndex] = w.startNode(getHome("first", archiveIndex))
	url := w.getURL(archiveIndex)
	w.waitForStatus(url, "observing", 0)
	paid := w.requireTransfer(url, "payer.key", payee, 5000)
	for _, process := range processes {
		w.killProcess(process)
	}
	for _, lost := range [][]string{nil, {"index"}, {"ledger"}, {"index", "ledger"}} {
		w.removeData(archiveIndex, lost...)
		process := w.startNode(getHome("first", archiveIndex))
		w.waitForOutput("applied", "lookup %s --node %s", paid.ID, url)
		w.waitForOutput(paid.ID, "blocks --to %d --node %s", paid.Height, url)
		w.waitForOutput(paid.ID, "history %s --to %d --node %s", payee, paid.Height, url)
		w.waitForOutput("", "proof %s --out proof.json --node %s", paid.ID, url)
		w.waitForOutput("applied", "verify proof.json")
		w.requireFailure("catching_up", "lookup %s --node %s --timeout %s --genesis first/genesis.json",
			chain.Hash{1}, url, w.loadProbe.SelectTimeout(time.Second, 30*time.Second))
		w.killProcess(process)
	}
}

// No validator runs, so only the other archive has the lost blocks.
func TestArchiveFillsItsGapFromAnotherArchive(t *testing.T) {
	testutil.RequireLongTests(t)
	const sourceIndex = archiveIndex + 1
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	paid := w.requireTransfer(w.getURL(0), "payer.key", payee, 5000)
	era := w.waitForStatus(w.getURL(0), "voting", 0).Era
	for _, index := range []int{archiveIndex, sourceIndex} {
		w.initializeHome("first", index, "--archive")
		processes[index] = w.startNode(getHome("first", index))
	}
	url := w.getURL(archiveIndex)
	w.waitForStatus(url, "observing", era+3)
	w.stopProcess(processes[archiveIndex])
	w.waitForStatus(w.getURL(sourceIndex), "observing", w.waitForStatus(w.getURL(0), "voting", 0).Era+1)
	for index := range archiveIndex {
		w.killProcess(processes[index])
	}
	w.damageFiles(archiveIndex, "blocks/*.active")
	w.removeData(archiveIndex, "index")
	process := w.startNode(getHome("first", archiveIndex))
	w.waitForMetric(archiveIndex, "bulrush_block_file_repairs_total 1\n")
	w.stopProcess(process)
	segments, _ := filepath.Glob(w.getPath(getHome("first", archiveIndex) + "/data/blocks/*.blocks"))
	testutil.RequireNoError(t, os.Remove(segments[0]))

	configPath := w.getPath(getHome("first", archiveIndex) + "/config.toml")
	settings, err := config.Load(configPath)
	testutil.RequireNoError(t, err)
	settings.Storage.ArchiveSources = []string{w.getURL(0), w.getURL(sourceIndex) + "/"}
	testutil.RequireNoError(t, settings.Save(configPath))
	w.startNode(getHome("first", archiveIndex))
	w.waitForMetric(archiveIndex, "bulrush_archive_missing_blocks 0\n")
	w.waitForOutput(paid.ID, "history %s --to %d --node %s", payee, paid.Height, url)
	output, err := os.ReadFile(w.getPath(getHome("first", archiveIndex) + ".log"))
	if err != nil || !strings.Contains(string(output), "the archive lacks blocks") {
		t.Errorf("the log has no warning of the gap, with error %v", err)
	}
}

func (w *workspace) waitForMetric(index int, expectedLine string) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		response, err := http.Get("http://" + w.getAddress(index, 2) + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(body), expectedLine) {
			return fmt.Errorf("the metrics lack %q", expectedLine)
		}
		return err
	})
}

func TestExportRefusesAHomeThatLostFinalBlocks(t *testing.T) {
	w := newWorkspace(t)
	processes, _, _ := w.launchFundedNetwork()
	w.waitForStatus(w.getURL(0), "voting", 2)
	w.killProcess(processes[0])
	w.removeData(0, "blocks", "ledger")
	home := getHome("first", 0)
	w.requireFailure("its accounts and blocks now end at height 0", "export --home %s --out export.csv", home)
	w.runCommand("discard-signing-state --home %s", home)
	w.runCommand("export --home %s --out export.csv", home)
}

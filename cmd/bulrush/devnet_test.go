package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startDevnet starts or resumes the devnet of the workspace and waits until it is ready.
func (w *workspace) startDevnet(validatorCount int) (process *exec.Cmd, manifest devnet.Manifest) {
	w.t.Helper()
	manifestPath := w.getPath("net/devnet.json")
	testutil.RequireNoError(w.t, os.RemoveAll(manifestPath))
	process = w.startProcess("devnet", "devnet --dir net --validators %d --base-port %d", validatorCount, w.basePort)
	waitUntil(w.t, func() error {
		content, err := os.ReadFile(manifestPath)
		return errors.Join(err, json.Unmarshal(content, &manifest))
	})
	if len(manifest.Validators) != validatorCount || len(manifest.Accounts) < 4 {
		w.t.Fatalf("manifest is %+v", manifest)
	}
	return process, manifest
}

func killDevnetNode(t *testing.T, node devnet.Node) {
	t.Helper()
	testutil.RequireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, func() error { return checkExited(node) })
}

func checkExited(node devnet.Node) error {
	if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("process %d of %s still exists", node.PID, node.Home)
	}
	return nil
}

func TestDevnetOutlivesNodesAndResumes(t *testing.T) {
	w := newWorkspace(t)
	recipient := w.runCommand("keygen --out payee.key")
	process, manifest := w.startDevnet(4)
	nodes, keyFile := manifest.Validators, manifest.Accounts[0].KeyFile
	w.requireTransfer(nodes[1].APIURL, keyFile, recipient, 5000)
	w.requireFailure("in use by another process", "start --home net/validator-0")
	w.requireFailure("in use by another process", "devnet --dir net")

	killDevnetNode(t, nodes[0])
	w.requireTransfer(nodes[1].APIURL, keyFile, recipient, 300)
	w.requireFailure(nodes[0].APIURL, "status --node %s", nodes[0].APIURL)
	w.stopProcess(process)
	for _, node := range append(nodes, manifest.Archive) {
		testutil.RequireNoError(t, checkExited(node))
	}
	w.requireFailure("has 4 validators, not 5", "devnet --dir net --validators 5")

	process, _ = w.startDevnet(4)
	w.requireTransfer(nodes[0].APIURL, keyFile, recipient, 20)
	// The nodes of a killed devnet stop by themselves.
	w.killProcess(process)
	w.startDevnet(4)
	for _, node := range append(nodes, manifest.Archive) {
		w.waitForBalance(node.APIURL, recipient, 5320)
	}
}

// startLoad pays from every listed account through all validators. The returned function stops it and returns the results.
func startLoad(t *testing.T, manifest *devnet.Manifest) (stopLoad func() []client.Result) {
	network, err := client.LoadGenesis(manifest.GenesisFile)
	testutil.RequireNoError(t, err)
	loadConfig := client.Config{Network: network}
	for _, node := range manifest.Validators {
		loadConfig.Nodes = append(loadConfig.Nodes, node.APIURL)
	}
	loadClient, err := client.New(loadConfig)
	testutil.RequireNoError(t, err)
	var senders sync.WaitGroup
	var isStopped atomic.Bool
	var mutex sync.Mutex
	var results []client.Result
	for _, account := range manifest.Accounts {
		key, err := client.LoadKey(account.KeyFile)
		testutil.RequireNoError(t, err)
		wallet := loadClient.NewWallet(key)
		senders.Go(func() {
			for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				result, err := wallet.Send(t.Context(), manifest.Accounts[0].Address, 1, client.SubmitOptions{Timeout: testTimeout})
				if err != nil || result.Status != client.StatusFinal {
					t.Errorf("transfer has result %+v and error %v", result, err)
					return
				}
				mutex.Lock()
				results = append(results, result)
				mutex.Unlock()
			}
		})
	}
	stopLoad = sync.OnceValue(func() []client.Result {
		isStopped.Store(true)
		senders.Wait()
		loadClient.Close()
		return results
	})
	t.Cleanup(func() { stopLoad() })
	return stopLoad
}

func TestSevenValidatorsKeepOneOrderAcrossRestarts(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	_, manifest := w.startDevnet(7)
	nodes := manifest.Validators
	stopLoad := startLoad(t, &manifest)
	era := w.waitForStatus(nodes[0].APIURL, "voting", 1).Era
	// The first pair misses an era change. The second returns at once, and the first must vote meanwhile.
	for _, outage := range []struct {
		nodes    []devnet.Node
		eraCount uint64
	}{{nodes[1:3], 1}, {nodes[5:7], 0}} {
		for _, node := range outage.nodes {
			killDevnetNode(t, node)
		}
		w.waitForStatus(nodes[0].APIURL, "voting", era+outage.eraCount)
		for _, node := range outage.nodes {
			w.startNode(node.Home)
		}
		for _, node := range outage.nodes {
			era = w.waitForStatus(node.APIURL, "voting", era+outage.eraCount).Era
		}
	}
	w.waitForStatus(nodes[0].APIURL, "voting", era+1)

	results, lastHeight := stopLoad(), client.Height(0)
	for _, result := range results {
		lastHeight = max(lastHeight, result.Height)
	}
	var order string
	waitUntil(t, func() (err error) {
		order, err = w.tryCommand("blocks --node %s --from 1 --to %d --json", manifest.Archive.APIURL, lastHeight)
		return err
	})
	blocks := strings.Split(order, "\n")
	if len(blocks) != int(lastHeight) || len(results) < 50 {
		t.Fatalf("archive lists %d of %d blocks, with %d transfers sent", len(blocks), lastHeight, len(results))
	}
	for _, result := range results {
		if id := result.ID.String(); strings.Count(order, id) != 1 || !strings.Contains(blocks[result.Height-1], id) {
			t.Errorf("transfer %s is not in the order exactly once, at height %d", id, result.Height)
		}
	}
	for _, node := range nodes {
		w.waitForStatus(node.APIURL, "voting", era+1)
		if nodeOrder := w.runCommand("blocks --node %s --from 1 --to %d --json", node.APIURL, lastHeight); nodeOrder != order {
			t.Errorf("%s has another order than the archive", node.Home)
		}
		if evidence := w.runCommand("evidence --node %s --json", node.APIURL); evidence != "" {
			t.Errorf("%s holds evidence: %s", node.Home, evidence)
		}
	}
}

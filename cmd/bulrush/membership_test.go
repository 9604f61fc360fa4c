package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// submitChange repeats a command that submits a change while a busy machine makes validators seem inactive.
func (w *workspace) submitChange(format string, arguments ...any) (output string) {
	w.t.Helper()
	var err error
	waitUntil(w.t, func() error {
		if output, err = w.tryCommand(format, arguments...); err != nil && strings.Contains(err.Error(), "no_active_quorum") && w.loadProbe.WasBusy() {
			w.t.Logf("repeating on a busy machine: %v", err)
			return err
		}
		return nil
	})
	testutil.RequireNoError(w.t, err)
	return output
}

// applyChange proposes actions on a devnet, signs them with two governance keys and submits them.
func (w *workspace) applyChange(url, path, actions string) string {
	w.t.Helper()
	w.runCommand("governance propose --node %s --out %s %s", url, path, actions)
	w.runCommand("governance sign %s --key net/governance/governance-0.key", path)
	w.requireFailure("(under_signed)", "governance submit %s --node %s", path, url)
	w.runCommand("governance sign %s --key net/governance/governance-2.key", path)
	return w.submitChange("governance submit %s --node %s", path, url)
}

// waitForEpoch waits until the node has applied a change that another node has reported.
func (w *workspace) waitForEpoch(url string, epoch int) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		output, err := w.tryCommand("validators --node %s", url)
		if err == nil && !strings.HasPrefix(output, fmt.Sprintf("epoch %d,", epoch)) {
			return fmt.Errorf("%s lists %s, expected epoch %d", url, output, epoch)
		}
		return err
	})
}

// waitForValidators waits until the node lists exactly the validators with names, each with a release and a block.
func (w *workspace) waitForValidators(url string, names ...string) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		output, err := w.tryCommand("validators --node %s --json", url)
		var listed []string
		for line := range strings.Lines(output) {
			var validator client.Validator
			if json.Unmarshal([]byte(line), &validator) == nil && validator.Version != "" && validator.ProposedBlocks != 0 {
				listed = append(listed, validator.Name)
			}
		}
		if err == nil && (strings.Count(output, "\n") != len(names)-1 || fmt.Sprint(listed) != fmt.Sprint(names)) {
			return fmt.Errorf("%s lists %s, expected %v", url, output, names)
		}
		return err
	})
}

func requirePage(t *testing.T, url, expected string) {
	t.Helper()
	response, err := http.Get(url)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), expected) {
		t.Errorf("%s has error %v, or lacks %q:\n%s", url, err, expected, body)
	}
}

func TestValidatorsKeysAndParametersChangeOnALiveChain(t *testing.T) {
	w := newWorkspace(t)
	_, manifest := w.startDevnet(4)
	nodes, archiveURL, keyFile := manifest.Validators, manifest.Archive.APIURL, manifest.Accounts[1].KeyFile
	joinerURL, recipient := fmt.Sprintf("http://127.0.0.1:%d", w.basePort+21), w.runCommand("keygen --out payee.key")
	early := w.requireTransfer(archiveURL, keyFile, recipient, 5000)
	stopLoad := startLoad(t, &manifest)

	w.runCommand("keygen --out joiner.key")
	w.writeFile("joiner.json", w.runCommand("genesis register --key joiner.key --chain devnet --name joiner --address 127.0.0.1:%d", w.basePort+20))
	w.runCommand("init --home joiner --genesis net/genesis.json --key joiner.key --api-address 127.0.0.1:%d --metrics-address 127.0.0.1:%d", w.basePort+21, w.basePort+22)
	w.startNode("joiner")
	w.applyChange(archiveURL, "add.json", "--add joiner.json")
	// A node that is behind the archive accepts the change again, and the command then reports its one result.
	w.waitForEpoch(nodes[0].APIURL, 1)
	w.requireFailure("(replayed)", "governance submit add.json --node %s", nodes[0].APIURL)
	w.waitForStatus(joinerURL, "voting", 0)

	w.runCommand("keygen --out net/validator-1/next.key")
	nextKey, err := os.ReadFile(w.getPath("net/validator-1/next.key"))
	testutil.RequireNoError(t, err)
	w.submitChange("validator rotate-key --node %s --operator-key net/governance/operator-1.key --new-key net/validator-1/next.key", nodes[0].APIURL)
	waitUntil(t, func() error {
		if key, err := os.ReadFile(w.getPath("net/validator-1/node.key")); err != nil || string(key) != string(nextKey) {
			return fmt.Errorf("node.key is not the new key; the error is %w", err)
		}
		return nil
	})
	w.waitForStatus(nodes[1].APIURL, "voting", 0)
	w.submitChange("validator leave --node %s --operator-key net/governance/operator-3.key", joinerURL)
	w.waitForStatus(nodes[3].APIURL, "observing", 0)
	w.waitForValidators(archiveURL, "validator-0", "validator-1", "validator-2", "joiner")
	if count := len(stopLoad()); count < len(manifest.Accounts) {
		t.Fatalf("%d transfers were made during the changes, expected one for each account", count)
	}

	// Every quorum now needs the joiner and the rotated key.
	killDevnetNode(t, nodes[2])
	w.requireTransfer(archiveURL, keyFile, recipient, 1)
	w.requireFailure("the treasury holds", "governance propose --node %s --out refused.json --spend %s=1000000000", archiveURL, recipient)
	w.runCommand("governance propose --node %s --out refused.json --remove validator-0", archiveURL)
	w.runCommand("governance sign refused.json --key net/governance/governance-0.key")
	w.runCommand("governance sign refused.json --key net/governance/governance-1.key")
	w.waitForStatus(joinerURL, "voting", w.waitForStatus(joinerURL, "voting", 0).Era+1)
	// On a busy machine the node can be behind. It then accepts the change, and the command names the cause at its timeout.
	_, err = w.tryCommand("governance submit refused.json --node %s --timeout 30s", joinerURL)
	isRefused := strings.Contains(fmt.Sprint(err), "change does not apply now (no_active_quorum)")
	if !isRefused && (!w.loadProbe.WasBusy() || !strings.Contains(fmt.Sprint(err), "no_active_quorum")) {
		t.Errorf("the error of the removal is %v, expected a refusal with no_active_quorum", err)
	}
	if output := w.applyChange(joinerURL, "remove.json", "--remove validator-2 --set-parameter transfer_fee=3 --spend "+recipient+"=2"); !strings.Contains(output, "%: applied at height") {
		t.Errorf("the output has no result of the spend:\n%s", output)
	}
	w.requireFailure("%: applied at height", "governance submit remove.json --node %s", joinerURL)
	w.waitForEpoch(archiveURL, 4)
	late := w.requireTransfer(archiveURL, keyFile, recipient, 1)
	w.waitForBalance(archiveURL, recipient, 5004)
	requirePage(t, joinerURL, "<td>joiner</td>")
	requirePage(t, nodes[0].MetricsURL+"/peers", `bulrush_validator_missed_turns_total{validator="joiner"}`)

	for id, fee := range map[string]string{early.ID: `"fee":1`, late.ID: `"fee":3`} {
		w.runCommand("proof %s --node %s --genesis net/genesis.json --out proof.json", id, archiveURL)
		if output := w.runCommand("verify proof.json --genesis net/genesis.json --json"); !strings.Contains(output, fee) {
			t.Errorf("verify prints %s, expected %s", output, fee)
		}
	}
	for _, address := range []string{recipient, transfer.TreasuryAddress.String()} {
		w.runCommand("statement %s --node %s --genesis net/genesis.json", address, archiveURL)
	}

	// A higher minimum balance locks no further funds of an existing account.
	w.applyChange(archiveURL, "minimum.json", "--set-parameter minimum_balance=100000")
	payment := w.requireTransfer(archiveURL, "payee.key", manifest.Accounts[0].Address, 1)
	w.requireFailure("below_minimum_balance", "transfer --node %s --key %s --to %s --amount 5000", archiveURL, keyFile, w.runCommand("keygen --out small.key"))

	w.applyChange(archiveURL, "halt.json", "--halt")
	for _, url := range []string{joinerURL, archiveURL} {
		w.waitForStatus(url, "halted", 0)
		// The last block of a halted chain is never too old.
		output := w.runCommand("account %s --node %s --genesis net/genesis.json --max-block-age 1ms --json", recipient, url)
		if !strings.Contains(output, `"balance":5000,"spendable_balance":4000`) {
			t.Errorf("%s gives %s, expected the balance 5000, of which 4000 is spendable", url, output)
		}
	}
	if output := w.runCommand("statement %s --node %s --genesis net/genesis.json --json", recipient, archiveURL); !strings.Contains(output, payment.ID) {
		t.Errorf("the statement of the halted chain lacks transfer %s:\n%s", payment.ID, output)
	}
	w.requireFailure("halted", "transfer --node %s --key %s --to %s --amount 1 --timeout 2s", archiveURL, keyFile, recipient)
}

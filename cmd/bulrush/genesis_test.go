package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// registerValidators returns the registration files of one validator of the chain "test" for each of weights.
func (w *workspace) registerValidators(weights ...int) (paths string) {
	for index, weight := range weights {
		_, _ = w.tryCommand("keygen --out %d.key", index) // The key may exist.
		w.writeFile(fmt.Sprint(index, ".json"), w.runCommand(
			"genesis register --key %d.key --chain test --name operator-%[1]d --address %s --weight %d", index, w.getAddress(index, 0), weight))
		paths += fmt.Sprintf(" %d.json", index)
	}
	return paths
}

func requireMatch(t *testing.T, output, pattern string) []string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("the output does not match %q:\n%s", pattern, output)
	}
	return match
}

func TestHeavyValidatorAmongFourNeedsAFlag(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("accounts.csv", "address,balance\r"+w.runCommand("keygen --out payer.key")+",6000000\r")
	const build = "genesis build --chain test --accounts accounts.csv --out %s %s"
	w.requireFailure("it can fork the chain; have it register again", build, "third", w.registerValidators(2, 2, 2, 3))
	paths := w.registerValidators(1, 1, 1, 1000000)
	w.requireFailure("--allow-heavy-validator", build, "sole", paths)
	w.runCommand(build+" --allow-heavy-validator", "sole", paths)
	requireMatch(t, w.runCommand("genesis validate sole/genesis.json"), "warning: operator-3 .* finalizes blocks alone")
	w.runCommand(build, "below-a-third", w.registerValidators(2, 2, 3, 3))
	requireMatch(t, w.runCommand(build, "three", w.registerValidators(1, 1, 1)), "warning: operator-0 holds a third")
}

func TestGenesisParametersArePrintedAndChecked(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("accounts.csv", "address,balance\n"+w.runCommand("keygen --out payer.key")+",6000000\n")
	build := "genesis build --chain test --accounts accounts.csv" + w.registerValidators(1) + " --out %s"
	for flags, expectedText := range map[string]string{
		"--minimum-balance 900000000":  "the supply is only 6000000",
		"--transfer-fee 6000000":       "the supply is only 6000000",
		"--expiry-window-seconds 0":    "--expiry-window-seconds is 0",
		"--expiry-window-seconds 3601": "expiry_window_seconds is 3601",
		"--replay-capacity 1":          "replay_capacity is 1",
	} {
		w.requireFailure(expectedText, build+" %s", "first", flags)
	}
	const flags, chainIDPattern = " --transfer-fee 7 --expiry-window-seconds 20 --replay-capacity 4000", `chain id +(\w+)`
	w.runCommand(build+flags, "first")
	output := w.runCommand("genesis validate first/genesis.json")
	requireMatch(t, output, `(?s)minimum_balance +1000\n.*transfer_fee +7\nexpiry_window_seconds +20\nreplay_capacity +4000 \(200 transfers/s`)
	if chainID := requireMatch(t, output, chainIDPattern)[1]; requireMatch(t, w.runCommand(build+flags, "second"), chainIDPattern)[1] == chainID {
		t.Errorf("two builds have the chain id %s", chainID)
	}
	w.writeFile("first/genesis.json", strings.Replace(w.readFile("first/genesis.json"), `"minimum_balance": 1000`, `"minimum_balance": 900000000`, 1))
	w.requireFailure("the supply is only 6000000", "genesis validate first/genesis.json")
}

func TestExportedHomesNeverSignAgainAndAnOutdatedExportIsRefused(t *testing.T) {
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.stopProcess(processes[0])
	w.runCommand("export --home first-0 --out draft.csv --draft")
	w.requireFailure("no such file", "export --home first-0 --out absent/export.csv")
	processes[0] = w.startNode("first-0")
	for index := range 4 {
		w.waitForRole(index, "holder")
	}
	hashes := map[int]string{}
	for index := range 4 {
		if index == 1 {
			w.requireTransfer(w.getURL(3), "payer.key", payee, 5000)
		}
		w.stopProcess(processes[index])
		hashes[index] = requireMatch(t, w.runCommand("export --home first-%d --out export-%[1]d.csv", index), `commit hash +(\w+)`)[1]
	}

	const register = "genesis register --key 3.key --chain second --name a --address %s --export %s"
	w.requireFailure("is a draft", register, w.getAddress(3, 0), "draft.csv")
	w.writeFile("second.json", w.runCommand(register, w.getAddress(3, 0), "export-3.csv"))
	const build = "genesis build --chain second --out second second.json --accounts %s --commit-hash %s"
	w.requireFailure("is a draft", build, "draft.csv", hashes[3])
	w.requireFailure("but the export is of chain first", build, "export-0.csv", hashes[3])
	w.requireFailure("is outdated", build, "export-0.csv", hashes[0])
	highestIndex, _ := w.selectHighestExport(2, 3)
	w.writeFile("alone.json", w.runCommand("genesis register --key 3.key --chain second --name a --address %s", w.getAddress(3, 0)))
	w.requireFailure("weight 1 of 4 have exported", strings.Replace(build, "second.json", "alone.json", 1), fmt.Sprintf("export-%d.csv", highestIndex), hashes[highestIndex])
	w.writeFile("other.json", w.runCommand("genesis register --key 2.key --chain second --name b --address %s --export export-2.csv", w.getAddress(2, 0)))
	w.runCommand(build+" other.json", fmt.Sprintf("export-%d.csv", highestIndex), hashes[highestIndex])
	requireMatch(t, w.runCommand("genesis validate second/genesis.json"), "exported commit hash +"+hashes[highestIndex])

	// Neither a reboot, nor a removal of the data, nor an override ends the retirement.
	testutil.RequireNoError(t, os.RemoveAll(w.getPath("first-0/data")))
	w.runCommand("confirm-moved-home --home first-1")
	for index := range 4 {
		w.startNode(getHome("first", index))
	}
	for index := range 4 {
		waitUntil(t, func() error {
			status, err := w.tryJSONCommand("status --node %s", w.getURL(index))
			if err == nil && !strings.Contains(status.Reason, "retired") {
				return fmt.Errorf("node %d is %s because %q, expected it to be retired", index, status.State, status.Reason)
			}
			return err
		})
	}
	if output, err := w.tryCommand("transfer --node %s --key payer.key --to %s --amount 1 --timeout 3s", w.getURL(3), payee); err == nil {
		t.Errorf("the exported chain has finalized a payment: %s", output)
	}
	w.waitForSuccess("blocks --node %s --genesis first/genesis.json --from 1 --to 1", w.getURL(3))
}

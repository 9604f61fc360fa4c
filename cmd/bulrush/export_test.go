package main

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// exportHome writes export-INDEX.csv.
func (w *workspace) exportHome(index int) {
	w.t.Helper()
	w.runCommand("export --home first-%d --out export-%[1]d.csv", index)
}

// selectHighestExport returns the index of the highest export among indexes, and
// the value of --accounts with the flags that build a genesis from all of them.
func (w *workspace) selectHighestExport(indexes ...int) (highestIndex int, arguments string) {
	highestHeight, otherExports := -1, ""
	for _, index := range indexes {
		name := fmt.Sprintf("export-%d.csv", index)
		stated := requireMatch(w.t, w.readFile(name), ` height=(\d+) commit_hash=(\w+)`)
		if height, _ := strconv.Atoi(stated[1]); height > highestHeight {
			highestIndex, highestHeight, arguments = index, height, name+" --commit-hash "+stated[2]
		}
		otherExports += " --other-export " + name
	}
	return highestIndex, arguments + otherExports
}

func TestStandbyCannotContinueTheChainBeyondAnAcceptedExport(t *testing.T) {
	w := newWorkspace(t)
	w.eraRounds = 256
	processes, _, payee := w.launchFundedNetwork()
	for index := range 4 {
		w.waitForRole(index, "holder")
	}
	w.startSecondHome("")
	w.waitForHolder(0, secondHomeIndex)
	w.stopProcess(processes[0])
	w.exportHome(0)
	w.waitForRole(secondHomeIndex, "holder")
	w.requireTransfer(w.getURL(1), "payer.key", payee, 5000)
	w.stopProcess(processes[1])
	w.exportHome(1)

	// Half of the weight has exported, but the standby completes a quorum.
	w.requireTransfer(w.getURL(2), "payer.key", payee, 700)
	w.writeFile("second.json", w.runCommand("genesis register --key 1.key --chain second --name a --address %s", w.getAddress(1, 0)))
	const build = "genesis build --chain second --out %s second.json --accounts %s"
	_, arguments := w.selectHighestExport(0, 1)
	w.requireFailure("export-0.csv does not count: it is of era", build, "second", arguments)
	requireMatch(t, w.runCommand(build+" --accept-risk", "incomplete", arguments), "may omit final transfers")
	w.requireFailure("without --accept-risk", "resolve payment.json --seal export-1.csv.seal --genesis incomplete/genesis.json")

	w.stopProcess(processes[2])
	w.exportHome(2)
	highestIndex, arguments := w.selectHighestExport(0, 1, 2)
	requireMatch(t, w.runCommand(build, "second", arguments), "Weight 2 of 4 signs no later block")
	requireMatch(t, w.readFile(fmt.Sprintf("export-%d.csv", highestIndex)), ",5700\n")
	// The exported homes return, as services do after a reboot.
	for index := range 3 {
		w.startNode(getHome("first", index))
	}
	w.waitForReason(1, "halted", "retired")
	w.waitForReason(2, "halted", "retired")
	w.waitForStatus(w.getURL(3), "no_quorum", 0)
}

func TestOneExportSufficesAfterAHaltButNoneBelowIt(t *testing.T) {
	w := newWorkspace(t)
	governanceKey := w.runCommand("keygen --out governance.key")
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n", governanceKey, initialBalance))
	processes := w.launchNetwork("first", "accounts.csv --governance-key "+governanceKey, 0, 1, 2, 3)
	w.stopProcess(processes[3])
	w.runCommand("governance propose --node %s --genesis first/genesis.json --out halt.json --halt", w.getURL(0))
	w.runCommand("governance sign halt.json --key governance.key")
	w.submitChange("governance submit halt.json --node %s --genesis first/genesis.json", w.getURL(0))
	w.waitForStatus(w.getURL(0), "halted", 0)
	w.stopProcess(processes[0])

	// A node fetches the epochs before the blocks.
	testutil.RequireNoError(t, os.CopyFS(w.getPath("first-3/data/epochs"), os.DirFS(w.getPath("first-0/data/epochs"))))
	w.requireFailure("holds the certificate of height", "export --home first-3 --out export-3.csv")
	w.exportHome(0)
	w.writeFile("second.json", w.runCommand("genesis register --key 0.key --chain second --name a --address %s", w.getAddress(0, 0)))
	_, arguments := w.selectHighestExport(0)
	requireMatch(t, w.runCommand("genesis build --chain second --out second second.json --accounts %s", arguments), "Weight 4 of 4")
}

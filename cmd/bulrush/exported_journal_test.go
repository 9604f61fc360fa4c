package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueLastSealSettlesNoPayJournal(t *testing.T) {
	w := newWorkspace(t)
	payer, payee := w.runCommand("keygen --out payer.key"), w.runCommand("keygen --out payee.key")
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n%s,1000\n", payer, initialBalance, payee))
	w.writeFile("payroll.csv", fmt.Sprintf("address,amount\n%s,10\n", payee))
	// With this window, no block seals a transfer before the export.
	processes := w.launchNetwork("first", "accounts.csv --expiry-window-seconds 3600", 0)
	w.runCommand("transfer --node %s --key payer.key --to %s --amount 5000 --payment-file paid.json --timeout %s", w.getURL(0), payee, testTimeout)
	w.waitForSuccess("pay --node %s --key payer.key --csv payroll.csv --out results.csv", w.getURL(0))
	w.stopProcess(processes[0])
	// A killed run leaves its journal, and no results.
	testutil.RequireNoError(t, os.Remove(w.getPath("results.csv")))

	exported := requireMatch(t, w.runCommand("export --home first-0 --out export.csv"), `commit hash +(\w+)`)
	w.writeFile("second.json", w.runCommand("genesis register --key 0.key --chain second --name a --address %s", w.getAddress(0, 0)))
	w.runCommand("genesis build --chain second --out second second.json --accounts export.csv --commit-hash %s", exported[1])
	const resolve = "resolve %s --seal export.csv.seal --genesis second/genesis.json"
	w.runCommand(resolve, "paid.json")
	testutil.ExpectFailure(t, "only payment files are resolved with the seal of an export", func() error {
		_, err := w.tryCommand(resolve, "results.csv.journal")
		if err != nil && strings.Contains(err.Error(), "is missing or empty") {
			t.Fatal(err)
		}
		return err
	})
}

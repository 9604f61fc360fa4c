package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPayContinuesItsJournalWithTheSealOfAnExport(t *testing.T) {
	t.Run("final", func(t *testing.T) { requireJournalContinuation(t, false) })
	t.Run("pending", func(t *testing.T) { requireJournalContinuation(t, true) })
}

// removeLastResult makes a journal with one transfer and its result what a kill between them leaves.
func (w *workspace) removeLastResult(name string) {
	// The header ends with the record count, the checksum of the records, and its own checksum.
	const recordSize, trailerSize = 54, 16
	contents := []byte(w.readFile(name))
	headerSize := len(contents) - 2*recordSize
	if count := binary.BigEndian.Uint64(contents[headerSize-trailerSize:]); count != 2 {
		w.t.Fatalf("the journal has %d records, expected 2", count)
	}
	transferRecord := contents[headerSize:][:recordSize]
	header := binary.BigEndian.AppendUint64(slices.Clone(contents[:headerSize-trailerSize]), 1)
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(transferRecord))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(header))
	w.writeFile(name, string(header)+string(transferRecord))
}

func requireJournalContinuation(t *testing.T, isPending bool) {
	w := newWorkspace(t)
	payer, payee := w.runCommand("keygen --out payer.key"), w.runCommand("keygen --out payee.key")
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n%s,1000\n", payer, initialBalance, payee))
	w.writeFile("payroll.csv", fmt.Sprintf("address,amount\n%s,10\n", payee))
	// With this window, no block seals a transfer before the export.
	processes := w.launchNetwork("first", "accounts.csv --expiry-window-seconds 3600", 0)
	w.waitForSuccess("pay --node %s --key payer.key --csv payroll.csv --out results.csv --state-dir state", w.getURL(0))
	w.stopProcess(processes[0])
	// A killed run leaves its journal, and no results.
	testutil.RequireNoError(t, os.Remove(w.getPath("results.csv")))
	if isPending {
		w.removeLastResult("results.csv.journal")
		testutil.RequireNoError(t, os.RemoveAll(w.getPath("state")))
	}

	exported := requireMatch(t, w.runCommand("export --home first-0 --out export.csv"), `commit hash +(\w+)`)
	w.launchNetwork("second", "export.csv --commit-hash "+exported[1], 0)
	const pay = "pay --node %s --key payer.key --csv payroll.csv --out results.csv --state-dir state --genesis %s/genesis.json %s"
	w.requireFailure("pass the --seal of its export", pay, w.getURL(0), "second", "")
	w.requireFailure("not the seal of an export", pay, w.getURL(0), "second", "--seal export.csv")
	for _, flags := range []string{"--seal export.csv.seal", "--seal export.csv.seal", ""} {
		requireMatch(t, w.runCommand(pay, w.getURL(0), "second", flags), "1 of 1 row applied")
	}
	requireMatch(t, w.waitForSuccess("account %s --node %s", payee, w.getURL(0)), `balance +1010\n`)
}

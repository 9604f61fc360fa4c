package main

import (
	"testing"
	"time"
)

func TestArchiveOfAnExportedChainAloneProvesPastBalances(t *testing.T) {
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	w.initializeHome("first", 4, "--archive")
	archive := w.startNode(getHome("first", 4))
	w.waitForStatus(w.getURL(4), "observing", 0)
	w.requireTransfer(w.getURL(4), "payer.key", payee, 5000)
	cutoff := time.Now().UTC().Format(time.RFC3339Nano)
	const account = "account %s --at %s --node %s --genesis first/genesis.json --json"
	w.waitForSuccess(account, payee, time.Now().Add(time.Second).UTC().Format(time.RFC3339Nano), w.getURL(4))
	w.stopProcess(archive)
	for _, process := range processes {
		w.stopProcess(process)
	}
	w.startNode(getHome("first", 4))
	w.waitForSuccess("blocks --node %s --genesis first/genesis.json --from 1 --to 1", w.getURL(4))
	w.waitForSuccess(account, payee, cutoff, w.getURL(4))
	requireMatch(t, w.runCommand(account, payee, cutoff, w.getURL(4)), `"balance":5000\b`)
	for _, command := range []string{"statement", "history"} {
		requireMatch(t, w.runCommand("%s %s --until %s --node %s --genesis first/genesis.json --json", command, payee, cutoff, w.getURL(4)), `"amount":5000\b`)
	}
}

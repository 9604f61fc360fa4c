package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPaymentsOfAnExportedChainAreResolvedWithItsLastSeal(t *testing.T) {
	w := newWorkspace(t)
	payer, payee := w.runCommand("keygen --out payer.key"), w.runCommand("keygen --out payee.key")
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n%s,1000\n", payer, initialBalance, payee))
	// With this window, no block seals the transfer before the export.
	processes := w.launchNetwork("first", "accounts.csv --expiry-window-seconds 3600", 0)
	paidOutput := w.runCommand("transfer --node %s --key payer.key --to %s --amount 5000 --payment-file paid.json --timeout %s", w.getURL(0), payee, testTimeout)
	w.stopProcess(processes[0])

	paid, err := client.NewFileStore(w.getPath("paid.json")).Load(t.Context())
	testutil.RequireNoError(t, err)
	key, err := keys.Load(w.getPath("payer.key"))
	testutil.RequireNoError(t, err)
	for name, change := range map[string]func(*client.PaymentRecord){
		"pending.json":   func(record *client.PaymentRecord) { record.Transfer.PaymentID++ },
		"scheduled.json": func(record *client.PaymentRecord) { record.Transfer.ExpiresAt = transfer.MaxExpiry },
		"earlier.json":   func(record *client.PaymentRecord) { record.Transfer.ExpiresAt = 1 },
		"foreign.json":   func(record *client.PaymentRecord) { record.ChainID[0]++ },
	} {
		record := paid
		change(&record)
		(*transfer.Transfer)(&record.Transfer).Sign(record.ChainID, key)
		w.writeFile(name, string(record.EncodeFile()))
	}

	edited := paid
	edited.Transfer.MaxFee++
	w.writeFile("edited.json", string(edited.EncodeFile()))

	exported := requireMatch(t, w.runCommand("export --home first-0 --out export.csv"), `(?s)commit hash +(\w+).*seal root +(\w+)`)
	w.writeFile("second.json", w.runCommand("genesis register --key 0.key --chain second --name a --address %s", w.getAddress(0, 0)))
	output := w.runCommand("genesis build --chain second --out second second.json --accounts export.csv --commit-hash %s", exported[1])
	requireMatch(t, output, "exported seal root +"+exported[2])

	const resolve = "resolve %s --seal %s --genesis %s/genesis.json"
	for name, expected := range map[string]string{
		"pending.json": "expired: the chain was exported", "scheduled.json": "expired: the chain was exported",
		"earlier.json": "expired: the chain was exported", "foreign.json": "but the seal is for chain", "absent.json": "is missing or empty",
		"edited.json": "the stored transfer is damaged",
	} {
		w.requireFailure(expected, resolve, name, "export.csv.seal", "second")
	}
	requireMatch(t, w.runCommand(resolve, "paid.json", "export.csv.seal", "second"), "final in the export: applied at height")
	timeAndFee := requireMatch(t, paidOutput, `time \S+\nfee [1-9]\d*`)[0]
	requireMatch(t, w.runCommand(resolve, "paid.json", "export.csv.seal", "second"), regexp.QuoteMeta(timeAndFee)+`\b`)
	w.requireSealedHistory(requireMatch(t, paidOutput, `height (\d+)`)[1], payer, payee)
	seal, err := os.ReadFile(w.getPath("export.csv.seal"))
	testutil.RequireNoError(t, err)
	// Without its fees and blocks, a seal has the format and the root of an earlier release.
	keyOffset := len(seal) - transfer.KeySize
	w.writeFile("keys.seal", "bulrush seal 1\n"+string(seal[len("bulrush seal 2\n"):][:len(client.Hash{})+transfer.KeySize])+string(seal[keyOffset:]))
	document, _, err := genesis.LoadDocument(w.getPath("second/genesis.json"))
	testutil.RequireNoError(t, err)
	read, err := proof.ReadLastSeal(bytes.NewReader(seal), document.PredecessorSealRoot, document.PredecessorCommit.Hash)
	testutil.RequireNoError(t, errors.Join(err, os.Mkdir(w.getPath("earlier"), 0o700)))
	w.writeFile("earlier/genesis.json", strings.Replace(w.readFile("second/genesis.json"), exported[2], read.Seal.GetRoot().String(), 1))
	w.requireFailure("unknown: ordered", resolve, "paid.json", "keys.seal", "earlier")
	w.requireFailure("unknown: pruned", resolve, "earlier.json", "keys.seal", "earlier")
	w.writeFile("omitting.seal", string(seal[:keyOffset]))
	w.requireFailure("damaged or belongs to another export", resolve, "paid.json", "omitting.seal", "second")
	w.requireFailure("not the seal of an export", resolve, "paid.json", "export.csv", "second")
	w.requireFailure("has no predecessor_seal_root", resolve, "pending.json", "export.csv.seal", "first")
}

// requireSealedHistory reads the payment of 5,000 at height from export.csv.seal, while no node runs.
func (w *workspace) requireSealedHistory(height, payer, payee string) {
	w.t.Helper()
	const flags = " --seal export.csv.seal --genesis second/genesis.json --from %s"
	row := requireMatch(w.t, w.runCommand("history %s --csv"+flags, payee, height), `^time,.*\n[^,]+,`+height+`,0,\w+,applied,\w+,\w+,5000,1,$`)[0]
	if sent := w.runCommand("history %s --csv"+flags, payer, height); sent != row {
		w.t.Errorf("the payer's history is %q, expected %q", sent, row)
	}
	requireMatch(w.t, w.runCommand("history %s --json"+flags, transfer.TreasuryAddress, height), `"collected_fees":1\b`)
	requireMatch(w.t, w.runCommand("blocks --details --json"+flags, height), `"amount":5000\b`)
	w.requireFailure("where the chain ends", "blocks --to 1000000"+flags, height)

	const name = "export.csv.seal" + proof.SealTransfersSuffix
	intact := w.readFile(name)
	w.writeFile(name, intact[:len(intact)-transfer.Size])
	w.requireFailure("damaged or belongs to another export", "history %s"+flags, payee, height)
}

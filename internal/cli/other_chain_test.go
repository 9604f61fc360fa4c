package cli

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestGivenNonceRepeatsNoPaymentOfAnotherChain(t *testing.T) {
	recordFinal := func(record *nonceRecord, signed client.Transfer) {
		record.recordConsumedNonce(client.Result{Status: client.StatusFinal, Transfer: signed})
	}
	for name, example := range map[string]struct {
		prepareRecord func(record *nonceRecord, signed client.Transfer)
		isSent        bool
	}{
		"final": {recordFinal, false},
		"refused": {func(record *nonceRecord, signed client.Transfer) {
			record.beginAttempt(signed)
			record.recordRefusal(signed, true)
		}, false},
		"evicted without a result": {func(record *nonceRecord, signed client.Transfer) {
			for ; signed.Nonce <= maxReleasedCount; signed.Nonce++ {
				record.beginAttempt(signed)
			}
			record.Released = nil
		}, false},
		"final and evicted": {func(record *nonceRecord, signed client.Transfer) {
			for ; signed.Nonce <= maxFinalCount; signed.Nonce++ {
				recordFinal(record, signed)
			}
		}, false},
		"another payment has the nonce": {func(record *nonceRecord, signed client.Transfer) {
			signed.Amount++
			recordFinal(record, signed)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			signed := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
			testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+nonceFileSuffix, func(file *nonceFile) {
				example.prepareRecord(file.findOrAddRecord(client.Hash{1}, signed.Sender), signed)
			}))
			arguments := f.buildTransferArguments(f.url, "--nonce", "0")
			if output, err := f.runCommand(arguments...); (err == nil) != example.isSent || (err != nil && !strings.Contains(err.Error(), "sent nothing")) {
				t.Fatalf("the command printed %q with error %v, expected that it pays: %t", output, err, example.isSent)
			}
			if !example.isSent {
				f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
			}
			if output, err := f.runCommand(arguments...); (err == nil) != example.isSent || (err != nil && output != "") {
				t.Errorf("after an equal payment the command printed %q with error %v, expected a result: %t", output, err, example.isSent)
			}
			f.expectPaidTotal(10)
		})
	}
}

func TestNoRecordOfTheCurrentChainOverridesAnotherChain(t *testing.T) {
	for name, prepareRecord := range map[string]func(*nonceRecord, client.Transfer){
		"evicted final payment": func(record *nonceRecord, _ client.Transfer) {
			record.ProvedNonce = 1
			record.addOwnNonce(0)
		},
		"equal refused payment": func(record *nonceRecord, signed client.Transfer) {
			record.Released = []storedTransfer{buildStoredTransfer(signed)}
		},
		"equal unresolved payment": func(record *nonceRecord, signed client.Transfer) {
			record.Unresolved = []storedTransfer{buildStoredTransfer(signed)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			signed := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
			f.ledger.Order(f.ledger.SignTransfer(0, 0, 3))
			testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+nonceFileSuffix, func(file *nonceFile) {
				file.findOrAddRecord(client.Hash{1}, signed.Sender).beginAttempt(signed)
				prepareRecord(file.findOrAddRecord(f.ledger.Network.ChainID, signed.Sender), signed)
			}))
			if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce", "0")...); err == nil || output != "" {
				t.Errorf("the command printed %q with error %v, expected only an error", output, err)
			}
		})
	}
}

func TestPaymentThatAnotherCommandResentIsNeverRefused(t *testing.T) {
	f := newFixture(t)
	pending := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
	updateRecord := func(update func(*nonceRecord)) {
		testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+".own", func(file *nonceFile) {
			update(file.findOrAddRecord(f.ledger.Network.ChainID, pending.Sender))
		}))
	}
	updateRecord(func(record *nonceRecord) { record.Unresolved = []storedTransfer{buildStoredTransfer(pending)} })
	backend, url := f.startModelNode()
	backend.setFault(faultLostResult, 0)
	expectStatus(t, f.buildCommandPayer(url, ".own")(&client.Transfer{Nonce: 1}), client.StatusUnknown, client.ReasonNoncePruned)
	updateRecord(func(record *nonceRecord) {
		if !record.recordRefusal(pending, false) {
			t.Error("the refusal stands, expected that the resent payment may be accepted")
		}
	})
}

func TestPaymentOfAnotherChainIsNeverStale(t *testing.T) {
	f := newFixture(t)
	earlier := client.Transfer(f.ledger.SignTransfer(0, 0, 10))
	testutil.RequireNoError(t, updateNonceFile(t.Context(), f.keyPath+nonceFileSuffix, func(file *nonceFile) {
		file.findOrAddRecord(client.Hash{1}, earlier.Sender).beginAttempt(earlier)
	}))
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url, "--amount", "3")...)
	if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce", "0")...); err == nil || output != "" {
		t.Errorf("the command printed %q with error %v, expected only an error", output, err)
	}
}

func TestUnreadableNonceFileBlocksAGivenNonce(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root can read a file with mode 0")
	}
	f := newFixture(t)
	testutil.RequireNoError(t, os.WriteFile(f.keyPath+nonceFileSuffix, nil, 0))
	if output, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce", "0")...); !errors.Is(err, os.ErrPermission) {
		t.Errorf("the command printed %q with error %v, expected a permission error", output, err)
	}
}

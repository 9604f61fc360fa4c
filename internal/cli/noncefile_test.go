package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// refusingBackend refuses every transfer with no_quorum.
type refusingBackend struct{ *rpctest.Chain }

func (refusingBackend) Submit(_ context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	for index := range request.Transfers {
		deliver([]api.Result{{RequestIndex: index, Status: api.StatusRefused, Reason: api.ReasonNoQuorum}})
	}
}

func TestRefusedEqualCommandsNeverShareAnID(t *testing.T) {
	for _, firstFlags := range [][]string{nil, {"--nonce", "0"}} {
		for _, isRetriedInOrder := range []bool{true, false} {
			f := newFixture(t)
			url := f.ledger.StartServer(t, rpc.Config{Backend: refusingBackend{f.ledger}}).URL
			f.expectJSON(false, formatLine(`{"status":"refused","nonce":0}`), f.buildTransferArguments(url, firstFlags...)...)
			f.expectJSON(false, formatLine(`{"status":"refused","nonce":1}`), f.buildTransferArguments(url)...)
			if isRetriedInOrder {
				f.expectJSON(true, formatLine(`{"id":%q}`, f.computeID(0)), f.buildTransferArguments(f.url, "--nonce", "0")...)
			}
			f.expectJSON(true, formatLine(`{"id":%q}`, f.computeID(1)), f.buildTransferArguments(f.url, "--nonce", "1")...)
			if isRetriedInOrder {
				f.expectPaidTotal(20)
			} else {
				f.expectJSON(false, formatLine(`{"reason":"stale_nonce"}`), f.buildTransferArguments(f.url, "--nonce", "0")...)
				f.expectPaidTotal(10)
			}
		}
	}
}

func TestCommandNeverReportsAnEarlierPayment(t *testing.T) {
	f := newFixture(t)
	url := f.ledger.StartServer(t, rpc.Config{Backend: laggingBackend{f.ledger}}).URL
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(url, "--nonce", "0")...)
	f.expectJSON(true, formatLine(`{"nonce":1}`), f.buildTransferArguments(url)...)
	// Another machine has no record of either payment.
	arguments := f.buildTransferArguments(url, "--nonce-file", f.keyPath+".other")
	for nonce, reason := range []client.Reason{client.ReasonNonceConflict, client.ReasonStaleNonce} {
		f.expectJSON(false, formatLine(`{"reason":%q,"nonce":%d}`, reason, nonce), arguments...)
	}
	f.expectJSON(true, formatLine(`{"nonce":2}`), arguments...)
	f.expectJSON(false, formatLine(`{"reason":"stale_nonce"}`), append(arguments, "--nonce", "1")...)
	f.expectPaidTotal(30)
}

func TestPaymentThatWasNotSentIsNeverPaid(t *testing.T) {
	t.Cleanup(func() { writeAtomically = fileio.WriteAtomically })
	for _, failsAfterRename := range []bool{false, true} {
		f := newFixture(t)
		writeAtomically = func(path string, writeContent func(io.Writer) error) error {
			if failsAfterRename {
				return errors.Join(fileio.WriteAtomically(path, writeContent), syscall.EIO)
			}
			return syscall.EIO
		}
		output, err := f.runCommand(f.buildTransferArguments(f.url, "--json")...)
		if !errors.Is(err, syscall.EIO) || strings.Contains(err.Error(), "not sent") == failsAfterRename ||
			strings.Contains(output, f.computeID(0)) != failsAfterRename {
			t.Fatalf("with failsAfterRename %t the command printed %q with error %v", failsAfterRename, output, err)
		}
		writeAtomically = fileio.WriteAtomically
		arguments := f.buildTransferArguments(f.url)
		if failsAfterRename {
			arguments = append(arguments, "--nonce", "0")
		}
		f.expectJSON(true, formatLine(`{"nonce":0}`), arguments...)
		f.expectPaidTotal(10)
	}
}

func TestCommandsReplaceNoFileOfAnotherKind(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	otherPath, proofPath := f.keyPath+".json", f.keyPath+".proof"
	testutil.RequireNoError(t, os.WriteFile(otherPath, []byte(`{"version":1}`), 0o600))
	for _, path := range []string{f.keyPath, f.genesisPath, otherPath} {
		expected, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		for _, arguments := range [][]string{
			f.buildTransferArguments(f.url, "--nonce-file", path), f.buildTransferArguments(f.url, "--nonce-file", path, "--nonce", "1"),
			{"proof", f.computeID(0), "--node", f.url, "--out", path},
		} {
			_, err := f.runCommand(arguments...)
			if contents, _ := os.ReadFile(path); err == nil || !bytes.Equal(contents, expected) {
				t.Fatalf("%v ended with error %v and left %q, expected an error and an unchanged file", arguments, err, contents)
			}
		}
	}
	for range 2 {
		f.expectJSON(true, formatLine(`{"amount":10}`), "proof", f.computeID(0), "--node", f.url, "--out", proofPath)
	}
}

func TestAmbiguousJSONFilesAreRefused(t *testing.T) {
	f := newFixture(t)
	proofPath := f.keyPath + ".proof"
	f.expectJSON(true, formatLine(`{"nonce":0}`), f.buildTransferArguments(f.url)...)
	f.expectJSON(true, formatLine(`{"amount":10}`), "proof", f.computeID(0), "--node", f.url, "--out", proofPath)
	verifyArguments := []string{"verify", proofPath, "--genesis", f.genesisPath}
	for _, edit := range []struct {
		path, name, falseValue string
		arguments              []string
	}{
		{proofPath, "amount", "5000", verifyArguments},
		{f.genesisPath, "weight", "9", verifyArguments},
		{f.keyPath, "public_key", strconv.Quote(f.payee), f.buildTransferArguments(f.url)},
		{f.keyPath + nonceFileSuffix, "proved_nonce", "9", f.buildTransferArguments(f.url)},
	} {
		original, err := os.ReadFile(edit.path)
		testutil.RequireNoError(t, err)
		for _, secondName := range []string{edit.name, strings.ToUpper(edit.name)} {
			edited := strings.Replace(string(original), strconv.Quote(edit.name), fmt.Sprintf("%q:%s,%q", edit.name, edit.falseValue, secondName), 1)
			testutil.RequireNoError(t, os.WriteFile(edit.path, []byte(edited), 0o600))
			if _, err := f.runCommand(edit.arguments...); err == nil || !strings.Contains(strings.ToLower(err.Error()), strconv.Quote(edit.name)) {
				t.Errorf("the error for a second field %s in %s is %v, expected one that names it", secondName, edit.path, err)
			}
		}
		testutil.RequireNoError(t, os.WriteFile(edit.path, original, 0o600))
	}
}

func TestFinalPaymentsOfManyKeysDoNotFillANonceFile(t *testing.T) {
	testutil.RequireNoError(t, updateNonceFile(t.Context(), t.TempDir()+"/shared", func(file *nonceFile) {
		for index := range byte(64) {
			file.findOrAddRecord(client.Hash{1}, client.Address{index}).FinalPayments = make([]finalPayment, maxFinalCount)
		}
	}))
}

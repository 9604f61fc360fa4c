package cli

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// newPaymentFixture is newFixture with one empty block, which has the certified time that signing needs.
func newPaymentFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.ledger.AdvanceTime(0)
	return f
}

// runTransfer returns the printed fields of a transfer command with --json.
func (f *fixture) runTransfer(url string, extra ...string) (fields map[string]any, _ error) {
	output, err := f.runCommand(f.buildTransferArguments(url, append(extra, "--json")...)...)
	return fields, errors.Join(err, json.Unmarshal([]byte(output), &fields))
}

func (f *fixture) expectPaidTotal(expected uint64) {
	f.t.Helper()
	if account, _ := f.ledger.GetAccount(f.t.Context(), rpctest.DeriveKey("account", 1).GetPublicKey()); account.Balance != rpctest.InitialBalance+expected {
		f.t.Errorf("the payee has received %d, expected %d", account.Balance-rpctest.InitialBalance, expected)
	}
}

func (f *fixture) expectError(expected string, arguments ...string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments...); err == nil || output != "" || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%q printed %q with error %v, expected an error with %q", arguments, output, err, expected)
	}
}

// scriptedBackend calls respond with the number of earlier submissions. An empty status selects the honest response.
type scriptedBackend struct {
	*rpctest.Chain
	respond         func(submissionCount int64, request *api.SubmitRequest) api.Result
	submissionCount atomic.Int64
}

func (b *scriptedBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if result := b.respond(b.submissionCount.Add(1)-1, request); result.Status != "" {
		deliver([]api.Result{result})
	} else {
		b.Chain.Submit(ctx, request, deliver)
	}
}

func (f *fixture) startScriptedNode(respond func(int64, *api.SubmitRequest) api.Result) string {
	return f.ledger.StartServer(f.t, rpc.Config{Backend: &scriptedBackend{Chain: f.ledger, respond: respond}}).URL
}

// startRefusingNode returns a node that refuses its first refusalCount submissions.
func (f *fixture) startRefusingNode(reason api.Reason, refusalCount int64) string {
	return f.startScriptedNode(func(submissionCount int64, _ *api.SubmitRequest) api.Result {
		if submissionCount >= refusalCount {
			return api.Result{}
		}
		return api.Result{Status: api.StatusRefused, Reason: reason}
	})
}

func TestTransferPrintsItsReferenceFeeAndTime(t *testing.T) {
	f := newPaymentFixture(t)
	const reference = "=\"é\"\x1b[2J\u202e"
	fields, err := f.runTransfer(f.url, "--reference", reference, "--expires-in", "10m")
	testutil.RequireNoError(t, err)
	block, err := f.ledger.ReadBlock(t.Context(), 2, 1, true)
	testutil.RequireNoError(t, err)
	ordered := block.Entries[0].Transfer
	blockTime, timeErr := time.Parse(time.RFC3339, fields["time"].(string))
	if fields["reference"] != reference || ordered.Reference.String() != reference || fields["fee"] != 1.0 || fields["id"] != block.Entries[0].ID.String() ||
		timeErr != nil || !blockTime.Equal(block.Commit.Time.ToTime()) || fields["recipient"] != types.FormatAddress(f.ledger.Network.ChainID, ordered.Recipient) {
		t.Errorf("the fields are %v for %+v at %s", fields, ordered, block.Commit.Time.ToTime())
	}
	if validity := time.Unix(int64(ordered.ExpiresAt), 0).Sub(blockTime); validity > 10*time.Minute+time.Second || validity < 10*time.Minute-defaultTransferTimeout {
		t.Errorf("the transfer was valid for %s, expected 10m", validity)
	}
}

func TestFinalRejectionHasItsOwnExitStatus(t *testing.T) {
	f := newPaymentFixture(t)
	proofPath, paymentPath := filepath.Join(t.TempDir(), "proof.json"), filepath.Join(t.TempDir(), "payment.json")
	fields, _ := f.runTransfer(f.url, "--amount", "2000000", "--payment-file", paymentPath)
	id, _ := fields["id"].(string)
	for _, arguments := range [][]string{
		f.buildTransferArguments(f.url, "--amount", "2000000"), {"lookup", id, "--node", f.url}, {"resolve", paymentPath, "--node", f.url},
		{"proof", id, "--node", f.url}, {"proof", id, "--node", f.url, "--out", proofPath}, {"verify", proofPath, "--genesis", f.genesisPath},
	} {
		output, err := f.runCommand(arguments...)
		if GetExitStatus(err) != exitRejected || !strings.Contains(output, "insufficient_funds") {
			t.Errorf("%v printed %q with error %v, expected exit status %d", arguments, output, err, exitRejected)
		}
	}
	if _, err := f.runTransfer(f.startRefusingNode(api.ReasonNoQuorum, 1)); err == nil || GetExitStatus(err) != exitFailure {
		t.Errorf("the error of a refusal is %v, expected exit status %d", err, exitFailure)
	}
}

func (f *fixture) payConcurrently(commandCount int, extra ...string) {
	var commands sync.WaitGroup
	for range commandCount {
		commands.Go(func() {
			if output, err := f.runCommand(f.buildTransferArguments(f.url, extra...)...); err != nil {
				f.t.Errorf("the command printed %q with error %v", output, err)
			}
		})
	}
	commands.Wait()
}

func TestEqualCommandsAreSeparatePaymentsUnlessTheyShareAFile(t *testing.T) {
	f := newPaymentFixture(t)
	f.payConcurrently(4)
	f.expectPaidTotal(40)
	f.payConcurrently(4, "--payment-file", filepath.Join(t.TempDir(), "payment.json"))
	f.expectPaidTotal(50)
	if entries, err := os.ReadDir(filepath.Dir(f.keyPath)); err != nil || len(entries) != 1 {
		t.Errorf("the key's directory has %v with error %v, expected only the key", entries, err)
	}
}

func TestRefusedTransferThatANodeKeptIsPaidOnce(t *testing.T) {
	f, path := newPaymentFixture(t), filepath.Join(t.TempDir(), "payment.json")
	keepingURL := f.startScriptedNode(func(_ int64, request *api.SubmitRequest) api.Result {
		f.ledger.Order(request.Transfers...)
		return api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum}
	})
	// The error of a command without a file has the contents of one.
	fields, err := f.runTransfer(keepingURL)
	if fields["status"] != "refused" || err == nil {
		t.Fatalf("the fields are %v with error %v, expected a refusal", fields, err)
	}
	_, contents, _ := strings.Cut(err.Error(), "--payment-file FILE\n")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	f.expectJSON(false, formatLine(`{"status":"unknown","reason":"no_quorum"}`), f.buildTransferArguments(keepingURL, "--payment-file", path)...)
	f.ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
	f.expectJSON(true, formatLine(`{"status":"final","id":%q}`, fields["id"]), f.buildTransferArguments(f.url, "--payment-file", path)...)
	f.expectPaidTotal(10)
}

func TestExpiredPaymentIsSignedAgainOnlyByARerun(t *testing.T) {
	f, path := newPaymentFixture(t), filepath.Join(t.TempDir(), "payment.json")
	lateURL := f.startScriptedNode(func(int64, *api.SubmitRequest) api.Result {
		f.ledger.AdvanceTime(rpctest.WindowSeconds * time.Second / 8)
		return api.Result{}
	})
	fields, err := f.runTransfer(lateURL, "--payment-file", path, "--expires-in", "5s")
	if fields["status"] != "expired" || !errors.Is(err, errExpired) || GetExitStatus(err) != exitFailure {
		t.Fatalf("the fields are %v with error %v, expected an expiry", fields, err)
	}
	f.expectJSON(false, formatLine(`{"status":"expired","id":%q,"threshold_percent":41}`, fields["id"]), "resolve", path, "--node", f.url)
	f.expectPaidTotal(0)
	f.payConcurrently(4, "--payment-file", path)
	f.expectJSON(true, formatLine(`{"status":"final"}`), "resolve", path, "--node", f.url)
	f.expectPaidTotal(10)
}

func TestPaymentFileIsNeverUsedForAnotherPaymentOrChain(t *testing.T) {
	f, path := newPaymentFixture(t), filepath.Join(t.TempDir(), "payment.json")
	f.payConcurrently(1, "--payment-file", path)
	f.expectError("another payment: it pays 10", f.buildTransferArguments(f.url, "--payment-file", path, "--amount", "11")...)
	f.expectError("another payment", f.buildTransferArguments(f.url, "--payment-file", path, "--reference", "x")...)

	// The genesis of an export need not name its predecessor.
	successor := rpctest.NewChain(t, "successor")
	successor.AdvanceTime(rpctest.WindowSeconds * time.Second)
	testutil.RequireNoError(t, os.WriteFile(f.genesisPath, successor.Genesis, 0o600))
	url := successor.StartServer(t, rpc.Config{}).URL
	f.expectError("is for chain "+f.ledger.Network.ChainID.String(), f.buildTransferArguments(url, "--payment-file", path)...)
	f.expectError("is for chain "+f.ledger.Network.ChainID.String(), "resolve", path, "--node", url)
	if height := successor.GetFinalHeight(1); height != 1 {
		t.Errorf("the successor has %d blocks, expected only its empty one", height)
	}
}

func TestNothingIsSentWithoutAUsablePaymentFile(t *testing.T) {
	f := newPaymentFixture(t)
	for _, path := range []string{f.keyPath, f.genesisPath, filepath.Dir(f.keyPath), filepath.Join(t.TempDir(), "absent", "payment.json")} {
		f.expectError("payment file "+path, f.buildTransferArguments(f.url, "--payment-file", path)...)
	}
	f.expectError("--payment-file is empty", f.buildTransferArguments(f.url, "--payment-file", "")...)
	f.expectPaidTotal(0)
	f.payConcurrently(1) // The key and the genesis are intact.
}

func TestTransferRetriesOnlyRefusalsThatEndByThemselves(t *testing.T) {
	for _, test := range []struct {
		reason         api.Reason
		refusalCount   int64
		amount         string
		expectedStatus client.Status
	}{
		{api.ReasonCatchingUp, 2, "10", client.StatusFinal}, {api.ReasonOverloaded, 1, "10", client.StatusFinal}, {api.ReasonNotYetValid, 1, "10", client.StatusFinal},
		{api.ReasonUnknownSender, 2, "10", client.StatusFinal}, {api.ReasonInsufficientFunds, 1, "10", client.StatusFinal},
		{api.ReasonInsufficientFunds, 1, "2000000", client.StatusRefused}, {api.ReasonNoQuorum, 1, "10", client.StatusRefused},
	} {
		f := newPaymentFixture(t)
		if fields, err := f.runTransfer(f.startRefusingNode(test.reason, test.refusalCount), "--amount", test.amount); fields["status"] != string(test.expectedStatus) {
			t.Errorf("for %+v the fields are %v with error %v", test, fields, err)
		}
	}
}

func TestStoppedNodeIsReportedAtOnce(t *testing.T) {
	f := newPaymentFixture(t)
	server := f.ledger.StartServer(t, rpc.Config{})
	server.StopAndReservePort(t)
	f.expectJSON(false, formatLine(`{"status":"refused","reason":"unreachable","id":""}`), f.buildTransferArguments(server.URL)...)
	f.expectJSON(true, formatLine(`{"status":"final","height":2}`), f.buildTransferArguments(server.URL+","+f.url)...)
}

func TestEveryChangedCharacterOfARecipientIsRefusedBeforeSigning(t *testing.T) {
	f, path := newPaymentFixture(t), filepath.Join(t.TempDir(), "payment.json")
	newAddress := types.FormatAddress(f.ledger.Network.ChainID, client.GenerateKey().GetPublicKey())
	for _, address := range []string{f.payee, newAddress} {
		for index := range len(address) {
			replacement := "0"
			if address[index] == '0' {
				replacement = "2"
			}
			f.expectError("--to: ", f.buildTransferArguments(f.url, "--payment-file", path, "--to", address[:index]+replacement+address[index+1:])...)
		}
	}
	f.expectError("byte order mark", f.buildTransferArguments(f.url, "--to", "\ufeff"+newAddress)...)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || f.ledger.GetFinalHeight(1) != 1 {
		t.Errorf("the payment file has the status %v and the height is %d, expected no signed transfer", err, f.ledger.GetFinalHeight(1))
	}
	f.expectJSON(true, formatLine(`{"status":"final","recipient":%q}`, newAddress), f.buildTransferArguments(f.url, "--to", strings.ToUpper(newAddress)+"\r")...)
}

func TestAddressCommandAcceptsEveryForm(t *testing.T) {
	f, key := newFixture(t), rpctest.DeriveKey("account", 0).GetPublicKey()
	expected := formatLine(`{"address":%q,"public_key":"%s"}`, types.FormatAddress(f.ledger.Network.ChainID, key), key)
	f.expectJSON(true, expected, "address", f.keyPath)
	f.expectJSON(true, expected, "address", key.String(), "--genesis", f.genesisPath)
	f.expectJSON(true, expected, "address", types.FormatPortableAddress(key), "--node", f.url)
	f.expectError("--genesis", "address", key.String())
}

func TestRetryKeepsTheThresholdOfThePaymentFile(t *testing.T) {
	f := newPaymentFixture(t)
	path := filepath.Join(t.TempDir(), "payment.json")
	if _, err := f.runTransfer(f.startRefusingNode(api.ReasonPruned, 1<<30), "--payment-file", path, "--threshold", "40"); err == nil {
		t.Fatal("the refused transfer succeeded")
	}
	var retryThreshold atomic.Uint32
	url := f.startScriptedNode(func(submissionCount int64, request *api.SubmitRequest) api.Result {
		if submissionCount == 0 {
			return api.Result{Status: api.StatusRefused, Reason: api.ReasonCatchingUp}
		}
		retryThreshold.Store(uint32(request.Threshold))
		return api.Result{}
	})
	if _, err := f.runTransfer(url, "--payment-file", path); err != nil || retryThreshold.Load() != 40 {
		t.Errorf("the retry requested %d%% with error %v, expected 40%%", retryThreshold.Load(), err)
	}
}

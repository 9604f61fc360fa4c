package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// payFixture adds the files of the pay command.
type payFixture struct {
	*fixture
	csvPath, resultsPath string
}

func newPayFixture(t *testing.T, rows string) *payFixture {
	directory := t.TempDir()
	f := &payFixture{newPaymentFixture(t), filepath.Join(directory, "payments.csv"), filepath.Join(directory, "results.csv")}
	f.writeRows(rows)
	return f
}

// writeRows replaces each PAYEE of rows with an address.
func (f *payFixture) writeRows(rows string) {
	testutil.RequireNoError(f.t, os.WriteFile(f.csvPath, []byte("address,amount,reference\n"+strings.ReplaceAll(rows, "PAYEE", f.payee)), 0o600))
}

func (f *payFixture) buildArguments(url string, extra ...string) []string {
	return append([]string{"pay", "--node", url, "--key", f.keyPath, "--csv", f.csvPath, "--out", f.resultsPath, "--state-dir", filepath.Dir(f.csvPath)}, extra...)
}

func (f *payFixture) readResults() [][]string {
	content, err := os.ReadFile(f.resultsPath)
	testutil.RequireNoError(f.t, err)
	rows, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
	testutil.RequireNoError(f.t, err)
	return rows[1:]
}

// interruptRun cancels a run once its first submission has reached a node. It returns the journal as a SIGKILL would have left it.
func (f *payFixture) interruptRun(isOrdered bool, extra ...string) (journal []byte) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var once sync.Once
	received := make(chan []byte, 1)
	url := f.startScriptedNode(func(_ int64, request *api.SubmitRequest) api.Result {
		once.Do(func() {
			content, _ := os.ReadFile(f.resultsPath + journalSuffix)
			if isOrdered {
				f.ledger.Order(request.Transfers[0])
			}
			received <- content
			cancel()
		})
		return api.Result{Status: api.StatusUnknown, Reason: api.ReasonTimeout}
	})
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newPayCommand())
	root.SetOut(new(strings.Builder))
	root.SetArgs(f.buildArguments(url, extra...))
	testutil.CheckErrorContains(f.t, root.ExecuteContext(ctx), "repeat the command")
	cancel()
	if len(received) == 0 {
		f.t.Fatal("no transfer reached the node")
	}
	return <-received
}

func TestPayPaysEqualRowsOnceAndEscapesReferences(t *testing.T) {
	f := newPayFixture(t, strings.Repeat("PAYEE,10,=1+1\x1b\n", 2100))
	for range 2 {
		f.expectJSON(true, formatLine(`{"rows":2100,"applied":2100,"amount":21000,"fee":2100}`), f.buildArguments(f.url)...)
		f.expectPaidTotal(21000)
		ids := map[string]bool{}
		for _, row := range f.readResults() {
			if ids[row[6]] = true; strings.Join(row[1:5], " ") != `10 '=1+1\x1b final applied` {
				t.Fatalf("a result is %q", row)
			}
		}
		if len(ids) != 2100 {
			t.Errorf("the results have %d ids, expected 2100", len(ids))
		}
	}
	f.writeRows(strings.Repeat("PAYEE,11,=1+1\x1b\n", 2100))
	f.expectError("the CSV file has changed", f.buildArguments(f.url)...)
	testutil.RequireNoError(t, os.Remove(f.resultsPath+journalSuffix))
	f.expectError("restore that journal", f.buildArguments(f.url)...)
	f.expectPaidTotal(21000)
}

func TestPayResumesAfterAKill(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		for _, delay := range []time.Duration{0, rpctest.WindowSeconds * time.Second} {
			t.Run(fmt.Sprintf("ordered=%t,delay=%s", isOrdered, delay), func(t *testing.T) {
				f := newPayFixture(t, strings.Repeat("PAYEE,10,\n", 3))
				testutil.RequireNoError(t, os.WriteFile(f.resultsPath+journalSuffix, f.interruptRun(isOrdered), 0o600))
				firstID := f.readResults()[2][6]
				if isOrdered {
					f.expectPaidTotal(10)
				}
				f.ledger.AdvanceTime(delay)
				// After the delay, the block time is far from the local clock, so signing waits until it advances.
				url := f.ledger.StartServer(t, rpc.Config{Backend: advancingBackend{f.ledger}}).URL
				f.expectJSON(true, formatLine(`{"applied":3}`), f.buildArguments(url)...)
				f.expectPaidTotal(30)
				if isSignedAgain := f.readResults()[2][6] != firstID; isSignedAgain != (delay > 0) {
					t.Errorf("the last row was signed again: %t", isSignedAgain)
				}
			})
		}
	}
}

// advancingBackend adds a block for each read of the latest state.
type advancingBackend struct{ *rpctest.Chain }

func (b advancingBackend) WaitForNewBlocks(context.Context) error {
	b.AdvanceTime(time.Millisecond)
	return nil
}

func TestPaySendsNothingUnlessEveryCheckPasses(t *testing.T) {
	f := newPayFixture(t, "PAYEE,10,\nPAYEE,1.5E+3,\n")
	f.expectError("line 3: amount", f.buildArguments(f.url)...)
	f.writeRows(fmt.Sprintf("PAYEE,%d,\nPAYEE,1,\n", rpctest.InitialBalance-2))
	f.expectError("need 999999 plus 2 in fees", f.buildArguments(f.url)...)
	f.writeRows("PAYEE,10,\n")
	f.expectError("exists", f.buildArguments(f.url, "--out", f.csvPath)...)
	f.expectError("not a regular file", f.buildArguments(f.url, "--out", t.TempDir())...)
	f.expectError("open the journal", f.buildArguments(f.url, "--out", filepath.Join(t.TempDir(), "absent", "results.csv"))...)
	f.expectPaidTotal(0)
	f.expectJSON(true, formatLine(`{"applied":1}`), f.buildArguments(f.url)...)
}

func TestPayReportsARowThatMovedNoFunds(t *testing.T) {
	f := newPayFixture(t, "PAYEE,600000,\n")
	f.interruptRun(false)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 500_000))
	if _, err := f.runCommand(f.buildArguments(f.url)...); !errors.Is(err, errRejected) || f.readResults()[0][4] != "insufficient_funds" {
		t.Errorf("the error is %v and the results are %q", err, f.readResults())
	}
}

func TestPayChecksRecipientsWithoutAnAccount(t *testing.T) {
	key := client.GenerateKey().GetPublicKey()
	f := newPayFixture(t, key.String()+",5000,\n"+types.FormatPortableAddress(key)+",1,\n")
	f.expectError("line 2: "+key.String()+" has no account", f.buildArguments(f.url)...)
	f.expectError("line 3: amount is 1, but", f.buildArguments(f.url)...)
	f.writeRows(key.String() + ",1,\n" + types.FormatPortableAddress(key) + ",5000,\n")
	f.expectJSON(true, formatLine(`{"applied":2}`), f.buildArguments(f.url)...)
}

func TestPayOutlastsARaisedFee(t *testing.T) {
	f := newPayFixture(t, "PAYEE,5000,a\n")
	url := f.startScriptedNode(func(submissionCount int64, _ *api.SubmitRequest) api.Result {
		if fees := []uint64{3, 1}; submissionCount < 2 {
			f.ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: fees[submissionCount]})
		}
		if submissionCount == 0 {
			return api.Result{Status: api.StatusRefused, Reason: api.ReasonFeeTooLow}
		}
		return api.Result{}
	})
	f.expectJSON(true, formatLine(`{"applied":1,"amount":5000,"fee":1}`), f.buildArguments(url)...)
}

func TestPayRecognizesItsPaymentsWithAnotherOut(t *testing.T) {
	f := newPayFixture(t, strings.Repeat("PAYEE,10,\n", 3))
	f.interruptRun(true)
	f.expectPaidTotal(10)
	otherPath := filepath.Join(t.TempDir(), "other.csv")
	f.expectError("has begun to pay the same rows", f.buildArguments(f.url, "--out", otherPath, "--repeat")...)
	f.writeRows(strings.Repeat("PAYEE,10,\n", 4))
	f.expectError("has changed since the journal", f.buildArguments(f.url, "--out", otherPath)...)
	f.writeRows(strings.Repeat("PAYEE,10,\n", 3))
	f.expectJSON(true, formatLine(`{"applied":3}`), f.buildArguments(f.url)...)
	f.expectError("has already paid the same rows", f.buildArguments(f.url, "--out", otherPath)...)
	f.expectPaidTotal(30)
	for range 2 {
		f.expectJSON(true, formatLine(`{"applied":3}`), f.buildArguments(f.url, "--out", otherPath, "--repeat")...)
		f.expectPaidTotal(60)
	}
}

// The second row waits for the account that the first creates, so a copy from the first submission lacks its transfer.
func TestPayRefusesAnOutdatedCopyOfItsJournal(t *testing.T) {
	recipient := types.FormatPortableAddress(client.GenerateKey().GetPublicKey())
	f := newPayFixture(t, recipient+",5000,\n"+recipient+",1,\n")
	outdated := f.interruptRun(true)
	f.expectJSON(true, formatLine(`{"applied":2}`), f.buildArguments(f.url)...)
	testutil.RequireNoError(t, os.WriteFile(f.resultsPath+journalSuffix, outdated, 0o600))
	f.expectError("is an outdated copy", f.buildArguments(f.url)...)
}

func TestPayRefusesAmbiguousRowsUnlessTheyHaveBegun(t *testing.T) {
	f := newPayFixture(t, "PAYEE,10,#N/A\n")
	f.expectError("line 2: reference \"#N/A\"", f.buildArguments(f.url)...)
	f.expectPaidTotal(0)
	f.expectJSON(true, formatLine(`{"applied":1}`), f.buildArguments(f.url, "--as-written")...)
	f.expectJSON(true, formatLine(`{"applied":1}`), f.buildArguments(f.url)...)
	f.expectPaidTotal(10)

	f = newPayFixture(t, "PAYEE,10,a\n")
	f.expectJSON(true, formatLine(`{"applied":1}`), f.buildArguments(f.url)...)
	f.expectError("a row that was paid", f.buildArguments(f.url, "--csv", f.resultsPath, "--out", f.resultsPath+"2")...)
	f.expectPaidTotal(10)
}

func TestPayFinishesAtALowerThresholdOnlyOnRequest(t *testing.T) {
	f := newPayFixture(t, "PAYEE,10,\n")
	f.interruptRun(true, "--threshold", "60")
	var requested atomic.Uint32
	url := f.startScriptedNode(func(_ int64, request *api.SubmitRequest) api.Result {
		requested.Store(uint32(request.Threshold))
		return api.Result{Status: api.StatusRefused, Reason: api.ReasonPruned}
	})
	if _, err := f.runCommand(f.buildArguments(url)...); err == nil || requested.Load() != 60 {
		t.Fatalf("a rerun without --threshold requested %d%% with error %v, expected 60%% and an error", requested.Load(), err)
	}
	f.expectJSON(true, formatLine(`{"applied":1}`), f.buildArguments(f.url, "--threshold", "33")...)
	f.expectPaidTotal(10)
}

func TestPayAcceptsAnotherPrefixOnlyForRowsThatHaveBegun(t *testing.T) {
	f := newPayFixture(t, "")
	recipient, _, err := types.ParseAddressOrHex(types.Hash{}, f.payee)
	testutil.RequireNoError(t, err)
	foreignRows := strings.Repeat(types.FormatAddress(types.Hash{2}, recipient)+",10,\n", 3)
	f.writeRows(foreignRows)
	f.expectError("addresses of another network", f.buildArguments(f.url, "--as-written")...)
	f.expectPaidTotal(0)
	f.writeRows(strings.Repeat("PAYEE,10,\n", 3))
	f.interruptRun(true)
	f.writeRows(foreignRows + "PAYEE,10,\n")
	f.expectError("the CSV file has changed", f.buildArguments(f.url)...)
	f.writeRows(foreignRows)
	f.expectJSON(true, formatLine(`{"applied":3}`), f.buildArguments(f.url)...)
	f.expectPaidTotal(30)
}

package cli

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/loadgen"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

func (f *fixture) buildLoadArguments(extra ...string) []string {
	return append([]string{"load", "--node", f.url, "--key", f.keyPath, "--rate", "2000", "--duration", "10ms", "--accounts", "4"}, extra...)
}

func TestLoadRefusesInvalidRunsBeforeItSends(t *testing.T) {
	f := newPaymentFixture(t)
	for expected, extra := range map[string][]string{
		"gives 0 transfers": {"--rate", "0"}, "gives -2000 transfers": {"--duration", "-1s"}, "expected 1 to 20000000": {"--duration", "1000h"},
		"--accounts is 1": {"--accounts", "1"}, "insufficient funds: the run needs": {"--duration", "260s"},
	} {
		f.expectError(expected, f.buildLoadArguments(extra...)...)
	}
	if account, _ := f.ledger.GetAccount(t.Context(), rpctest.DeriveKey("account", 0).GetPublicKey()); account.Balance != rpctest.InitialBalance {
		t.Errorf("the key's balance is %d, expected no change", account.Balance)
	}
}

func TestLoadCostsOnlyFeesAndReturnsOnlyProvedEarlierFunds(t *testing.T) {
	f := newPaymentFixture(t)
	// The fixture reports funds for each of the 4 accounts, as after a killed run, but proves them only after their first entry.
	const fees = 20 + 2*4
	for _, expected := range []uint64{rpctest.InitialBalance - fees, 5*rpctest.InitialBalance - 2*fees} {
		expected -= 4 * f.ledger.Network.Parameters.MinimumBalance // That stays locked.
		f.expectJSON(true, formatLine(`{"offered":20,"final":20,"applied":20,"failures":{}}`), f.buildLoadArguments()...)
		if account, _ := f.ledger.GetAccount(t.Context(), rpctest.DeriveKey("account", 0).GetPublicKey()); account.Balance != expected {
			t.Errorf("the key's balance is %d, expected %d", account.Balance, expected)
		}
	}
}

func TestLoadCountsATransferThatIsNotFinalAsInfinite(t *testing.T) {
	f, funder := newPaymentFixture(t), rpctest.DeriveKey("account", 0).GetPublicKey()
	f.url = f.ledger.StartServer(t, rpc.Config{Backend: selectiveBackend{f.ledger, funder}}).URL
	output, err := f.runCommand(f.buildLoadArguments("--json")...)
	testutil.CheckErrorContains(t, err, "20 of 20 transfers were not applied")
	var report loadgen.Report
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	if report.Final != 0 || report.Latency.P50 != traffic.Infinite || report.SendLag.Max == traffic.Infinite {
		t.Errorf("the report is %+v", report)
	}
}

// selectiveBackend reports a transfer as pruned unless funder sends or receives it.
type selectiveBackend struct {
	*rpctest.Chain
	funder client.Address
}

func (b selectiveBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if first := request.Transfers[0]; first.Sender == b.funder || first.Recipient == b.funder {
		b.Chain.Submit(ctx, request, deliver)
		return
	}
	results := make([]api.Result, len(request.Transfers))
	for index, signed := range request.Transfers {
		results[index] = api.Result{RequestIndex: index, ID: signed.ComputeID(b.Network.ChainID), Status: api.StatusUnknown, Reason: api.ReasonPruned}
	}
	deliver(results)
}

package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// omittingBackend reports the genesis state and an empty history for every account.
type omittingBackend struct{ laggingBackend }

func (b omittingBackend) GetAccount(ctx context.Context, address client.Address) (api.Account, error) {
	account, err := b.laggingBackend.GetAccount(ctx, address)
	account.Height = b.GetFinalHeight(client.DefaultThreshold)
	return account, err
}

func (omittingBackend) ListAccountTransfers(context.Context, api.HistoryRequest) (api.HistoryPage, error) {
	return api.HistoryPage{}, nil
}

func TestOnlyNodeCannotHideAPaymentFromAPinnedGenesis(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: omittingBackend{laggingBackend{f.ledger}}}).URL
	t.Setenv(genesisVariable, f.genesisPath)
	for command, expected := range map[string]string{"account": `{"balance":1000010}`, "history": `{"amount":10}`} {
		f.expectJSON(true, []string{expected}, command, f.payee, "--node", f.url)
		if output, err := f.runCommand(command, f.payee, "--node", hostileURL); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s printed %q with error %v, expected a failed verification", command, output, err)
		}
	}
}

func TestOnlyArchiveCannotOmitAnEntryOfAShortRange(t *testing.T) {
	f := newFixture(t)
	for nonce, amount := range []uint64{10, 2 * rpctest.InitialBalance, 10} {
		f.ledger.Order(f.ledger.SignTransfer(0, uint64(nonce), amount))
	}
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: appliedOnlyBackend{f.ledger}}).URL
	t.Setenv(genesisVariable, f.genesisPath)
	for _, flags := range [][]string{nil, {"--from", "2"}, {"--to", "2"}, {"--from", "2", "--to", "2"}} {
		if _, err := f.runCommand(append(flags, "history", f.payee, "--node", f.url)...); err != nil {
			t.Errorf("with flags %v the honest archive has the error %v", flags, err)
		}
		if output, err := f.runCommand(append(flags, "history", f.payee, "--node", hostileURL)...); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("with flags %v the command printed %q with error %v, expected ErrInvalid", flags, output, err)
		}
	}
	f.expectJSON(true, formatLine(`{"height":3}`), "history", f.payee, "--node", hostileURL, "--from", "3")
}

func TestOnlyArchiveCannotOmitAnEntryOfALongRange(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	f.ledger.Order(f.ledger.SignTransfer(0, 1, 2*rpctest.InitialBalance))
	for nonce := range uint64(maxComparedBlockCount + 1) {
		f.ledger.Order(f.ledger.SignTransfer(2, nonce, 1))
	}
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: appliedOnlyBackend{f.ledger}}).URL
	t.Setenv(genesisVariable, f.genesisPath)
	if _, err := f.runCommand("history", f.payee, "--node", f.url); err != nil {
		t.Errorf("the honest archive has the error %v", err)
	}
	for _, flags := range [][]string{nil, {"--from", "2"}} {
		if output, err := f.runCommand(append(flags, "history", f.payee, "--node", hostileURL)...); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("with flags %v the command printed %q with error %v, expected ErrInvalid", flags, output, err)
		}
	}
}

// appliedOnlyBackend omits the history entries that moved no funds.
type appliedOnlyBackend struct{ *rpctest.Chain }

func (b appliedOnlyBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	page.Entries = slices.DeleteFunc(page.Entries, func(entry api.HistoryEntry) bool { return client.Outcome(entry.Outcome) != client.Applied })
	return page, err
}

func TestLongHistoryIsVerifiedOrHasAWarning(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	for nonce := range uint64(maxComparedBlockCount + 1) {
		f.ledger.Order(f.ledger.SignTransfer(2, nonce, 1))
	}
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: omittingBackend{laggingBackend{f.ledger}}}).URL
	t.Setenv(genesisVariable, f.genesisPath)
	if output, err := f.runCommand("history", f.payee, "--node", hostileURL, "--skip-blocks"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("the command printed %q with error %v, expected ErrInvalid", output, err)
	}
	var errorOutput strings.Builder
	command := newHistoryCommand()
	command.SetErr(&errorOutput)
	command.SetArgs([]string{f.payee, "--node", f.url, "--from", "2", "--skip-blocks"})
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(errorOutput.String(), "warning") {
		t.Errorf("the error is %v and standard error has %q, expected success and a warning", err, errorOutput.String())
	}
}

func TestAccountStatesWhetherItIsProved(t *testing.T) {
	f := newFixture(t)
	f.expectJSON(true, formatLine(`{"is_proved":false}`), "account", f.payee, "--node", f.url)
	f.expectJSON(true, formatLine(`{"is_proved":true}`), "account", f.payee, "--node", f.url, "--genesis", f.genesisPath)
}

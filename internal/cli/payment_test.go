package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestFinalRejectionHasItsOwnExitStatus(t *testing.T) {
	f := newFixture(t)
	overdraft := f.ledger.SignTransfer(0, 0, 2_000_000)
	id, path := overdraft.ComputeID(f.ledger.Network.ChainID).String(), filepath.Join(t.TempDir(), "proof.json")
	for _, arguments := range [][]string{
		f.buildTransferArguments(f.url, "--amount", "2000000"), {"lookup", id, "--node", f.url},
		{"proof", id, "--node", f.url}, {"proof", id, "--node", f.url, "--out", path},
		{"verify", path, "--genesis", f.genesisPath},
	} {
		output, err := f.runCommand(arguments...)
		if GetExitStatus(err) != exitRejected || !strings.Contains(output, "insufficient_funds") {
			t.Errorf("%v printed %q with error %v, expected exit status %d", arguments, output, err, exitRejected)
		}
	}
	if _, err := f.runCommand(f.buildTransferArguments(f.url, "--nonce", "0")...); err == nil ||
		GetExitStatus(err) != exitFailure {
		t.Errorf("the error of a refusal is %v, expected exit status %d", err, exitFailure)
	}
}

// laggingBackend reports the genesis state of every account.
type laggingBackend struct{ *rpctest.Chain }

func (laggingBackend) GetAccount(context.Context, client.Address) (api.Account, error) {
	return api.Account{Exists: true, Balance: rpctest.InitialBalance}, nil
}

func (f *fixture) expectPaidTotal(expected uint64) {
	f.t.Helper()
	f.expectJSON(true, formatLine(`{"balance":%d}`, rpctest.InitialBalance+expected), "account", f.payee, "--node", f.url)
}

func (f *fixture) payConcurrently(url string, keyPaths ...string) {
	var commands sync.WaitGroup
	for _, keyPath := range keyPaths {
		commands.Go(func() {
			if output, err := f.runCommand(f.buildTransferArguments(url, "--key", keyPath)...); err != nil {
				f.t.Errorf("the command printed %q with error %v", output, err)
			}
		})
	}
	commands.Wait()
}

func TestEqualCommandsAreSeparatePayments(t *testing.T) {
	f := newFixture(t)
	url, linkPath := f.ledger.StartServer(t, rpc.Config{Backend: laggingBackend{f.ledger}}).URL, f.keyPath+".link"
	if err := os.Symlink(f.keyPath, linkPath); err != nil {
		t.Fatal(err)
	}
	f.payConcurrently(url, f.keyPath, f.keyPath, f.keyPath, linkPath)
	f.expectPaidTotal(40)
}

// slowBackend delays each submission, so that concurrent commands overlap.
type slowBackend struct{ *rpctest.Chain }

func (b slowBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	time.Sleep(200 * time.Millisecond)
	b.Chain.Submit(ctx, request, deliver)
}

func TestEqualCommandsThroughAHardLinkAreSeparatePayments(t *testing.T) {
	f := newFixture(t)
	url, linkPath := f.ledger.StartServer(t, rpc.Config{Backend: slowBackend{f.ledger}}).URL, f.keyPath+".link"
	if err := os.Link(f.keyPath, linkPath); err != nil {
		t.Fatal(err)
	}
	f.payConcurrently(url, f.keyPath, linkPath)
	f.expectPaidTotal(20)
}

// droppingBackend accepts transfers and orders none.
type droppingBackend struct{ *rpctest.Chain }

func (b droppingBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.WatchTransfers(ctx, request, deliver)
}

func TestUnknownPaymentKeepsItsNonceAndIsResent(t *testing.T) {
	f := newFixture(t)
	url := f.ledger.StartServer(t, rpc.Config{Backend: droppingBackend{f.ledger}}).URL
	f.expectJSON(false, formatLine(`{"status":"unknown","nonce":0}`), f.buildTransferArguments(url, "--timeout", f.selectTimeout(3*time.Second).String())...)
	f.expectJSON(true, formatLine(`{"status":"final","nonce":1}`), f.buildTransferArguments(f.url)...)
	f.expectJSON(true, formatLine(`{"id":%q}`, f.computeID(0)), f.buildTransferArguments(f.url, "--nonce", "0")...)
	f.expectPaidTotal(20)
}

func TestDamagedNonceFileIsNamed(t *testing.T) {
	f := newFixture(t)
	for _, contents := range []string{"", `{"version":1,"acc`, `{"version":2}`, `{"version":1,"accounts":[null]}`} {
		if err := os.WriteFile(f.keyPath+nonceFileSuffix, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := f.runCommand(f.buildTransferArguments(f.url)...); err == nil ||
			!strings.Contains(err.Error(), "payer.key.nonces") {
			t.Errorf("the error for the contents %q is %v, expected the file's name", contents, err)
		}
	}
	f.expectPaidTotal(0)
}

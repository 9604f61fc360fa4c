package cli

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// cutOffBackend finalizes no further block.
type cutOffBackend struct{ *rpctest.Chain }

func (cutOffBackend) WaitForNewBlocks(context.Context) error {
	return &api.UnavailableError{Reason: api.ReasonNoQuorum}
}

func (cutOffBackend) WaitForHeightStatus(context.Context, client.Percent) (api.HeightStatus, error) {
	return api.HeightStale, nil
}

func TestSuccessMeansTheWholeRange(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	behind := f.ledger.Clone()
	f.ledger.Order(f.ledger.SignTransfer(0, 1, 10))
	url := behind.StartServer(t, rpc.Config{Backend: cutOffBackend{behind}}).URL
	f.expectJSON(false, formatLine(`{"height":1}`), "account", f.payee, "--node", url)
	f.expectJSON(true, formatLine(`{"height":2}`), "account", f.payee, "--node", url+","+f.url)
	for _, command := range [][]string{{"blocks"}, {"history", f.payee}} {
		f.expectJSON(false, formatLine(`{"height":1}`), append(command, "--node", url)...)
		f.expectJSON(true, formatLine(`{"height":1}`), append(command, "--node", url, "--to", "1")...)
		f.expectJSON(true, []string{`{"height":1}`, `{"height":2}`}, append(command, "--node", url+","+f.url, "--timeout", "1m")...)
		if output, err := f.runCommand(append(command, "--node", url, "--to", "2", "--timeout", "500ms")...); err == nil {
			t.Errorf("%v printed %q without an error, expected one for the missing height 2", command, output)
		}
	}
}

func TestOldBlockTimeFailsARead(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	for _, command := range [][]string{{"blocks"}, {"history", f.payee}, {"account", f.payee}} {
		output, err := f.runCommand(append(command, "--node", f.url, "--json", "--max-block-age", "1ns")...)
		if !errors.Is(err, client.ErrStale) || !strings.Contains(output, `"height":1,`) {
			t.Errorf("%v printed %q with error %v, expected height 1 and ErrStale", command, output, err)
		}
	}
}

// pausingWriter blocks its first write for pause.
type pausingWriter struct{ pause time.Duration }

func (w *pausingWriter) Write(contents []byte) (int, error) {
	time.Sleep(w.pause)
	w.pause = 0
	return len(contents), nil
}

func TestBlockedOutputDoesNotCountTowardTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for paymentID := range uint64(300) { // Two pages.
		f.ledger.Order(f.ledger.SignTransfer(0, paymentID, 1))
	}
	command := newBlocksCommand()
	command.SetOut(&pausingWriter{pause: defaultQueryTimeout + 100*time.Millisecond})
	command.SetArgs([]string{"--node", f.url, "--to", "300", "--timeout", defaultQueryTimeout.String()})
	testutil.RequireNoError(t, command.ExecuteContext(t.Context()))
}

type fullWriter struct{}

func (fullWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestFailedOutputDoesNotHideAPayment(t *testing.T) {
	f, command := newFixture(t), newTransferCommand()
	f.ledger.AdvanceTime(0)
	var errorOutput strings.Builder
	command.SetOut(fullWriter{})
	command.SetErr(&errorOutput)
	command.SetArgs(f.buildTransferArguments(f.url)[1:])
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(errorOutput.String(), `"outcome":"applied","id":"`) {
		t.Errorf("the error is %v and standard error has %q, expected success and the id", err, errorOutput.String())
	}
}

func TestThresholdIsDecimal(t *testing.T) {
	f := newFixture(t)
	if _, err := f.runCommand(f.buildTransferArguments(f.url, "--threshold", "067", "--timeout", f.selectTimeout(time.Second).String())...); err == nil || !strings.Contains(err.Error(), "is 67") {
		t.Errorf("the error is %v, expected one for the threshold 67", err)
	}
}

// newStallBackend finalizes no further block, and does not report that yet.
type newStallBackend struct{ *rpctest.Chain }

func (newStallBackend) WaitForNewBlocks(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestBlocksArePrintedAtTheStartOfAStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	url := f.ledger.StartServer(t, rpc.Config{Backend: newStallBackend{f.ledger}}).URL
	f.expectJSON(false, formatLine(`{"height":1}`), "blocks", "--timeout", defaultQueryTimeout.String(), "--node", url)
}

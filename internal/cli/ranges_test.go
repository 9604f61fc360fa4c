package cli

import (
	"context"
	"strings"
	"sync/atomic"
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
	f, behind := newFixture(t), rpctest.NewChain(t, "test")
	behind.Order(f.ledger.SignTransfer(0, 0, 10))
	for nonce := range uint64(2) {
		f.ledger.Order(f.ledger.SignTransfer(0, nonce, 10))
	}
	url := behind.StartServer(t, rpc.Config{Backend: cutOffBackend{behind}}).URL
	for _, command := range [][]string{{"blocks"}, {"history", f.payee}} {
		f.expectJSON(false, formatLine(`{"height":1}`), append(command, "--node", url)...)
		f.expectJSON(true, formatLine(`{"height":1}`), append(command, "--node", url, "--to", "1")...)
		f.expectJSON(true, []string{`{"height":1}`, `{"height":2}`}, append(command, "--node", url+","+f.url, "--timeout", "1m")...)
		if output, err := f.runCommand(append(command, "--node", url, "--to", "2", "--timeout", "500ms")...); err == nil {
			t.Errorf("%v printed %q without an error, expected one for the missing height 2", command, output)
		}
	}
}

// falseHeightBackend reports a final height that has no proof.
type falseHeightBackend struct {
	*rpctest.Chain
	hasProofRequest atomic.Bool
}

const falseFinalHeight = 100000

func (*falseHeightBackend) GetFinalHeight(client.Percent) client.Height { return falseFinalHeight }

func (b *falseHeightBackend) WaitForCommitChain(ctx context.Context, height client.Height, threshold client.Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if height == falseFinalHeight {
		b.hasProofRequest.Store(true)
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

// dependentHeightBackend is an honest node that reports new blocks only after faulty has received a proof request.
// Otherwise the client's straggler timeout could cancel the calls of faulty before that request.
type dependentHeightBackend struct {
	*rpctest.Chain
	faulty *falseHeightBackend
}

func (b dependentHeightBackend) WaitForNewBlocks(ctx context.Context) error {
	for !b.faulty.hasProofRequest.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return b.Chain.WaitForNewBlocks(ctx)
}

func TestFalseHeightDoesNotExhaustTheDefaultTimeout(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	for _, command := range [][]string{{"blocks"}, {"history", f.payee}} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			backend := &falseHeightBackend{Chain: f.ledger}
			url := f.ledger.StartServer(t, rpc.Config{Backend: backend}).URL
			honestURL := f.ledger.StartServer(t, rpc.Config{Backend: dependentHeightBackend{f.ledger, backend}}).URL
			output, err := f.runCommand(append(command, "--json", "--node", url+","+honestURL)...)
			if err != nil || !strings.Contains(output, `"height":1,`) {
				t.Errorf("the command printed %q with error %v, expected height 1", output, err)
			}
			if !backend.hasProofRequest.Load() {
				t.Errorf("the command requested no proof of height %d", falseFinalHeight)
			}
		})
	}
}

// slowPageBackend returns an empty history page of one block after delay.
type slowPageBackend struct {
	*rpctest.Chain
	delay time.Duration
}

func (b slowPageBackend) ListAccountTransfers(_ context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	time.Sleep(b.delay)
	return api.HistoryPage{Next: &api.Position{Height: request.From.Height + 1}}, nil
}

func TestAdvancingHistoryPageRestartsTheTimeout(t *testing.T) {
	f := newFixture(t)
	for nonce := range uint64(40) {
		f.ledger.Order(f.ledger.SignTransfer(2, nonce, 1))
	}
	timeout, startTime := defaultQueryTimeout, time.Now()
	_, err := f.runCommand("history", f.payee, "--to", "35", "--timeout", timeout.String(),
		"--node", f.ledger.StartServer(t, rpc.Config{Backend: slowPageBackend{f.ledger, timeout / 30}}).URL)
	if elapsed := time.Since(startTime); err != nil || elapsed < timeout {
		t.Errorf("the error is %v after %s, expected success after more than %s", err, elapsed, timeout)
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
	f := newFixture(t)
	for nonce := range uint64(300) { // Two pages.
		f.ledger.Order(f.ledger.SignTransfer(0, nonce, 1))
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
	var errorOutput strings.Builder
	command.SetOut(fullWriter{})
	command.SetErr(&errorOutput)
	command.SetArgs(f.buildTransferArguments(f.url)[1:])
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(errorOutput.String(), f.computeID(0)) {
		t.Errorf("the error is %v and standard error has %q, expected success and the id", err, errorOutput.String())
	}
}

func TestThresholdIsDecimal(t *testing.T) {
	f := newFixture(t)
	if _, err := f.runCommand(f.buildTransferArguments(f.url, "--threshold", "067", "--timeout", f.selectTimeout(time.Second).String())...); err == nil || !strings.Contains(err.Error(), "is 67") {
		t.Errorf("the error is %v, expected one for the threshold 67", err)
	}
}

// activeAccountBackend finalizes a transfer before each history page, which takes 100 ms.
type activeAccountBackend struct{ *rpctest.Chain }

func (b activeAccountBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	time.Sleep(100 * time.Millisecond)
	b.Order(b.SignTransfer(0, uint64(b.GetFinalHeight(1)), 1))
	return b.Chain.ListAccountTransfers(ctx, request)
}

func TestNewEntriesDoNotExtendTheWaitForTheLastHeight(t *testing.T) {
	f := newFixture(t)
	url := f.ledger.StartServer(t, rpc.Config{Backend: activeAccountBackend{f.ledger}}).URL
	if _, err := f.runCommand("history", f.payee, "--to", "100", "--timeout", "3s", "--node", url); err == nil || f.ledger.GetFinalHeight(1) >= 100 {
		t.Errorf("the error is %v at height %d, expected a timeout below height 100", err, f.ledger.GetFinalHeight(1))
	}
}

// newStallBackend finalizes no further block, and does not report that yet.
type newStallBackend struct{ *rpctest.Chain }

func (newStallBackend) WaitForNewBlocks(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestBlocksArePrintedAtTheStartOfAStall(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	url := f.ledger.StartServer(t, rpc.Config{Backend: newStallBackend{f.ledger}}).URL
	f.expectJSON(false, formatLine(`{"height":1}`), "blocks", "--timeout", defaultQueryTimeout.String(), "--node", url)
}

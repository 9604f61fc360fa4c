package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestAppliedTransferIsNeverRefusedAsStale(t *testing.T) {
	t.Parallel()
	for name, buildConflict := range map[string]func(*rpctest.Chain) *api.Conflict{
		"no conflict":         func(*rpctest.Chain) *api.Conflict { return nil },
		"the transfer itself": func(c *rpctest.Chain) *api.Conflict { return c.FindConflict(c.SignTransfer(0, 1, 1)) },
		"another nonce":       func(c *rpctest.Chain) *api.Conflict { return c.FindConflict(c.SignTransfer(0, 0, 1)) },
		"another sender":      func(c *rpctest.Chain) *api.Conflict { return c.FindConflict(c.SignTransfer(1, 1, 1)) },
		"changed amount": func(c *rpctest.Chain) *api.Conflict {
			conflict := c.FindConflict(c.SignTransfer(0, 1, 1))
			conflict.Transfer.Amount++
			return conflict
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := buildChain(t, 2)
			refusal := api.Result{Status: api.StatusRefused, Reason: api.ReasonStaleNonce, Conflict: buildConflict(ledger)}
			hostile := &faultyBackend{Chain: ledger, submit: respondToAll(refusal)}
			client, _ := startClient(t, ledger, Config{}, hostile, hostile, hostile)
			result := client.Submit(t.Context(), signTransfer(ledger, 0, 1, 1), SubmitOptions{MaxRefusals: 3})
			if result.Status == StatusRefused || hostile.receivedCount.Load() == 0 {
				t.Errorf("result is %+v after %d requests, expected final or unknown", result, hostile.receivedCount.Load())
			}
		})
	}
}

func TestHostileNodesCannotReportStaleNonceDuringAnOverload(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	hostile := &faultyBackend{Chain: ledger,
		submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			ledger.Order(request.Transfers...)
			refuseAll(ReasonStaleNonce)(ctx, request, deliver)
		}}
	client, err := New(serveManyNodes(t, ledger, &faultyBackend{Chain: ledger, submit: refuseAll(ReasonOverloaded)},
		hostile))
	expectNoError(t, err)
	defer client.Close()
	// The entry nodes are random, and about one batch in a hundred reaches no hostile one.
	appliedCount := 0
	for batchIndex := 0; batchIndex < 10 && appliedCount == 0; batchIndex++ {
		var transfers []Transfer
		for senderIndex := range 500 {
			transfers = append(transfers, signTransfer(ledger, 500*batchIndex+senderIndex, 0, 1))
		}
		for _, result := range client.SubmitMany(t.Context(), transfers,
			SubmitOptions{MaxRefusals: 1, Timeout: 5 * time.Second}) {
			if _, err := ledger.LookupTransfer(t.Context(), result.ID, DefaultThreshold, false); err != nil {
				continue
			}
			appliedCount++
			if result.Status == StatusRefused {
				t.Fatalf("the result of an applied transfer is %+v", result)
			}
		}
	}
	if appliedCount == 0 {
		t.Error("no hostile node received a transfer")
	}
}

func TestRefusalAfterAnAcceptanceIsUnknown(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	restarting := &faultyBackend{Chain: ledger,
		submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			switch requestCount.Add(1) {
			case 1:
				respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonHalted})(ctx, request, deliver)
				return
			case 3:
				defer cancel()
			}
			refuseAll(ReasonNoQuorum)(ctx, request, deliver)
		}}
	client, _ := startClient(t, ledger, Config{RetryDelay: time.Millisecond}, restarting)
	expectResult(t, client.Submit(ctx, signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 2}), StatusUnknown,
		ReasonCanceled)
}

func TestPrunedNonceIsUnknownUnlessAnArchiveDecides(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned := &faultyBackend{Chain: ledger, submit: respondToAll(api.Result{Status: api.StatusUnknown,
		Reason: api.ReasonNoncePruned})}
	config, options := Config{RetryDelay: time.Millisecond}, SubmitOptions{Timeout: time.Hour}
	client, _ := startClient(t, ledger, config, pruned, pruned, pruned)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), options), StatusUnknown, ReasonNoncePruned)
	client, _ = startClient(t, ledger, config, pruned, pruned, pruned, pruned, nil)
	for range 20 {
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), options), StatusFinal, "")
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 2), options), StatusRefused, ReasonStaleNonce)
	}
}

func TestInvalidRecipientIsCheckedByTheClient(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	refusing := &faultyBackend{Chain: ledger, submit: refuseAll(ReasonInvalidRecipient)}
	client, _ := startClient(t, ledger, Config{}, refusing)
	for _, recipient := range []Address{{}, {2}} {
		if _, err := client.NewWallet(key).Sign(t.Context(), recipient, 5000); err == nil {
			t.Errorf("the wallet signed a payment to %s", recipient)
		}
		signed := Transfer{Sender: key.GetPublicKey(), Recipient: recipient, Amount: 5000}
		signed.Sign(ledger.Network.ChainID, key)
		expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusRefused, ReasonInvalidRecipient)
	}
	client, _ = startClient(t, ledger, Config{}, refusing, nil)
	preferFirstNode(client)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}), StatusFinal, "")
}

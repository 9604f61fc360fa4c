package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

const testWindow = rpctest.WindowSeconds * time.Second

var claimExpiry = respondToAll(api.Result{Status: api.StatusExpired})

// forgingBackend passes each expiry query through changeKey.
type forgingBackend struct {
	faultyBackend
	changeKey  func(*transfer.Key)
	queryCount atomic.Int64
}

func (b *forgingBackend) ReadExpiryProofs(ctx context.Context, keys []transfer.Key, threshold Percent) ([]api.ExpiryProof, error) {
	b.queryCount.Add(1)
	for index := range keys {
		b.changeKey(&keys[index])
	}
	return b.Chain.ReadExpiryProofs(ctx, keys, min(threshold, rpctest.Threshold))
}

func TestOrderedTransferIsNeverExpired(t *testing.T) {
	t.Parallel()
	for name, changeKey := range map[string]func(*transfer.Key){
		"no absence":                 func(*transfer.Key) {},
		"absence of another id":      func(key *transfer.Key) { key.ID[31]++ },
		"absence in an earlier seal": func(key *transfer.Key) { key.ExpiresAt = 1 },
		"absence in a later seal":    func(key *transfer.Key) { key.ExpiresAt += rpctest.WindowSeconds },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := buildChain(t, 1)
				ledger.AdvanceTime(testWindow)
				ledger.AdvanceTime(testWindow)
				hostile := &forgingBackend{faultyBackend: faultyBackend{Chain: ledger, submit: claimExpiry}, changeKey: changeKey}
				client, _ := startClient(t, ledger, Config{}, hostile, hostile)
				expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 2}), StatusUnknown, ReasonInvalidProof)
				client, _ = startClient(t, ledger, Config{}, hostile, nil)
				preferFirstNode(client)
				expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}), StatusFinal, "")
				if count := hostile.queryCount.Load(); count != 3 || !findNode(client, 0).isAvoided(time.Now()) {
					t.Errorf("the hostile node had %d queries, expected 3 and its avoidance", count)
				}
			})
		})
	}
}

func TestExpiryNeedsItsThreshold(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.AdvanceTime(testWindow)
		backend := &forgingBackend{faultyBackend: faultyBackend{Chain: ledger, submit: claimExpiry}, changeKey: func(*transfer.Key) {}}
		client, _ := startClient(t, ledger, Config{}, backend)
		signed := signTransfer(ledger, 0, 0, 1)
		result := client.Submit(t.Context(), signed, SubmitOptions{Threshold: rpctest.Threshold + 1, Timeout: time.Minute})
		expectResult(t, result, StatusUnknown, ReasonTimeout)
		result = client.Submit(t.Context(), signed, SubmitOptions{})
		if expectResult(t, result, StatusExpired, ""); result.Threshold != rpctest.Threshold || result.Height != 1 || result.Time.Before(signed.GetExpiryTime()) {
			t.Errorf("result is %+v, expected the threshold, height and time of the seal", result)
		}

		// A weak proof suffices for a final result at 1%, but must not permit signing again.
		client, _ = startClient(t, ledger, Config{}, uncertifiedBackend{ledger})
		header, err := ledger.ReadBlockHeader(t.Context(), 1, 1)
		expectNoError(t, err)
		client.commits.addCommits([]chain.Commit{header.Commit}, DefaultThreshold-1)
		expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{Threshold: 1, Timeout: time.Minute}), StatusUnknown, ReasonTimeout)
	})
}

func TestTransferOfAnotherChainIsNeverExpired(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, signed := rpctest.NewChain(t, "test"), signTransfer(rpctest.NewChain(t, "other"), 0, 0, 7)
		ledger.AdvanceTime(testWindow)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: claimExpiry})
		expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusRefused, ReasonInvalidSignature)
	})
}

func TestLocalClockDoesNotExpireATransfer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.SetStalled(true)
		client, _ := startClient(t, ledger, Config{}, nil)
		result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{})
		if expectResult(t, result, StatusUnknown, ReasonTimeout); time.Now().Before(result.Transfer.GetExpiryTime()) {
			t.Errorf("the default timeout ended at %s, before the expiry", time.Now())
		}
		ledger.SetStalled(false)
		expectResult(t, client.Submit(t.Context(), result.Transfer, SubmitOptions{}), StatusExpired, "")
	})
}

func TestBacklogOfAStallExpiresInFewQueries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const transferCount, roundTripTime = 2000, 100 * time.Millisecond
		ledger := rpctest.NewChain(t, "test")
		backend := &forgingBackend{changeKey: func(*transfer.Key) {}, faultyBackend: faultyBackend{Chain: ledger,
			submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
				time.AfterFunc(roundTripTime, func() {
					if ledger.GetFinalHeight(1) == 0 {
						refuseAll(ReasonOverloaded)(ctx, request, deliver)
					} else {
						claimExpiry(ctx, request, deliver)
					}
				})
			}}}
		client, _ := startClient(t, ledger, Config{}, backend, backend, backend)
		time.AfterFunc(time.Minute, func() { ledger.AdvanceTime(testWindow) })
		for _, result := range client.SubmitMany(t.Context(), signTransfers(ledger, 0, transferCount), SubmitOptions{Timeout: time.Minute + 6*time.Second}) {
			expectResult(t, result, StatusExpired, "")
		}
		if stats := client.GetStats(); backend.queryCount.Load() > transferCount/20 || stats.CertificateCount != 1 || stats.ResentCount == 0 {
			t.Errorf("%d queries and the stats %+v, expected batches, resends and one certificate", backend.queryCount.Load(), stats)
		}
		expectReleased(t, client)
	})
}

func TestHostileNodesCannotReportAnExpiryDuringAnOverload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.AdvanceTime(0)
		hostile := &forgingBackend{changeKey: func(key *transfer.Key) { key.ExpiresAt = 1 }, faultyBackend: faultyBackend{Chain: ledger,
			submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
				ledger.Order(request.Transfers...)
				claimExpiry(ctx, request, deliver)
			}}}
		client, _ := startClient(t, ledger, serveManyNodes(t, ledger, &faultyBackend{Chain: ledger, submit: refuseAll(ReasonOverloaded)}, hostile))
		for senderIndex := 0; hostile.queryCount.Load() < 5; senderIndex++ {
			time.Sleep(time.Second)
			result := client.Submit(t.Context(), signTransfer(ledger, senderIndex, 0, 1), SubmitOptions{MaxRefusals: 5})
			if _, err := ledger.LookupTransfer(t.Context(), result.ID, DefaultThreshold, false); err == nil && result.Status != StatusUnknown {
				t.Fatalf("the result of an applied transfer is %+v", result)
			}
			if senderIndex == 1000 {
				t.Fatal("no hostile node received a transfer")
			}
		}
	})
}

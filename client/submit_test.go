package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// submitAsync returns the channel of the result.
func submitAsync(client *Client, signed Transfer, options SubmitOptions) <-chan Result {
	results := make(chan Result, 1)
	client.SubmitAsync(signed, options, func(result Result) { results <- result })
	return results
}

// expectOrdered checks that each result is final, at the position that the chain has for it.
func expectOrdered(t *testing.T, ledger *rpctest.Chain, results ...Result) {
	t.Helper()
	for _, result := range results {
		stored, err := ledger.LookupTransfer(t.Context(), result.ID, 1, false)
		if result.Status != StatusFinal || err != nil || stored.Height != result.Height || stored.Index != result.Index {
			t.Errorf("result is %+v, but the chain has %+v, %v", result, stored, err)
			return
		}
	}
}

func TestOneSenderUsesOneNodeAndSharesCertificates(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, servers := startClient(t, ledger, Config{}, nil, nil, nil)
		transfers := signTransfers(ledger, 0, 1500)
		results := client.SubmitMany(t.Context(), transfers, SubmitOptions{})
		for index, result := range results {
			expectResult(t, result, StatusFinal, "")
			if result.ID != transfers[index].ComputeID(ledger.Network.ChainID) || result.Outcome != Applied || result.Threshold != rpctest.Threshold ||
				result.Fee != 1 || !result.Time.Equal(time.Now()) || result.SendCount != 1 || result.Node != servers[results[0].NodeIndex].URL {
				t.Fatalf("result %d is %+v, and the first is %+v", index, result, results[0])
			}
		}
		if count, height := client.GetStats().CertificateCount, ledger.GetFinalHeight(1); count == 0 || count > uint64(height) || height > 2 {
			t.Fatalf("verified %d certificates for %d blocks, expected two batches and at most one certificate per block", count, height)
		}
		expectReleased(t, client)
	})
}

func TestFailoverFromFaultyEntryNode(t *testing.T) {
	t.Parallel()
	falseClaim := api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 1, Threshold: MaxThreshold}
	futureClaim := falseClaim
	futureClaim.Height = 1 << 40
	for name, test := range map[string]struct {
		// submit is nil for a node that accepts transfers and drops them.
		submit    submitFunction
		isAvoided bool
	}{
		"drops transfers":          {nil, true},
		"never responds":           {ignoreAll, true},
		"false final":              {respondToAll(falseClaim), true},
		"final at future height":   {respondToAll(futureClaim), true},
		"false expired":            {respondToAll(api.Result{Status: api.StatusExpired}), true},
		"malformed response":       {respondToAll(api.Result{Status: "done"}), true},
		"false invalid_signature":  {refuseAll(ReasonInvalidSignature), true},
		"false invalid_recipient":  {refuseAll(ReasonInvalidRecipient), true},
		"false fee_too_low":        {refuseAll(ReasonFeeTooLow), true},
		"false not_yet_valid":      {refuseAll(ReasonNotYetValid), false},
		"false insufficient_funds": {refuseAll(ReasonInsufficientFunds), false},
		"false unknown_sender":     {refuseAll(ReasonUnknownSender), false},
		"overloaded":               {refuseAll(ReasonOverloaded), false},
		"no quorum":                {refuseAll(ReasonNoQuorum), false},
		"unknown at once":          {respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonTimeout}), false},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := rpctest.NewChain(t, "test")
				ledger.Order(ledger.SignTransfer(9, 0, 1))
				faulty := &faultyBackend{Chain: ledger, submit: test.submit}
				if test.submit == nil {
					faulty.submit = ledger.WatchTransfers
				}
				client, _ := startClient(t, ledger, Config{}, faulty, nil, nil)
				preferFirstNode(client)
				expectOrdered(t, ledger, client.SubmitMany(t.Context(), signTransfers(ledger, 0, 20), SubmitOptions{Timeout: 5 * time.Second})...)
				if faulty.receivedCount.Load() == 0 {
					t.Fatal("the faulty node received no transfer")
				}
				if test.isAvoided && findNode(client, 0).getAvoidedUntil().IsZero() {
					t.Fatal("the faulty node is not avoided")
				}
				expectReleased(t, client)
			})
		})
	}
}

func TestFalseFinalIsNeverBelieved(t *testing.T) {
	t.Parallel()
	for name, buildBackend := range map[string]func(*testing.T, *rpctest.Chain) api.Backend{
		"wrong outcome": func(_ *testing.T, ledger *rpctest.Chain) api.Backend {
			return changeResults(ledger, func(result *api.Result) { result.Outcome = transfer.InsufficientFunds })
		},
		"certificate of other validators": func(t *testing.T, ledger *rpctest.Chain) api.Backend {
			private := rpctest.NewChain(t, "private")
			private.Network.ChainID = ledger.Network.ChainID
			return private
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := rpctest.NewChain(t, "test")
				client, _ := startClient(t, ledger, Config{}, buildBackend(t, ledger))
				result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 1})
				expectResult(t, result, StatusUnknown, ReasonInvalidProof)
				if !errors.Is(result.Err, ErrInvalid) || client.GetStats().InvalidAnswerCount == 0 {
					t.Fatalf("error is %v and stats are %+v, expected an invalid response", result.Err, client.GetStats())
				}
				trusting, _ := startClient(t, ledger, Config{SkipProofs: true}, buildBackend(t, ledger))
				expectResult(t, trusting.Submit(t.Context(), signTransfer(ledger, 1, 0, 1), SubmitOptions{}), StatusFinal, "")
			})
		})
	}
}

// changeResults returns a node that orders transfers, and applies change to each result.
func changeResults(ledger *rpctest.Chain, change func(*api.Result)) *faultyBackend {
	return &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		ledger.Submit(ctx, request, func(results []api.Result) {
			for index := range results {
				change(&results[index])
			}
			deliver(results)
		})
	}}
}

// The keys of a retired set can sign only commits with old times.
func TestBlockBeforeTheWindowProvesNoResult(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, _ := startClient(t, ledger, Config{}, nil)
		client.network.Parameters.ExpiryWindowSeconds = 1
		result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 1})
		if expectResult(t, result, StatusUnknown, ReasonInvalidProof); !strings.Contains(result.Err.Error(), "before the window") {
			t.Errorf("the error is %v, expected one about the window", result.Err)
		}
	})
}

func TestNodeCannotFalsifyTheTimeOrTheFee(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, _ := startClient(t, ledger, Config{}, changeResults(ledger, func(result *api.Result) { result.Time, result.Fee = 1, 99 }))
		if result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}); result.Fee != 1 || !result.Time.Equal(time.Now()) {
			t.Errorf("result is %+v, expected the fee 1 and the time %s", result, time.Now())
		}
	})
}

func TestFailoverFromStoppedNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		holding := &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers}
		client, servers := startClient(t, ledger, Config{}, holding, nil)
		preferFirstNode(client)
		results := submitAsync(client, signTransfer(ledger, 0, 0, 1), SubmitOptions{})
		synctest.Wait()
		servers[0].Stop()
		expectResult(t, <-results, StatusFinal, "")
		if stats := client.GetStats(); stats.ResentCount == 0 || stats.HedgedCount != 0 || holding.receivedCount.Load() != 1 {
			t.Fatalf("stats are %+v, expected a resend of the held transfer and no hedge", stats)
		}
		servers[1].Stop()
		time.Sleep(time.Second)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 1, 1), SubmitOptions{MaxRefusals: 2}), StatusRefused, ReasonUnreachable)
	})
}

func TestRefusalsAndUnknownResults(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, _ := startClient(t, ledger, Config{}, nil, nil, nil, nil)
		first := client.Submit(t.Context(), signTransfer(ledger, 0, 0, rpctest.InitialBalance+1), SubmitOptions{})
		replayed := client.Submit(t.Context(), first.Transfer, SubmitOptions{})
		if first.Outcome != InsufficientFunds || replayed.Outcome != first.Outcome || replayed.Height != first.Height {
			t.Fatalf("first result is %+v and the replay's is %+v", first, replayed)
		}
		forged, cheap := signTransfer(ledger, 0, 1, 1), signTransfer(ledger, 0, 2, 1)
		forged.Amount++
		expectResult(t, client.Submit(t.Context(), forged, SubmitOptions{}), StatusRefused, ReasonInvalidSignature)
		cheap.MaxFee = 0
		cheap.Sign(ledger.Network.ChainID, getAccountKey(0))
		expectResult(t, client.Submit(t.Context(), cheap, SubmitOptions{}), StatusRefused, ReasonFeeTooLow)
		for _, invalid := range []Transfer{{Amount: MaxAmount + 1, ExpiresAt: 1}, {ExpiresAt: 1}, {Amount: 1}, {Amount: 1, ExpiresAt: 1, Nonce: 1}} {
			expectResult(t, client.Submit(t.Context(), invalid, SubmitOptions{}), StatusRefused, ReasonInvalidTransfer)
		}
		expectResult(t, client.Submit(t.Context(), forged, SubmitOptions{Threshold: 67}), StatusRefused, ReasonInvalidTransfer)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 1, 0, 1), SubmitOptions{Threshold: 50, Timeout: time.Second}), StatusUnknown, ReasonTimeout)
		ledger.SetStalled(true)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 5, 1), SubmitOptions{Timeout: time.Second}), StatusUnknown, ReasonTimeout)
		expectReleased(t, client)
	})
}

func TestDisprovedRefusalIsNotPassedOn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		for _, reason := range []Reason{ReasonInvalidSignature, ReasonInvalidTransfer, ReasonInvalidRecipient, ReasonFeeTooLow} {
			client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: refuseAll(reason)})
			expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 1}), StatusRefused, ReasonInvalidProof)
		}
	})
}

func TestInvalidRecipientIsCheckedByTheClient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: refuseAll(ReasonInvalidRecipient)})
		for _, recipient := range []Address{{}, {2}} {
			if _, err := client.NewWallet(getAccountKey(0)).Sign(t.Context(), recipient, 5000); err == nil {
				t.Errorf("the wallet signed a payment to %s", recipient)
			}
			signed := signTransfer(ledger, 0, 1, 5000)
			signed.Recipient = recipient
			signed.Sign(ledger.Network.ChainID, getAccountKey(0))
			expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusRefused, ReasonInvalidRecipient)
		}
	})
}

func TestLowFeeAfterPossibleAcceptanceIsUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		timedOut := respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonTimeout})
		client, _ := startClient(t, ledger, Config{}, playBehaviors(ledger, timedOut, refuseAll(ReasonFeeTooLow)))
		signed := signTransfer(ledger, 0, 1, 5000)
		signed.MaxFee = 0
		signed.Sign(ledger.Network.ChainID, getAccountKey(0))
		expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusUnknown, ReasonFeeTooLow)
	})
}

// playBehaviors returns a node that gives each submitted transfer the next of behaviors, and repeats the last.
func playBehaviors(ledger *rpctest.Chain, behaviors ...submitFunction) *faultyBackend {
	backend := &faultyBackend{Chain: ledger}
	backend.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		behaviors[min(int(backend.receivedCount.Load()), len(behaviors))-1](ctx, request, deliver)
	}
	return backend
}

func TestRefusalCannotHideAnAcceptance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, halted := rpctest.NewChain(t, "test"), respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonHalted})
		for index, reason := range []Reason{ReasonInvalidProof, ReasonInvalidSignature, ReasonCanceled, ReasonNoQuorum} {
			signed, options := signTransfer(ledger, index, 0, 1), SubmitOptions{MaxRefusals: 2, Timeout: 10 * time.Second}
			client, _ := startClient(t, ledger, Config{}, playBehaviors(ledger, halted, refuseAll(reason)))
			expectResult(t, client.Submit(t.Context(), signed, options), StatusUnknown, ReasonTimeout)
			client, _ = startClient(t, ledger, Config{}, playBehaviors(ledger, halted, refuseAll(reason), ledger.Submit))
			expectResult(t, client.Submit(t.Context(), signed, options), StatusFinal, "")
		}
	})
}

func TestSubmissionTriesEveryNodeBeforeItRepeatsOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		refusing := &faultyBackend{Chain: ledger, submit: refuseAll(ReasonNoQuorum)}
		client, _ := startClient(t, ledger, Config{}, nil, refusing, refusing, refusing, refusing)
		findNode(client, 0).pauseRequests(maxAvoidance)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 5}), StatusFinal, "")
	})
}

func TestRetriesBackOffAndEndAtTheirLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		overloaded := &faultyBackend{Chain: ledger, submit: refuseAll(ReasonOverloaded)}
		client, _ := startClient(t, ledger, Config{RetryDelay: 20 * time.Millisecond}, overloaded, overloaded)
		start := time.Now()
		result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 6})
		expectResult(t, result, StatusRefused, ReasonOverloaded)
		if elapsed, minimum := time.Since(start), (20+40+80+160)*time.Millisecond; result.SendCount != 6 || elapsed < minimum {
			t.Fatalf("sent %d copies in %s, expected 6 in at least %s", result.SendCount, elapsed, minimum)
		}
	})
}

func TestFanOutLimitCancellationAndClose(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		dropping := &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers}
		client, _ := startClient(t, ledger, Config{FanOut: 2, MaxInFlight: 2}, dropping, dropping)
		canceled := make(chan Result, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { canceled <- client.Submit(ctx, signTransfer(ledger, 0, 0, 1), SubmitOptions{}) }()
		closed := submitAsync(client, signTransfer(ledger, 1, 0, 1), SubmitOptions{})
		time.Sleep(initialHedgeDelay / 2)
		if count := dropping.receivedCount.Load(); count != 4 {
			t.Errorf("the nodes received %d copies, expected 4", count)
		}
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 2, 0, 1), SubmitOptions{}), StatusRefused, ReasonOverloaded)
		cancel()
		expectResult(t, <-canceled, StatusUnknown, ReasonCanceled)
		client.Close()
		expectResult(t, <-closed, StatusUnknown, ReasonCanceled)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 2, 0, 1), SubmitOptions{}), StatusRefused, ReasonCanceled)
		expectReleased(t, client)
	})
}

func TestCloseCancelsARefusedSubmission(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: refuseAll(ReasonNoQuorum)})
		results := submitAsync(client, signTransfer(ledger, 0, 0, 1), SubmitOptions{})
		synctest.Wait()
		client.Close()
		expectResult(t, <-results, StatusRefused, ReasonCanceled)
	})
}

func TestEveryTransferBecomesFinalAmongRandomFaults(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		behaviors := []submitFunction{
			ledger.Submit, ledger.Submit, ledger.Submit, ledger.WatchTransfers, refuseAll(ReasonOverloaded), refuseAll(ReasonNotYetValid),
			respondToAll(api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 1}), respondToAll(api.Result{Status: api.StatusExpired}),
		}
		var mutex sync.Mutex
		random := rand.New(rand.NewPCG(1, 1))
		erratic := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			mutex.Lock()
			behavior := behaviors[random.IntN(len(behaviors))]
			mutex.Unlock()
			behavior(ctx, request, deliver)
		}}
		ledger.Order(ledger.SignTransfer(99, 0, 1))
		client, servers := startClient(t, ledger, Config{RetryDelay: 10 * time.Millisecond}, nil, erratic, erratic, erratic, erratic, nil, nil)
		servers[0].Stop()
		var senders sync.WaitGroup
		for senderIndex := range 40 {
			senders.Go(func() {
				expectOrdered(t, ledger, client.SubmitMany(t.Context(), signTransfers(ledger, senderIndex, 10), SubmitOptions{Timeout: 2 * time.Minute})...)
			})
		}
		senders.Wait()
		if stats := client.GetStats(); stats.ResentCount == 0 || erratic.receivedCount.Load() == 0 {
			t.Fatalf("stats are %+v, expected faults to cause resends", stats)
		}
		expectReleased(t, client)
	})
}

// uncertifiedBackend never returns a certificate.
type uncertifiedBackend struct{ *rpctest.Chain }

func (uncertifiedBackend) WaitForCommitChain(ctx context.Context, _ Height, _ Percent, _ bool) (*api.CommitChain, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// respondByAmount returns a node that applies special to the transfers of amount 2, and orders the others.
func respondByAmount(ledger *rpctest.Chain, special submitFunction) *faultyBackend {
	return &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		for index, signed := range request.Transfers {
			single, submit := *request, submitFunction(ledger.Submit)
			if single.Transfers = request.Transfers[index : index+1]; signed.Amount == 2 {
				submit = special
			}
			submit(ctx, &single, func(results []api.Result) {
				results[0].RequestIndex = index
				deliver(results)
			})
		}
	}}
}

func TestRefusedRowsDoNotDelayAPayroll(t *testing.T) {
	t.Parallel()
	for _, reason := range []Reason{ReasonNotYetValid, ReasonInsufficientFunds, ReasonUncoveredLimit, ReasonUnknownRecipient} {
		t.Run(string(reason), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := rpctest.NewChain(t, "test")
				backend := respondByAmount(ledger, refuseAll(reason))
				client, _ := startClient(t, ledger, Config{}, backend, backend)
				var refused []<-chan Result
				for paymentID := range uint64(20) {
					refused = append(refused, submitAsync(client, signTransfer(ledger, 0, paymentID, 2), SubmitOptions{Timeout: 10 * time.Second}))
					time.Sleep(retryBackoffProbe)
					result := client.Submit(t.Context(), signTransfer(ledger, 0, paymentID, 1), SubmitOptions{Timeout: retryBackoffProbe})
					if expectResult(t, result, StatusFinal, ""); result.SendCount != 1 {
						t.Errorf("a valid row was sent %d times, expected once", result.SendCount)
					}
				}
				for _, results := range refused {
					expectResult(t, <-results, StatusRefused, reason)
				}
				expectReleased(t, client)
			})
		})
	}
}

// retryBackoffProbe outlasts the immediate retries of a transfer, and ends during its first backoff.
const retryBackoffProbe = defaultRetryDelay / 2

func TestCensoredTransferOfABusySenderIsHedgedAlone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		client, _ := startClient(t, ledger, Config{}, respondByAmount(ledger, ignoreAll), nil)
		preferFirstNode(client)
		censored := submitAsync(client, signTransfer(ledger, 0, 0, 2), SubmitOptions{Timeout: (maxPostponedDelays + 1) * initialHedgeDelay})
		for _, signed := range signTransfers(ledger, 0, 50) {
			time.Sleep(100 * time.Millisecond)
			expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusFinal, "")
		}
		if expectResult(t, <-censored, StatusFinal, ""); client.GetStats().HedgedCount != 1 {
			t.Errorf("stats are %+v, expected one hedged copy", client.GetStats())
		}
	})
}

func TestPrunedResultIsUnknownUnlessAnArchiveDecides(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 2)
		pruned := &faultyBackend{Chain: ledger, submit: respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonPruned})}
		client, _ := startClient(t, ledger, Config{}, pruned, pruned, pruned)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}), StatusUnknown, ReasonPruned)

		slowArchive := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			time.AfterFunc(2*initialHedgeDelay, func() { ledger.Submit(ctx, request, deliver) })
		}}
		client, _ = startClient(t, ledger, Config{}, pruned, pruned, pruned, pruned, slowArchive)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}), StatusFinal, "")

		client, _ = startClient(t, ledger, serveManyNodes(t, ledger, pruned, pruned), nil)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{Timeout: time.Second}), StatusFinal, "")
		result := client.Submit(t.Context(), signTransfer(ledger, 0, 1, 1), SubmitOptions{})
		if expectResult(t, result, StatusFinal, ""); result.SendCount > 2 && client.submitter.archive != nil {
			t.Errorf("the next transfer was sent %d times, expected the archive as its second node", result.SendCount)
		}
	})
}

func TestHedgesWaitForTheirBudget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		silent := &faultyBackend{Chain: ledger, submit: ignoreAll}
		client, _ := startClient(t, ledger, Config{}, silent, silent)
		client.submitter.hedges.tokens = 0
		const transferCount = 1000
		for paymentID := range uint64(transferCount) {
			client.SubmitAsync(Transfer{PaymentID: paymentID, Amount: 1, ExpiresAt: 1}, SubmitOptions{Timeout: time.Minute}, func(Result) {})
		}
		time.Sleep(2 * time.Second)
		if count, expected := client.GetStats().HedgedCount, uint64(transferCount*hedgeRatio+2*budgetTokensPerSecond); count > expected || count < expected-2 {
			t.Errorf("%d transfers were hedged, expected %d", count, expected)
		}
		if time.Sleep(10 * time.Second); silent.receivedCount.Load() != 2*transferCount {
			t.Errorf("the nodes received %d copies, expected one hedge per transfer", silent.receivedCount.Load())
		}
	})
}

func TestTimerDelayIsPositive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Second, 0} {
			if delay := getTimerDelay(time.Now().Add(offset)); delay <= 0 {
				t.Errorf("the delay for a deadline in %s is %s, expected a positive one", offset, delay)
			}
		}
	})
}

// A backlog in order would send each transfer just before its timeout, and timeouts would free the window for more.
func TestShortTimeoutsKeepAnOverloadedNodeUseful(t *testing.T) {
	type testCase struct {
		capacity         int
		latency, timeout time.Duration
	}
	runCases(t, map[string]testCase{
		"slow node": {1000, 100 * time.Millisecond, 2 * time.Second}, "quick node": {4000, 100 * time.Millisecond, 2 * time.Second},
		"long rounds": {2000, 2 * time.Second, 4 * time.Second},
	}, func(t *testing.T, test testCase) {
		const seconds = 16
		capacity := test.capacity
		ledger, freeAt := rpctest.NewChain(t, "test"), time.Now()
		backend := &faultyBackend{Chain: ledger}
		var mutex sync.Mutex
		backend.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			mutex.Lock()
			defer mutex.Unlock()
			freeAt = time.Now().Add(max(time.Until(freeAt), 0) + time.Duration(len(request.Transfers))*time.Second/time.Duration(capacity))
			result := api.Result{Status: api.StatusFinal, Outcome: Applied, Height: Height(backend.receivedCount.Load())}
			time.AfterFunc(time.Until(freeAt)+test.latency, func() { respondToAll(result)(ctx, request, deliver) })
		}
		client, _ := startClient(t, ledger, Config{SkipProofs: true}, backend)
		var finalCount atomic.Int64
		for index := range 2 * capacity * seconds {
			if index%(capacity/10) == 0 {
				time.Sleep(50 * time.Millisecond)
			}
			signed := Transfer{Sender: Address{byte(index)}, Amount: 1, PaymentID: uint64(index), ExpiresAt: uint64(time.Now().Unix() + 30)}
			client.SubmitAsync(signed, SubmitOptions{Timeout: test.timeout}, func(result Result) {
				if result.Status == StatusFinal && index >= capacity*seconds {
					finalCount.Add(1)
				}
			})
		}
		time.Sleep(test.timeout + time.Second)
		if count, expected := finalCount.Load(), int64(capacity*seconds/2/4); count < expected {
			t.Errorf("%d transfers of the second half are final, expected at least %d", count, expected)
		}
	})
}

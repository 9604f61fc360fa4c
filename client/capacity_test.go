package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// limitThroughput returns a submit function that orders each transfer after delay, and holds at most poolSize.
func limitThroughput(ledger *rpctest.Chain, poolSize int64, delay time.Duration) submitFunction {
	var heldCount atomic.Int64
	return func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		admitted := *request
		admitted.Transfers = slices.Clone(request.Transfers[:min(int64(len(request.Transfers)), max(0, poolSize-heldCount.Load()))])
		heldCount.Add(int64(len(admitted.Transfers)))
		var refusals []api.Result
		for index := len(admitted.Transfers); index < len(request.Transfers); index++ {
			refusals = append(refusals, api.Result{RequestIndex: index, Status: api.StatusRefused, Reason: api.ReasonOverloaded})
		}
		if len(refusals) > 0 {
			deliver(refusals)
		}
		time.AfterFunc(delay, func() {
			heldCount.Add(-int64(len(admitted.Transfers)))
			ledger.Submit(ctx, &admitted, deliver)
		})
	}
}

// sendPayments starts count calls of SendPayment, one per interval. It returns when each ended, and the
// number that were not final within 15 s of their signature, half of the lifetime that the default window gives.
func sendPayments(t *testing.T, client *Client, count int, interval time.Duration) (endTimes []time.Duration, failedCount int) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	wallet, start := client.NewWallet(getAccountKey(0)), time.Now()
	endTimes = make([]time.Duration, count)
	for index := range count {
		calls.Go(func() {
			result, _ := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{})
			mutex.Lock()
			defer mutex.Unlock()
			if endTimes[index] = time.Since(start); result.Status != StatusFinal || time.Until(result.Transfer.GetExpiryTime()) < testWindow/2-15*time.Second {
				failedCount++
			}
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return endTimes, failedCount
}

func TestBacklogBeyondTheExpiryDrainsAtTheCapacityInOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const paymentCount, capacity = 4000, 50
		ledger := rpctest.NewChain(t, "test")
		produceBlocks(t, ledger, time.Second)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: limitThroughput(ledger, capacity, time.Second)})
		endTimes, failedCount := sendPayments(t, client, paymentCount, time.Second/200)
		if failedCount != 0 {
			t.Fatalf("%d of %d payments were not final soon after their signature", failedCount, paymentCount)
		}
		// Calls that pass together sign in any order.
		const tolerance = minBacklogLimit*time.Second/capacity + 3*time.Second
		for index, endTime := range endTimes {
			if ideal := time.Duration(index) * time.Second / capacity; endTime < ideal-tolerance || endTime > ideal*11/10+tolerance {
				t.Fatalf("payment %d ended at %s, expected about %s", index, endTime, ideal)
			}
		}
		expectPaymentCount(t, ledger, paymentCount)
	})
}

func TestPaymentsWaitUnsignedInAStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const rate, stallSeconds = 500, 10
		ledger, start := rpctest.NewChain(t, "test"), time.Now()
		produceBlocks(t, ledger, time.Second)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if time.Since(start) < stallSeconds*time.Second {
				refuseAll(ReasonNoQuorum)(ctx, request, deliver)
			} else {
				ledger.Submit(ctx, request, deliver)
			}
		}})
		time.AfterFunc(stallSeconds*time.Second, func() {
			if signedCount := client.GetStats().InFlightCount; signedCount < minBacklogLimit || signedCount > minBacklogLimit+4*rate {
				t.Errorf("%d transfers were signed in the stall, expected %d and those of at most 4 s", signedCount, minBacklogLimit)
			}
		})
		if endTimes, failedCount := sendPayments(t, client, stallSeconds*rate, time.Second/rate); failedCount != 0 || slices.Max(endTimes) > (stallSeconds+3)*time.Second {
			t.Errorf("%d payments are not final and the last ended at %s, expected all final within 3 s of the stall's end", failedCount, slices.Max(endTimes))
		}
	})
}

func TestPaymentsAboveTheDefaultThresholdWaitUnsignedInAStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const rate, stallSeconds = 500, 10
		ledger := rpctest.NewChain(t, "test")
		ledger.AdvanceTime(0)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: ignoreAll})
		wallet := client.NewWallet(getAccountKey(0))
		var calls sync.WaitGroup
		for range stallSeconds * rate {
			calls.Go(func() {
				_, _ = wallet.SendPayment(t.Context(), testPayment, SubmitOptions{Threshold: DefaultThreshold + 1})
			})
			time.Sleep(time.Second / rate)
		}
		if signedCount := client.GetStats().InFlightCount; signedCount < minBacklogLimit || signedCount > minBacklogLimit+4*rate {
			t.Errorf("%d transfers were signed in the stall, expected %d and those of at most 4 s", signedCount, minBacklogLimit)
		}
		client.Close()
		calls.Wait()
	})
}

func TestPaymentSignedAtTheStartOfAStallIsSignedAgain(t *testing.T) {
	runCases(t, map[string]bool{"SendPayment": false, "SendStoredPayment": true}, func(t *testing.T, isStored bool) {
		const paymentCount, poolSize = 200, 50
		ledger, start := rpctest.NewChain(t, "test"), time.Now()
		produceBlocks(t, ledger, time.Second)
		stalled := limitThroughput(ledger, poolSize, testWindow*3/4)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if time.Since(start) < testWindow*3/4 {
				stalled(ctx, request, deliver)
			} else {
				ledger.Submit(ctx, request, deliver)
			}
		}})
		var calls sync.WaitGroup
		var finalCount atomic.Int64
		for range paymentCount {
			calls.Go(func() {
				var result Result
				var err error
				wallet := client.NewWallet(getAccountKey(0))
				if isStored {
					result, err = wallet.SendStoredPayment(t.Context(), new(memoryStore), testPayment, SubmitOptions{})
				} else {
					result, err = wallet.SendPayment(t.Context(), testPayment, SubmitOptions{})
				}
				if result.SendCount == 0 {
					t.Errorf("a payment is %s with SendCount 0, expected at least 1", result.Status)
				}
				if result.Status == StatusFinal {
					finalCount.Add(1)
				} else if err != nil || result.Status != StatusExpired {
					t.Errorf("a payment is %s with %s and the error %v after %d sends, expected final or expired", result.Status, result.Reason, err, result.SendCount)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		// Only a transfer that the node has held or refused can end as expired.
		if calls.Wait(); finalCount.Load() == 0 {
			t.Error("no payment is final, expected those that had waited in the backlog")
		}
		expectPaymentCount(t, ledger, uint64(finalCount.Load()))
	})
}

func TestStuckTransfersBlockNoPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, stuckSender := rpctest.NewChain(t, "test"), getAccountKey(1).GetPublicKey()
		produceBlocks(t, ledger, time.Second)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if request.Threshold <= DefaultThreshold || request.Transfers[0].Sender != stuckSender {
				ledger.Submit(ctx, request, deliver)
			}
		}})
		for _, stuck := range signTransfers(ledger, 1, minBacklogLimit) {
			client.SubmitAsync(stuck, SubmitOptions{Threshold: 90}, func(Result) {})
		}
		time.Sleep(10 * time.Second)
		if endTimes, failedCount := sendPayments(t, client, 100, 0); failedCount != 0 || slices.Max(endTimes) > 100*time.Millisecond {
			t.Errorf("%d payments are not final and the last ended at %s, expected all final within 100ms", failedCount, slices.Max(endTimes))
		}
	})
}

func TestPaymentsThatWaitForTheirOwnCauseBlockNoOther(t *testing.T) {
	for _, reason := range []Reason{"", ReasonUnknownSender, ReasonInsufficientFunds, ReasonUncoveredLimit, ReasonNotYetValid} {
		t.Run(cmp.Or(string(reason), "threshold"), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const stuckCount = 1000
				ledger, stuckKey, options := rpctest.NewChain(t, "test"), getAccountKey(1), SubmitOptions{}
				if reason == "" {
					options.Threshold = MaxThreshold
				}
				produceBlocks(t, ledger, time.Second)
				client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
					for index, offered := range request.Transfers {
						single := *request
						single.Transfers = request.Transfers[index : index+1]
						deliverSingle := func(results []api.Result) {
							results[0].RequestIndex = index
							deliver(results)
						}
						if offered.Sender != stuckKey.GetPublicKey() {
							ledger.Submit(ctx, &single, deliverSingle)
						} else if reason != "" {
							refuseAll(reason)(ctx, &single, deliverSingle)
						}
					}
				}})
				var stuckCalls sync.WaitGroup
				for range stuckCount {
					stuckCalls.Go(func() { _, _ = client.NewWallet(stuckKey).SendPayment(t.Context(), testPayment, options) })
					time.Sleep(10 * time.Millisecond)
				}
				if openCount := client.GetStats().InFlightCount; openCount < minBacklogLimit {
					t.Errorf("%d transfers are stuck, expected at least %d", openCount, minBacklogLimit)
				}
				if endTimes, failedCount := sendPayments(t, client, 10, 0); failedCount != 0 || slices.Max(endTimes) > time.Second {
					t.Errorf("%d payments are not final and the last ended at %s, expected all final within 1s", failedCount, slices.Max(endTimes))
				}
				client.Close()
				stuckCalls.Wait()
				if counts := client.submitter.capacity.causeCounts; counts[causeThreshold] != 0 || counts[causeRefusal] != 0 {
					t.Errorf("causeCounts is %v after Close, expected zeros", counts)
				}
			})
		})
	}
}

func TestWaitForCapacityEndsWithItsContextAndItsClient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		produceBlocks(t, ledger, time.Second)
		backend := &faultyBackend{Chain: ledger, submit: ignoreAll}
		client, _ := startClient(t, ledger, Config{}, backend)
		for _, signed := range signTransfers(ledger, 1, minBacklogLimit) {
			client.SubmitAsync(signed, SubmitOptions{}, func(Result) {})
		}
		time.Sleep(10 * time.Second)
		expectNoError(t, client.WaitForCapacity(t.Context(), 1))
		_, err := client.NewWallet(getAccountKey(0)).SendPayment(t.Context(), testPayment, SubmitOptions{Timeout: minGrantInterval / 2})
		if !errors.Is(err, ErrNoCapacity) || !errors.Is(err, context.DeadlineExceeded) || backend.receivedCount.Load() != minBacklogLimit {
			t.Errorf("the error is %v after %d transfers, expected ErrNoCapacity and no further transfer", err, backend.receivedCount.Load())
		}
		start := time.Now()
		time.AfterFunc(time.Millisecond, client.Close)
		if err := client.WaitForCapacity(t.Context(), 1); err != nil || time.Since(start) > time.Millisecond {
			t.Errorf("the wait ended with %v after %s, expected nil at Close", err, time.Since(start))
		}
	})
}

func TestProofAfterAStallEndsTheWaitForABlockTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.AdvanceTime(0)
		client, _ := startClient(t, ledger, Config{}, nil)
		time.Sleep(testWindow / 3)
		const resumeAfter = pageRetryDelay + pageRetryDelay/4
		time.AfterFunc(resumeAfter, func() { client.SubmitAsync(signTransfer(ledger, 0, 0, 1), SubmitOptions{}, func(Result) {}) })
		start := time.Now()
		_, err := client.GetBlockTime(t.Context())
		if waited := time.Since(start); err != nil || waited < resumeAfter || waited > resumeAfter+pageRetryDelay/4 {
			t.Errorf("GetBlockTime ended with %v after %s, expected the time of the first result, after %s", err, waited, resumeAfter)
		}
	})
}

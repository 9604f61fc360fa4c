package payments

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func checkInclusion(t *testing.T, result api.Result) {
	t.Helper()
	if err := proof.VerifyInclusion(result.Inclusion.Commit, result.ID, result.Outcome, api.Position{Height: result.Height, Index: result.Index}, result.Inclusion.Path); err != nil {
		t.Error(err)
	}
}

func TestResultWaitsForItsThreshold(t *testing.T) {
	node := newStartedNode(t)
	overdraft := pooltest.NewTransfer(1, 2, pooltest.InitialBalance+1, 0)
	low, high := node.submitTransfers(33, overdraft), node.submitTransfers(50, overdraft)
	// The first entry is dropped, so the index of the overdraft is 1.
	node.appendTransfers(pooltest.NewTransfer(testAccounts, 0, 1, 0), pooltest.NewTransfer(3, 0, 1, 0), overdraft)
	node.expectWithheld(low)
	node.reportFinal(40)
	result := low.expectResult(api.StatusFinal, "")
	if checkInclusion(t, result); result.Outcome != transfer.InsufficientFunds || result.Height != 2 || result.Index != 1 || result.Threshold != 40 ||
		result.Time != pooltest.StartTime || result.Fee != pooltest.Fee {
		t.Errorf("the result is %+v, expected insufficient_funds at height 2, index 1 and threshold 40, with the time and the fee", result)
	}
	late := node.submitTransfers(50, overdraft)
	node.expectWithheld(high)
	node.expectWithheld(late)
	node.reportFinal(50)
	high.expectResult(api.StatusFinal, "")
	late.expectResult(api.StatusFinal, "")
}

func TestEqualPaymentsOfTwoWorkersBothArrive(t *testing.T) {
	node := newStartedNode(t)
	first, second := node.submitTransfers(33, pooltest.NewTransfer(1, 2, 5000, 7)), node.submitTransfers(33, pooltest.NewTransfer(1, 2, 5000, 8))
	node.appendOwnBlock()
	node.reportFinal(33)
	firstResult, secondResult := first.expectResult(api.StatusFinal, ""), second.expectResult(api.StatusFinal, "")
	account, err := node.config.Ledger.GetAccount(pooltest.GetAddress(2))
	if node.checkError(err); firstResult.ID == secondResult.ID || account.Balance != pooltest.InitialBalance+10_000 {
		t.Errorf("the ids are %s and %s and the balance is %d, expected two payments", firstResult.ID, secondResult.ID, account.Balance)
	}
}

func TestLoserOfADoubleSpendIsUnknownUntilItExpires(t *testing.T) {
	node := newStartedNode(t)
	const amount = pooltest.InitialBalance - pooltest.Fee
	loser, winner := pooltest.NewTransfer(1, 2, amount, 0), pooltest.NewTransfer(1, 3, amount, 0)
	pending := node.submitTransfers(33, loser)
	node.appendTransfers(winner)
	pending.expectResult(api.StatusUnknown, api.ReasonInsufficientFunds)
	node.submitTransfers(33, loser).expectResult(api.StatusRefused, api.ReasonInsufficientFunds)
	node.appendBlockAt(pooltest.Expiry)
	node.reportFinal(33)
	node.submitTransfers(33, loser).expectResult(api.StatusExpired, "")
}

func TestTakenTransferIsNeverRefused(t *testing.T) {
	node := newStartedNode(t)
	final, queued, fresh := pooltest.NewTransfer(1, 0, 1, 0), pooltest.NewTransfer(2, 0, 1, 0), pooltest.NewTransfer(3, 0, 1, 0)
	node.appendTransfers(final)
	node.reportFinal(33)
	node.submitRequest(t.Context(), api.SubmitRequest{Transfers: []transfer.Transfer{queued}, Threshold: 33, Timeout: time.Millisecond}).
		expectResult(api.StatusUnknown, api.ReasonTimeout)

	for state, reason := range map[replica.State]api.Reason{replica.StateCatchingUp: api.ReasonCatchingUp, replica.StateHalted: api.ReasonHalted} {
		node.OnState(state)
		node.submitTransfers(33, fresh).expectResult(api.StatusRefused, reason)
		node.submitTransfers(33, queued).expectResult(api.StatusUnknown, reason)
		node.submitTransfers(33, final).expectResult(api.StatusFinal, "")
		node.submitTransfers(34, final).expectResult(api.StatusUnknown, reason)
	}
	node.OnState(replica.StateNoQuorum)
	if result := node.submitTransfers(33, fresh).expectResult(api.StatusRefused, api.ReasonNoQuorum); result.RetryAfter == 0 {
		t.Error("the refusal has no retry hint")
	}
	node.submitTransfers(33, final).expectResult(api.StatusFinal, "")
	pending := node.submitTransfers(33, queued)
	node.appendOwnBlock()
	node.reportFinal(33)
	pending.expectResult(api.StatusFinal, "")
}

func TestNodeWithADamagedLedgerDoesNotRefuseAPaidTransfer(t *testing.T) {
	node := newStartedNode(t)
	paid := pooltest.NewTransfer(1, 0, 1, 0)
	node.appendTransfers(paid)
	node.reportFinal(33)
	// The ledger is in an earlier temporary directory of this test.
	paths, _ := filepath.Glob(filepath.Join(t.TempDir(), "../*/base-*"))
	node.checkError(os.Truncate(paths[0], 0))
	if _, err := node.config.Ledger.GetAccount(pooltest.NewTransfer(2, 0, 1, 0).Sender); err == nil {
		t.Fatal("the ledger has not detected the truncation")
	}
	node.submitTransfers(33, paid).expectResult(api.StatusFinal, "")
	node.submitTransfers(33, pooltest.NewTransfer(2, 0, 1, 0)).expectResult(api.StatusRefused, api.ReasonCatchingUp)
}

// In virtual time, the rebuild of the index cannot exceed briefTimeout.
func TestFinalTransferIsResubmittedAfterRestarts(t *testing.T) {
	testutil.RunInBubble(t, checkResubmissionAfterRestarts)
}

func checkResubmissionAfterRestarts(t *testing.T) {
	node := newStartedNode(t)
	var transfers []transfer.Transfer
	const blockSize = 500
	for block := range 100 {
		transfers = append(transfers, pooltest.NewSequence(block, 0, blockSize)...)
		node.appendTransfers(transfers[block*blockSize:]...)
	}
	for _, losesIndex := range []bool{false, true} {
		testutil.WaitUntil(t, testTimeout, "the index has a segment", func() bool { return node.GetStats().TransferIndex.SegmentCount > 0 })
		node.closeNode()
		if losesIndex {
			node.checkError(storage.RemoveFiles(node.fileSystem, filepath.Join(indexDirectory, "transfers")))
		}
		node.openNode()
		node.reportFinal(33)
		for _, position := range []int{0, 777, len(transfers) - 1} {
			result := node.submitTransfers(33, transfers[position]).expectResult(api.StatusFinal, "")
			if checkInclusion(t, result); int(result.Height) != 2+position/blockSize || int(result.Index) != position%blockSize {
				t.Errorf("transfer %d is at height %d and index %d", position, result.Height, result.Index)
			}
		}
		if count := len(node.appendOwnBlock().GetEntries()); count != 0 {
			t.Errorf("%d final transfers were proposed again", count)
		}
	}
}

func TestCancellationAndCloseReleaseWaiters(t *testing.T) {
	node := newStartedNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	node.submitRequest(ctx, api.SubmitRequest{Transfers: pooltest.NewSequence(1, 0, 10), Threshold: 33, Timeout: time.Hour})
	pending := node.submitTransfers(33, pooltest.NewTransfer(1, 0, 1, 0))
	cancel()
	testutil.WaitUntil(t, testTimeout, "one waiter is left", func() bool { return node.GetStats().WaiterCount == 1 })
	if count := node.GetStats().Pool.QueuedCount; count != 10 {
		t.Errorf("the pool holds %d transfers after the cancellation, expected 10", count)
	}
	node.restartNode()
	pending.expectResult(api.StatusUnknown, api.ReasonHalted)
}

func TestWaitersAreBounded(t *testing.T) {
	node := newStartedNode(t)
	repeated := slices.Repeat(pooltest.NewSequence(0, 0, 1), maxRepeatedWaiters+1)
	node.submitTransfers(66, repeated...).expectResult(api.StatusUnknown, api.ReasonOverloaded)
	// The threshold 66 is never reached, and new transfers still get their results.
	for sender := 1; sender <= 3; sender++ {
		node.submitTransfers(66, pooltest.NewSequence(sender, 0, 1000)...)
		pending := node.submitTransfers(33, pooltest.NewTransfer(100+sender, 0, 1, 0))
		node.appendOwnBlock()
		node.reportFinal(33)
		pending.expectResult(api.StatusFinal, "")
	}
	testutil.WaitUntil(t, testTimeout, "at most maxPendingResults waiters are left", func() bool { return node.GetStats().WaiterCount <= maxPendingResults })
}

// TestConcurrentClients races resubmissions, expiries and timeouts against
// execution, and compares every result with the finalized order.
func TestConcurrentClients(t *testing.T) { testutil.RunInBubble(t, checkConcurrentClients) }

func checkConcurrentClients(t *testing.T) {
	const clientCount, requestCount, requestSize, senderCount = 8, 60, 16, 20
	node := newStartedNode(t)
	var clients sync.WaitGroup
	var results [clientCount][]api.Result
	for client := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 0))
			for request := range requestCount {
				transfers := make([]transfer.Transfer, requestSize)
				for index := range transfers {
					offered := pooltest.NewTransfer(random.IntN(senderCount), 0, 1, uint64(request/2))
					offered.ExpiresAt = node.config.Ledger.GetLastCommit().Time.ToSeconds() + random.Uint64N(4)
					transfers[index] = pooltest.SignTransfer(offered)
				}
				timeout := time.Duration(1+random.IntN(20_000)) * time.Microsecond
				pending := node.submitRequest(t.Context(), api.SubmitRequest{Transfers: transfers, Threshold: 33, Timeout: timeout, ConnectionID: uint64(1 + client)})
				var hasResult [requestSize]bool
				for range transfers {
					result := <-pending.results
					if hasResult[result.RequestIndex] || result.ID != pooltest.GetID(transfers[result.RequestIndex]) || result.Height > node.GetFinalHeight(33) {
						t.Errorf("the result %+v is repeated, for another transfer or not final", result)
					}
					hasResult[result.RequestIndex], results[client] = true, append(results[client], result)
				}
			}
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		clients.Wait()
		cancel()
	}()
	positions := map[chain.Hash]api.Position{}
	for round, isLast := 0, false; !isLast; round++ {
		isLast = errors.Is(ctx.Err(), context.Canceled)
		for index, included := range node.appendOwnBlock().GetEntries() {
			positions[included.ID] = api.Position{Height: node.store.GetLastCommit().Height, Index: uint32(index)}
		}
		if round%8 == 0 {
			node.appendBlockAt(node.store.GetLastCommit().Time.ToSeconds() + 1)
		}
		time.Sleep(200 * time.Microsecond)
		node.reportFinal(33)
	}
	for _, result := range slices.Concat(results[:]...) {
		position, isOrdered := positions[result.ID]
		if (result.Status == api.StatusFinal && position != api.Position{Height: result.Height, Index: result.Index}) ||
			(result.Status == api.StatusExpired && isOrdered) {
			t.Fatalf("the result %+v contradicts the position %v", result, position)
		}
	}
	stats := node.GetStats()
	if stats.FinalTotal == 0 || stats.ExpiredTotal == 0 || stats.WaiterCount != 0 || len(node.waiters.byID)+len(node.waiters.submissions) != 0 {
		t.Errorf("stats are %+v, expected final and expired results and no waiter", stats)
	}
}

// BenchmarkSubmitToFinal times one node that takes, proposes, executes, stores,
// indexes and reports every transfer with its Merkle path. Signature checks are nearly free.
func BenchmarkSubmitToFinal(b *testing.B) {
	const blockSize = 2000
	node := newStartedNode(b)
	// The payload window needs a recent block.
	node.appendTransfers(pooltest.NewSequence(blockSize, 0, blockSize)...)
	b.ReportAllocs()
	var paymentID uint64
	for ; b.Loop(); paymentID++ {
		b.StopTimer()
		transfers := make([]transfer.Transfer, blockSize)
		for sender := range transfers {
			transfers[sender] = pooltest.NewTransfer(sender, sender+1, 1, paymentID)
		}
		done := make(chan int)
		b.StartTimer()
		node.Submit(b.Context(), &api.SubmitRequest{Transfers: transfers, Threshold: 33, Timeout: time.Hour, WithInclusion: true}, func(results []api.Result) {
			if results[0].Status != api.StatusFinal {
				b.Fatalf("the result is %+v", results[0])
			}
			done <- len(results)
		})
		node.appendOwnBlock()
		node.reportFinal(33)
		if count := <-done; count != blockSize {
			b.Fatalf("%d results were delivered, expected %d", count, blockSize)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(paymentID*blockSize), "ns/transfer")
}

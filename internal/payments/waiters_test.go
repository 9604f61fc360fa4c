package payments

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOpenWaiterRetainsNoCompletedOnes(t *testing.T) {
	set := newWaiterSet(nil)
	var delivered []api.Result
	owner := &submission{deliver: func(results []api.Result) { delivered = append(delivered, results...) }}
	var references []weak.Pointer[waiter]
	for index := range api.MaxSubmitCount {
		references = append(references, weak.Make(set.addWaiter(owner, index, chain.Hash{}, false)))
	}
	set.armSubmission(t.Context(), owner, time.Hour)
	for _, reference := range references[1:] {
		set.claimWaiter(reference.Value())
	}
	runtime.GC()
	retainedCount := 0
	for _, reference := range references {
		if reference.Value() != nil {
			retainedCount++
		}
	}
	set.stopDispatcher()
	if retainedCount > 2 || len(delivered) != 1 || delivered[0].RequestIndex != 0 {
		t.Errorf("%d waiters were retained and the results are %+v, expected only the open one", retainedCount, delivered)
	}
}

func TestPendingResultsAreEvictedFromTheLargestClient(t *testing.T) {
	set := newWaiterSet(func() *report { return new(report) })
	var pendingResults []pendingResult
	var evictedCounts [2]int
	for client, resultCount := range []int{10, maxPendingResults} {
		owner := &submission{clientHash: uint64(client), threshold: 50, deliver: func(results []api.Result) { evictedCounts[client] += len(results) }}
		for range resultCount {
			pendingResults = append(pendingResults, pendingResult{waiter: set.addWaiter(owner, 0, chain.Hash{}, false), height: 1, threshold: 50})
		}
	}
	if keptCount := len(set.deliverPendingResults(pendingResults)); keptCount != maxPendingResults || evictedCounts != [2]int{0, 10} {
		t.Errorf("%d results were kept, and the clients lost %v, expected [0 10]", keptCount, evictedCounts)
	}
}

func TestRepeatedWaitersOfOtherClientsDoNotExcludeAResend(t *testing.T) {
	const floodingCount = 20
	node, signed := newStartedNode(t), pooltest.NewSequence(0, 0, 1)
	submitCopies := func(clientHash uint64, count int) *pendingResults {
		return node.submitRequest(t.Context(), api.SubmitRequest{
			Transfers: slices.Repeat(signed, count), Threshold: 33, Timeout: time.Hour, ConnectionID: clientHash << 32,
		})
	}
	for clientHash := range uint64(floodingCount) {
		submitCopies(clientHash, maxRepeatedWaiters+1).expectResult(api.StatusUnknown, api.ReasonOverloaded)
	}
	resent := submitCopies(floodingCount, minReservedWaiters)
	if count, limit := node.GetStats().WaiterCount, maxRepeatedWaiters+floodingCount*minReservedWaiters; count > limit {
		t.Errorf("the node has %d waiters, expected at most %d", count, limit)
	}
	node.appendOwnBlock()
	node.reportFinal(33)
	for range minReservedWaiters {
		resent.expectResult(api.StatusFinal, "")
	}
	testutil.WaitUntil(t, testTimeout, "the reserve is released", func() bool {
		node.waiters.mutex.Lock()
		defer node.waiters.mutex.Unlock()
		return node.waiters.reservedTotal == 0 && len(node.waiters.reservedCounts) == 0
	})
}

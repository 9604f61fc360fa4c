package payments

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// maxRepeatedWaiters limits the further waiters of transfers that have one, apart
	// from minReservedWaiters per client. The pool bounds the first waiters.
	maxRepeatedWaiters = 32768
	// maxReservedWaiters is the last part of maxRepeatedWaiters, which reserveWaiter divides among the clients.
	maxReservedWaiters = 4096
	minReservedWaiters = 16
	// maxPendingResults limits the results that wait for their threshold. Beyond it the
	// oldest of the largest clients are reported as unknown, so an unreachable threshold cannot fill the memory.
	maxPendingResults = 32768
)

// submission is one call to Submit.
type submission struct {
	deliver       func([]api.Result)
	threshold     chain.Percent
	withInclusion bool
	clientHash    uint64
	// verifiesProofs selects the heights of report.getHeights.
	verifiesProofs bool
	// deliverProvisional is nil unless the client has requested provisional results.
	deliverProvisional func([]api.ProvisionalResult)
	// isTimedOut is set before the timeout reads waiter.isSearching.
	isTimedOut atomic.Bool

	// The waiterSet's mutex guards the remaining fields.
	waiters   []*waiter
	openCount int
	// stopTimers is set once no waiter is added any more.
	stopTimers func()
}

// waiter is one transfer of a submission. It gets exactly one result: whoever sets isDone delivers it.
type waiter struct {
	submission   *submission
	id           chain.Hash
	requestIndex int
	// previous and next link the waiters of one id while isLinked is set.
	previous, next *waiter
	isLinked       bool
	// isReserved is set if waiterSet.reservedCounts includes the waiter.
	isReserved bool
	isDone     atomic.Bool
	// isSearching is set while the result depends only on this node's own reads. The timeout
	// then applies briefTimeout later, so that a busy node does not call a final transfer unknown.
	isSearching atomic.Bool
}

// pendingResult is a result that is known, but is withheld until height is final at threshold.
type pendingResult struct {
	waiter    *waiter
	result    api.Result
	height    chain.Height
	threshold chain.Percent
}

func (p *pendingResult) isDue(current *report) bool {
	return current.getHeights(p.waiter.submission.verifiesProofs)[p.threshold] >= p.height
}

// removalEvent holds the removals that the block at height caused. block is nil after a snapshot.
type removalEvent struct {
	height   chain.Height
	block    *orderedBlock
	removals []mempool.Removal
}

// waiterSet delivers the results of submissions:
//
//  1. A waiter is linked under its transfer's id while the pool holds the transfer.
//  2. The loop queues each removal from the pool. The dispatcher goroutine turns it into pending results.
//  3. The dispatcher delivers the pending results that are final, one call per submission.
//  4. A timeout or a cancellation ends the submission's remaining waiters at any step.
type waiterSet struct {
	getReport func() *report

	mutex       sync.Mutex
	byID        map[chain.Hash]*waiter
	submissions map[*submission]struct{}
	stats       Stats
	isStopped   bool
	// reservedCounts holds the open waiters of reserveWaiter by client hash, and reservedTotal their sum.
	reservedCounts map[uint64]int
	reservedTotal  int

	// queueMutex is the only lock here that the loop takes.
	queueMutex           sync.Mutex
	queuedEvents         []removalEvent
	queuedPendingResults []pendingResult
	queuedSpeculations   []*orderedBlock
	// provisionalCount is the number of open waiters that take provisional results.
	provisionalCount atomic.Int64
	// hasPendingResults is set before the dispatcher reads the heights, so no finality is missed.
	hasPendingResults atomic.Bool
	wake, stopped     chan struct{}
	dispatcher        sync.WaitGroup
}

func newWaiterSet(getReport func() *report) *waiterSet {
	return &waiterSet{
		getReport: getReport, byID: map[chain.Hash]*waiter{}, submissions: map[*submission]struct{}{}, reservedCounts: map[uint64]int{},
		stats: Stats{RefusedTotals: map[api.Reason]uint64{}}, wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
}

func (w *waiterSet) startDispatcher() { w.dispatcher.Go(w.runDispatcher) }

// stopDispatcher ends the dispatcher and every submission.
func (w *waiterSet) stopDispatcher() {
	w.mutex.Lock()
	wasStopped, submissions := w.isStopped, slices.Collect(maps.Keys(w.submissions))
	w.isStopped = true
	w.mutex.Unlock()
	if !wasStopped {
		close(w.stopped)
	}
	w.dispatcher.Wait()
	for _, ended := range submissions {
		w.endSubmission(ended, api.ReasonHalted)
	}
}

func (w *waiterSet) getStats() Stats {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stats := w.stats
	stats.RefusedTotals = maps.Clone(stats.RefusedTotals)
	return stats
}

// addWaiter returns a new waiter of owner, or nil if there are too many. A linked waiter gets the id's removal.
func (w *waiterSet) addWaiter(owner *submission, requestIndex int, id chain.Hash, isLinked bool) *waiter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	added := &waiter{submission: owner, id: id, requestIndex: requestIndex, isLinked: isLinked}
	if isLinked {
		added.next = w.byID[id]
		if added.next != nil {
			added.isReserved = w.stats.WaiterCount >= maxRepeatedWaiters-maxReservedWaiters
			if added.isReserved && !w.reserveWaiter(owner.clientHash) {
				return nil
			}
			added.next.previous = added
		}
		w.byID[id] = added
	}
	owner.waiters = append(owner.waiters, added)
	owner.openCount++
	if owner.deliverProvisional != nil {
		w.provisionalCount.Add(1)
	}
	w.stats.WaiterCount++
	return added
}

// reserveWaiter counts a waiter of clientHash, unless that client has minReservedWaiters
// and as many as remain of maxReservedWaiters. It requires the mutex.
func (w *waiterSet) reserveWaiter(clientHash uint64) bool {
	if w.reservedCounts[clientHash] >= max(minReservedWaiters, maxReservedWaiters-w.reservedTotal) {
		return false
	}
	w.reservedCounts[clientHash]++
	w.reservedTotal++
	return true
}

// unlinkWaiter requires the mutex.
func (w *waiterSet) unlinkWaiter(unlinked *waiter) {
	if !unlinked.isLinked {
		return
	}
	if unlinked.next != nil {
		unlinked.next.previous = unlinked.previous
	}
	switch {
	case unlinked.previous != nil:
		unlinked.previous.next = unlinked.next
	case unlinked.next != nil:
		w.byID[unlinked.id] = unlinked.next
	default:
		delete(w.byID, unlinked.id)
	}
	unlinked.previous, unlinked.next, unlinked.isLinked = nil, nil, false
}

// claimWaiter reports whether the caller is the one that delivers the result of claimed.
func (w *waiterSet) claimWaiter(claimed *waiter) bool {
	if claimed.isDone.Swap(true) {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unlinkWaiter(claimed)
	w.stats.WaiterCount--
	owner := claimed.submission
	owner.openCount--
	if owner.deliverProvisional != nil {
		w.provisionalCount.Add(-1)
	}
	if claimed.isReserved {
		w.reservedTotal--
		if w.reservedCounts[owner.clientHash]--; w.reservedCounts[owner.clientHash] == 0 {
			delete(w.reservedCounts, owner.clientHash)
		}
	}
	// No limit counts completed waiters, so they may be at most half of those that owner retains.
	if len(owner.waiters) > 2*owner.openCount {
		openWaiters := make([]*waiter, 0, owner.openCount)
		for _, retained := range owner.waiters {
			if !retained.isDone.Load() {
				openWaiters = append(openWaiters, retained)
			}
		}
		owner.waiters = openWaiters
	}
	if owner.openCount == 0 && owner.stopTimers != nil {
		owner.stopTimers()
		delete(w.submissions, owner)
	}
	return true
}

// armSubmission starts the timeout of a submission that has all its waiters.
func (w *waiterSet) armSubmission(ctx context.Context, armed *submission, timeout time.Duration) {
	w.mutex.Lock()
	isStopped := w.isStopped
	if armed.openCount > 0 && !isStopped {
		endSubmission := func() { w.endSubmission(armed, api.ReasonTimeout) }
		var timer *time.Timer
		timer = time.AfterFunc(timeout, func() {
			if armed.isTimedOut.Swap(true) {
				endSubmission()
				return
			}
			w.endWaiters(armed, api.ReasonTimeout, func(open *waiter) bool { return !open.isSearching.Load() })
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if armed.openCount > 0 {
				timer.Reset(briefTimeout)
			}
		})
		stopWatching := context.AfterFunc(ctx, endSubmission)
		armed.stopTimers = func() {
			timer.Stop()
			stopWatching()
		}
		w.submissions[armed] = struct{}{}
	}
	w.mutex.Unlock()
	if isStopped {
		w.endSubmission(armed, api.ReasonHalted)
	}
}

// endSubmission completes the remaining waiters of an armed submission with unknown.
func (w *waiterSet) endSubmission(ended *submission, reason api.Reason) {
	w.endWaiters(ended, reason, func(*waiter) bool { return true })
}

func (w *waiterSet) endWaiters(ended *submission, reason api.Reason, isSelected func(*waiter) bool) {
	w.mutex.Lock()
	waiters := ended.waiters
	w.mutex.Unlock()
	var results []api.Result
	for _, open := range waiters {
		if isSelected(open) && w.claimWaiter(open) {
			results = append(results, api.Result{RequestIndex: open.requestIndex, ID: open.id, Status: api.StatusUnknown, Reason: reason})
		}
	}
	w.deliverResults(ended, results)
}

// deliverResults counts results and passes them to the client.
func (w *waiterSet) deliverResults(owner *submission, results []api.Result) {
	if len(results) == 0 {
		return
	}
	w.mutex.Lock()
	for index := range results {
		switch results[index].Status {
		case api.StatusFinal:
			w.stats.FinalTotal++
		case api.StatusExpired:
			w.stats.ExpiredTotal++
		case api.StatusUnknown:
			w.stats.UnknownTotal++
		default:
			w.stats.RefusedTotals[results[index].Reason]++
		}
	}
	w.mutex.Unlock()
	owner.deliver(results)
}

func (w *waiterSet) queueRemovals(height chain.Height, block *orderedBlock, removals []mempool.Removal) {
	if len(removals) > 0 {
		w.queueMutex.Lock()
		w.queuedEvents = append(w.queuedEvents, removalEvent{height, block, removals})
		w.queueMutex.Unlock()
		w.wakeDispatcher()
	}
}

func (w *waiterSet) queuePendingResults(pendingResults []pendingResult) {
	if len(pendingResults) > 0 {
		w.queueMutex.Lock()
		w.queuedPendingResults = append(w.queuedPendingResults, pendingResults...)
		w.queueMutex.Unlock()
		w.wakeDispatcher()
	}
}

// deliverOrQueueResults delivers the pending results that are final, and leaves the others to the dispatcher.
func (w *waiterSet) deliverOrQueueResults(pendingResults []pendingResult) {
	if len(pendingResults) > 0 {
		w.queuePendingResults(w.deliverPendingResults(pendingResults))
	}
}

func (w *waiterSet) notifyFinality() {
	if w.hasPendingResults.Load() {
		w.wakeDispatcher()
	}
}

func (w *waiterSet) wakeDispatcher() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *waiterSet) runDispatcher() {
	var pendingResults []pendingResult
	for {
		select {
		case <-w.wake:
		case <-w.stopped:
			return
		}
		w.queueMutex.Lock()
		events, speculations := w.queuedEvents, w.queuedSpeculations
		pendingResults = append(pendingResults, w.queuedPendingResults...)
		w.queuedEvents, w.queuedPendingResults, w.queuedSpeculations = nil, nil, nil
		w.queueMutex.Unlock()
		for _, event := range events {
			for _, removal := range event.removals {
				for removed := w.popWaiter(removal.ID); removed != nil; removed = w.popWaiter(removal.ID) {
					pending := event.buildResult(removed.submission, removal)
					pending.waiter = removed
					pendingResults = append(pendingResults, pending)
				}
			}
		}
		w.hasPendingResults.Store(true)
		pendingResults = w.deliverPendingResults(pendingResults)
		w.hasPendingResults.Store(len(pendingResults) > 0)
		for _, speculated := range speculations {
			w.deliverProvisionalResults(speculated)
		}
	}
}

// popWaiter unlinks and returns one waiter of id, or nil.
func (w *waiterSet) popWaiter(id chain.Hash) *waiter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	popped := w.byID[id]
	if popped != nil {
		w.unlinkWaiter(popped)
	}
	return popped
}

// buildResult returns a pending result without its waiter.
func (e *removalEvent) buildResult(owner *submission, removal mempool.Removal) pendingResult {
	switch removal.Cause {
	case mempool.CauseExecuted:
		return newFinalResult(owner, e.block.buildResult(removal.Index, owner.withInclusion))
	case mempool.CauseExpired:
		return newExpiredResult(owner, e.height)
	case mempool.CauseUnfunded:
		return pendingResult{result: api.Result{Status: api.StatusUnknown, Reason: api.ReasonInsufficientFunds, RetryAfter: retryDelay}}
	case mempool.CauseFeeRaised:
		return pendingResult{result: api.Result{Status: api.StatusUnknown, Reason: api.ReasonFeeTooLow}}
	default:
		// A resend finds out whether the transfer has expired.
		return pendingResult{result: api.Result{Status: api.StatusUnknown, Reason: api.ReasonPruned}}
	}
}

func newFinalResult(owner *submission, result api.Result) pendingResult {
	return pendingResult{result: result, height: result.Height, threshold: owner.threshold}
}

// newExpiredResult waits for at least the network threshold, because an expiry permits signing the payment again.
func newExpiredResult(owner *submission, height chain.Height) pendingResult {
	return pendingResult{result: api.Result{Status: api.StatusExpired}, height: height, threshold: max(owner.threshold, chain.NetworkThreshold)}
}

// countExcessResults returns, by client, the withheld results beyond a max-min fair share of maxPendingResults.
func countExcessResults(pendingResults []pendingResult, current *report) map[uint64]int {
	if len(pendingResults) <= maxPendingResults {
		return nil
	}
	counts := map[uint64]int{}
	for index := range pendingResults {
		if pending := &pendingResults[index]; !pending.isDue(current) {
			counts[pending.waiter.submission.clientHash]++
		}
	}
	clients := slices.SortedFunc(maps.Keys(counts), func(a, b uint64) int { return counts[a] - counts[b] })
	freeCount := maxPendingResults
	for index, client := range clients {
		keptCount := min(counts[client], freeCount/(len(clients)-index))
		freeCount -= keptCount
		counts[client] -= keptCount
	}
	return counts
}

// deliverPendingResults delivers the pending results that are final and returns the others.
func (w *waiterSet) deliverPendingResults(pendingResults []pendingResult) []pendingResult {
	current := w.getReport()
	excessCounts := countExcessResults(pendingResults, current)
	resultsBySubmission := map[*submission][]api.Result{}
	keptCount := 0
	for index := range pendingResults {
		pending := &pendingResults[index]
		result := &pending.result
		switch {
		case pending.isDue(current):
			if result.Status == api.StatusFinal {
				result.Threshold = current.getHeights(pending.waiter.submission.verifiesProofs).GetThreshold(pending.height)
			}
		case current.getLimitReason(pending.waiter.submission) != "":
			result = &api.Result{Status: api.StatusUnknown, Reason: current.getHeightLimitReason(pending.height, pending.waiter.submission)}
		case excessCounts[pending.waiter.submission.clientHash] > 0:
			excessCounts[pending.waiter.submission.clientHash]--
			result = &api.Result{Status: api.StatusUnknown, Reason: api.ReasonOverloaded, RetryAfter: retryDelay}
		case !pending.waiter.isDone.Load():
			pendingResults[keptCount] = *pending
			keptCount++
			continue
		}
		if owner := pending.waiter.submission; w.claimWaiter(pending.waiter) {
			result.RequestIndex, result.ID = pending.waiter.requestIndex, pending.waiter.id
			resultsBySubmission[owner] = append(resultsBySubmission[owner], *result)
		}
	}
	for owner, results := range resultsBySubmission {
		w.deliverResults(owner, results)
	}
	clear(pendingResults[keptCount:])
	return pendingResults[:keptCount]
}

package payments

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// settlementSearch finds the results of one request's settled transfers: those that an executed block has ordered or expired.
type settlementSearch struct {
	service   *Service
	request   *api.SubmitRequest
	decisions []mempool.Decision
	owner     *submission
	// unavailableReason is set on a node that does not follow the chain, and so cannot wait for a threshold.
	unavailableReason api.Reason
	// deadline is the time after which no search begins.
	deadline time.Time
	// searches has an element for each index of the request whose transfer a block may hold.
	searches map[int]*transferSearch
	// interruption is set if the search ended early, so that a transfer that it has not found may be in a block.
	interruption api.Reason
}

func (c *settlementSearch) getKey(index int) transfer.Key {
	return c.request.Transfers[index].GetKey(c.decisions[index].ID)
}

// deliverResults delivers or queues the result of each of indexes.
func (c *settlementSearch) deliverResults(ctx context.Context, indexes []int) {
	waiters := c.service.waiters
	ctx, cancel := context.WithTimeout(ctx, c.request.Timeout)
	defer cancel()
	c.deadline = time.Now().Add(briefTimeout)
	c.searchBlocks(ctx, indexes)
	// In this order no seal is rebuilt twice.
	slices.SortFunc(indexes, func(a, b int) int { return transfer.CompareKeys(c.getKey(a), c.getKey(b)) })
	var unknownResults []api.Result
	var pendingResults []pendingResult
	for _, index := range indexes {
		id := c.decisions[index].ID
		pending, reason := c.findResult(ctx, index)
		if reason == "" && (c.unavailableReason == "" || pending.isDue(waiters.getHeights())) {
			pending.waiter = waiters.addWaiter(c.owner, index, id, false)
			pendingResults = append(pendingResults, pending)
		} else {
			unknownResults = append(unknownResults, buildAttemptResult(index, id, api.StatusUnknown, cmp.Or(c.unavailableReason, reason)))
		}
	}
	waiters.queuePendingResults(waiters.deliverPendingResults(pendingResults))
	waiters.deliverResults(c.owner, unknownResults)
}

// beginStep precedes each operation that can read a file.
func (c *settlementSearch) beginStep(ctx context.Context) error {
	if time.Now().After(c.deadline) {
		return context.DeadlineExceeded
	}
	return quota.GetTask(ctx).BeginStep()
}

// searchBlocks searches for all transfers at once, because a cache holds few large blocks.
func (c *settlementSearch) searchBlocks(ctx context.Context, indexes []int) {
	s, through := c.service, chain.Height(0)
	c.searches = map[int]*transferSearch{}
	for _, index := range indexes {
		if decision := &c.decisions[index]; decision.Verdict != mempool.VerdictExpired {
			c.searches[index], through = &transferSearch{id: decision.ID}, max(through, decision.Height)
		}
	}
	if len(c.searches) == 0 {
		return
	}
	if waitWithTimeout(ctx, errIndexIncomplete, func(ctx context.Context) error { return s.waitUntilIndexed(ctx, s.transferIndex, through) }) != nil {
		c.interruption = api.ReasonTimeout
	} else if s.findTransfers(slices.Collect(maps.Values(c.searches)), through, c.request.WithInclusion, func() error { return c.beginStep(ctx) }) != nil {
		c.interruption = api.ReasonOverloaded
	}
}

// findResult returns a final or expired result without its waiter, or the reason why the node can show neither.
func (c *settlementSearch) findResult(ctx context.Context, index int) (pendingResult, api.Reason) {
	s, decision, search := c.service, &c.decisions[index], c.searches[index]
	switch {
	case decision.Verdict == mempool.VerdictExpired:
		return newExpiredResult(c.owner, decision.Height), ""
	case search.isFound():
		return newFinalResult(c.owner, search.result), ""
	case c.interruption != "" || c.beginStep(ctx) != nil:
		return pendingResult{}, cmp.Or(c.interruption, api.ReasonOverloaded)
	}
	err := search.err
	// The index lacks the transfers of pruned blocks too. Only a seal shows that one was never ordered.
	if key := c.getKey(index); decision.Verdict == mempool.VerdictForgotten && s.expiryProver.IsSealed(key) {
		proofs, proofErr := s.expiryProver.ProveKeys(ctx, []transfer.Key{key})
		if proofErr == nil && proofs[0].Absence != nil {
			return newExpiredResult(c.owner, proofs[0].Height), ""
		}
		err = cmp.Or(err, proofErr)
	}
	switch _, isPruned := errors.AsType[*api.PrunedError](err); {
	case err == nil || isPruned:
		return pendingResult{}, api.ReasonPruned
	case ctx.Err() != nil:
		return pendingResult{}, api.ReasonTimeout
	default:
		return pendingResult{}, api.ReasonCatchingUp
	}
}

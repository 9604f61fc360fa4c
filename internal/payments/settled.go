package payments

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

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

// findResult returns a final or expired result without its waiter, or the reason why the node can show neither.
func (c *settlementSearch) findResult(ctx context.Context, index int) (pendingResult, api.Reason) {
	s, decision := c.service, &c.decisions[index]
	if decision.Verdict == mempool.VerdictExpired {
		return newExpiredResult(c.owner, decision.Height), ""
	}
	// Each search can read a block, so it is a step of its own.
	if time.Now().After(c.deadline) || quota.GetTask(ctx).BeginStep() != nil {
		return pendingResult{}, api.ReasonOverloaded
	}
	if waitWithTimeout(ctx, errIndexIncomplete, func(ctx context.Context) error { return s.waitUntilIndexed(ctx, s.transferIndex, decision.Height) }) != nil {
		return pendingResult{}, api.ReasonTimeout
	}
	result, err := s.findTransfer(decision.ID, decision.Height, c.request.WithInclusion)
	if result.Status == api.StatusFinal {
		return newFinalResult(c.owner, result), ""
	}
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

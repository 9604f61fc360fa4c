package payments

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/expiry"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// settlement is the search for the result of a submitted transfer that an executed block has ordered or expired.
type settlement struct {
	waiter *waiter
	key    transfer.Key
	// executedHeight is at or above that block.
	executedHeight chain.Height
	// isOrdered is false until the replay set or a seal shows the order.
	isOrdered bool
	// unavailableReason is set on a node that does not follow the chain, and so cannot wait for a threshold.
	unavailableReason api.Reason

	search transferSearch
	// sealErr is the error of the last search for the seal.
	sealErr error
}

// bindResult addresses a final or expired result to the settlement's waiter.
func (c *settlement) bindResult(pending pendingResult, heights *chain.FinalHeights) pendingResult {
	if c.unavailableReason != "" && !pending.isDue(heights) {
		return c.buildUnknownResult(c.unavailableReason)
	}
	pending.waiter = c.waiter
	return pending
}

func (c *settlement) buildUnknownResult(reason api.Reason) pendingResult {
	return pendingResult{waiter: c.waiter, result: buildAttemptResult(c.waiter.requestIndex, c.key.ID, api.StatusUnknown, cmp.Or(c.unavailableReason, reason))}
}

// queueSettlements does not block. task belongs to the client of lane.
func (s *Service) queueSettlements(lane settlementLane, task *quota.Task, settlements []*settlement) {
	if len(settlements) == 0 {
		return
	}
	var results []pendingResult
	for _, excess := range s.settlements.pushSettlements(lane, task, settlements) {
		reason := api.ReasonOverloaded
		if s.report.Load().isClosed {
			reason = api.ReasonHalted
		}
		results = append(results, excess.buildUnknownResult(reason))
	}
	s.waiters.deliverOrQueueResults(results)
}

// settleTransfers delivers or queues the result of each of batch, or moves it to the lane that may wait.
// ctx ends only with the service, which then completes all waiters.
func (s *Service) settleTransfers(ctx context.Context, lane settlementLane, batch []*settlement) {
	batch = s.settleExpired(ctx, lane, slices.DeleteFunc(batch, func(queued *settlement) bool { return queued.waiter.isDone.Load() }))
	if s.searchSettlements(ctx, lane, batch) != nil {
		return
	}
	var results []pendingResult
	var postponed []*settlement
	for _, searched := range batch {
		err := cmp.Or(searched.search.err, searched.sealErr)
		switch _, isPruned := errors.AsType[*api.PrunedError](err); {
		case searched.search.isFound():
			results = append(results, searched.bindResult(newFinalResult(searched.waiter.submission, searched.search.result), s.waiters.getHeights()))
		case !lane.mayWait && (searched.search.needsIndex() || errors.Is(searched.sealErr, expiry.ErrNeedsRebuild)):
			postponed = append(postponed, searched)
		case err == nil || isPruned:
			results = append(results, searched.buildUnknownResult(api.ReasonPruned))
		default:
			results = append(results, searched.buildUnknownResult(api.ReasonCatchingUp))
		}
	}
	s.waiters.deliverOrQueueResults(results)
	s.queueSettlements(settlementLane{connectionID: lane.connectionID, mayWait: true}, quota.GetTask(ctx), postponed)
}

// settleExpired completes the settlements that their seals do not list, and returns the others.
// The index cannot show an expiry, because it lacks the transfers of pruned blocks too.
func (s *Service) settleExpired(ctx context.Context, lane settlementLane, batch []*settlement) []*settlement {
	var results []pendingResult
	batch = slices.DeleteFunc(batch, func(checked *settlement) bool {
		if checked.isOrdered {
			return false
		}
		if lane.mayWait {
			// The next seal may take seconds.
			s.waiters.deliverOrQueueResults(results)
			results = nil
		}
		var proof api.ExpiryProof
		if proof, checked.sealErr = s.findSealEntry(ctx, checked, lane.mayWait); proof.Absence == nil {
			checked.isOrdered = checked.sealErr == nil
			return false
		}
		results = append(results, checked.bindResult(newExpiredResult(checked.waiter.submission, proof.Height), s.waiters.getHeights()))
		return true
	})
	s.waiters.deliverOrQueueResults(results)
	return batch
}

func (s *Service) findSealEntry(ctx context.Context, searched *settlement, mayWait bool) (api.ExpiryProof, error) {
	if err := quota.GetTask(ctx).BeginStep(); err != nil {
		return api.ExpiryProof{}, err
	} else if !s.expiryProver.IsSealed(searched.key) {
		// The ledger is closed, or ahead of the store.
		return api.ExpiryProof{}, errIndexIncomplete
	} else if !mayWait || searched.waiter.isDone.Load() {
		return s.expiryProver.ProveStoredKey(searched.key)
	}
	proofs, err := s.expiryProver.ProveKeys(ctx, []transfer.Key{searched.key})
	if err != nil {
		return api.ExpiryProof{}, err
	}
	return proofs[0], nil
}

// searchSettlements searches for all transfers at once, so that each block is read once. It fails only if ctx ends.
func (s *Service) searchSettlements(ctx context.Context, lane settlementLane, batch []*settlement) error {
	var searches []*transferSearch
	var through chain.Height
	for _, searched := range batch {
		searched.search = transferSearch{id: searched.key.ID, withInclusion: searched.waiter.submission.withInclusion}
		if searched.isOrdered || !s.expiryProver.PrecedesStoredBlocks(searched.key) {
			searches, through = append(searches, &searched.search), max(through, searched.executedHeight)
		}
	}
	if len(searches) == 0 {
		return ctx.Err()
	}
	task := quota.GetTask(ctx)
	if lane.mayWait {
		task.EndStep()
		// An index that is still incomplete after the wait may have the transfers already.
		_ = waitWithTimeout(ctx, errIndexIncomplete, func(ctx context.Context) error {
			return cmp.Or(s.waitUntilIndexed(ctx, s.transferIndex, through), s.transferIndex.WaitUntilCovered(ctx, 1, through))
		})
	}
	return cmp.Or(s.findTransfers(searches, through, task.BeginStep), ctx.Err())
}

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
func (c *settlement) bindResult(pending pendingResult, current *report) pendingResult {
	pending.waiter = c.waiter
	if !pending.isDue(current) && (c.unavailableReason != "" || !c.beginWait()) {
		return c.buildUnknownResult(api.ReasonTimeout)
	}
	return pending
}

// beginWait subjects the settlement to the timeout of its submission. It returns false if that has passed.
func (c *settlement) beginWait() bool {
	c.waiter.isSearching.Store(false)
	return !c.waiter.submission.isTimedOut.Load()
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
			results = append(results, searched.bindResult(newFinalResult(searched.waiter.submission, searched.search.result), s.report.Load()))
		case !lane.mayWait && (searched.search.needsIndex() || errors.Is(searched.sealErr, expiry.ErrNeedsRebuild)):
			if searched.beginWait() {
				postponed = append(postponed, searched)
			} else {
				results = append(results, searched.buildUnknownResult(api.ReasonTimeout))
			}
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
	checked := slices.DeleteFunc(slices.Clone(batch), func(queued *settlement) bool { return queued.isOrdered })
	keys, proofs := make([]transfer.Key, len(checked)), make([]api.ExpiryProof, len(checked))
	for index := range checked {
		keys[index] = checked[index].key
	}
	var results []pendingResult
	for index, current := range checked {
		if current.sealErr = nil; proofs[index].Height == 0 {
			if lane.mayWait {
				// The next seal may take seconds.
				s.waiters.deliverOrQueueResults(results)
				results = nil
			}
			current.sealErr = s.readSeal(ctx, keys[index:], proofs[index:], lane.mayWait && !current.waiter.isDone.Load())
		}
		switch {
		case current.sealErr != nil:
		case proofs[index].Absence == nil:
			current.isOrdered = true
		default:
			results = append(results, current.bindResult(newExpiredResult(current.waiter.submission, proofs[index].Height), s.report.Load()))
		}
	}
	s.waiters.deliverOrQueueResults(results)
	return slices.DeleteFunc(batch, func(queued *settlement) bool { return !queued.isOrdered && queued.sealErr == nil })
}

// readSeal sets proofs[0], and possibly those of the other keys of its seal.
func (s *Service) readSeal(ctx context.Context, keys []transfer.Key, proofs []api.ExpiryProof, mayRebuild bool) error {
	if err := quota.GetTask(ctx).BeginStep(); err != nil {
		return err
	} else if !s.expiryProver.IsSealed(keys[0]) {
		// The ledger is closed, or ahead of the store.
		return errIndexIncomplete
	}
	err := s.expiryProver.ProveWithStoredSeal(keys, proofs)
	if mayRebuild && errors.Is(err, expiry.ErrNeedsRebuild) {
		var rebuilt []api.ExpiryProof
		rebuilt, err = s.expiryProver.ProveSignedKeys(ctx, keys[:1])
		copy(proofs, rebuilt)
	}
	return err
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

package payments

import (
	"cmp"
	"context"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// retryDelay is the hint for a retry at this node: about the round of a full block.
const retryDelay = 500 * time.Millisecond

// Submit implements api.DataBackend.
func (s *Service) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	start, current := time.Now(), s.report.Load()
	unavailableReason := current.getUnavailableReason()
	owner := &submission{
		deliver: deliver, threshold: request.Threshold, withInclusion: request.WithInclusion, clientHash: api.GetClientHash(request.ConnectionID),
		deliverProvisional: request.DeliverProvisional, verifiesProofs: api.VerifiesProofs(ctx),
	}
	refusalReason := cmp.Or(unavailableReason, current.refusalReason, current.getLimitReason(owner))
	isRedirected := refusalReason == "" && s.redirects.isRedirected(request.ConnectionID, request.Transfers)
	if isRedirected {
		refusalReason = api.ReasonOverloaded
	}
	var results []api.Result
	decisions := s.pool.Admit(mempool.Submission{
		Transfers: request.Transfers, HasHexRecipient: request.HasHexRecipient, ConnectionID: request.ConnectionID,
		RefusalReason: refusalReason,
		OnWait:        quota.GetTask(ctx).ExcludeWait,
		OnQueued: func(index int, id chain.Hash) {
			if unavailableReason != "" {
				results = append(results, buildAttemptResult(index, id, api.StatusUnknown, unavailableReason))
			} else if s.waiters.addWaiter(owner, index, id, true) == nil {
				results = append(results, buildAttemptResult(index, id, api.StatusUnknown, api.ReasonOverloaded))
			}
		},
	})
	var expiredResults []pendingResult
	var settlements []*settlement
	for index := range decisions {
		switch decision := &decisions[index]; decision.Verdict {
		case mempool.VerdictQueued:
		case mempool.VerdictRefused:
			if isRedirected && decision.Reason == api.ReasonOverloaded {
				s.redirects.recordRedirect(request.ConnectionID, &request.Transfers[index])
			}
			results = append(results, buildAttemptResult(index, decision.ID, api.StatusRefused, decision.Reason))
		default:
			added := &settlement{
				waiter: s.waiters.addWaiter(owner, index, decision.ID, false), key: request.Transfers[index].GetKey(decision.ID),
				executedHeight: decision.Height, isOrdered: decision.Verdict == mempool.VerdictOrdered, unavailableReason: unavailableReason,
			}
			if decision.Verdict == mempool.VerdictExpired {
				expiredResults = append(expiredResults, added.bindResult(newExpiredResult(owner, decision.Height), current))
			} else {
				added.waiter.isSearching.Store(true)
				settlements = append(settlements, added)
			}
		}
	}
	s.waiters.deliverResults(owner, results)
	s.waiters.deliverOrQueueResults(expiredResults)
	s.queueSettlements(settlementLane{connectionID: request.ConnectionID}, quota.GetTask(ctx), settlements)
	s.waiters.armSubmission(ctx, owner, request.Timeout-time.Since(start))
}

// ListPendingTransfers returns the transfers of the pool, also after Close.
func (s *Service) ListPendingTransfers() []transfer.Transfer { return s.pool.ListTransfers() }

// ReadmitTransfers offers transfers that an earlier Service has accepted. It returns those that a later call may admit.
func (s *Service) ReadmitTransfers(transfers []transfer.Transfer) (remaining []transfer.Transfer) {
	current := s.report.Load()
	for index, decision := range s.pool.Admit(mempool.Submission{Transfers: transfers, RefusalReason: cmp.Or(current.getUnavailableReason(), current.refusalReason)}) {
		if decision.Verdict == mempool.VerdictRefused && decision.Reason.IsRetryable() {
			remaining = append(remaining, transfers[index])
		}
	}
	return remaining
}

// buildAttemptResult returns a result with the status refused or unknown.
func buildAttemptResult(index int, id chain.Hash, status api.Status, reason api.Reason) api.Result {
	result := api.Result{RequestIndex: index, ID: id, Status: status, Reason: reason}
	if reason.IsRetryable() {
		result.RetryAfter = retryDelay
	}
	return result
}

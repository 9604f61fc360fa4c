package payments

import (
	"cmp"
	"context"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// retryDelay is the hint for a retry at this node: a few rounds.
const retryDelay = 500 * time.Millisecond

// Submit implements api.DataBackend. It answers refused only for a transfer that
// this process never took, or whose nonce a transfer that it can show has consumed.
// In every doubt it answers unknown.
func (s *Service) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	start, current := time.Now(), s.report.Load()
	unavailableReason := current.getUnavailableReason()
	owner := &submission{deliver: deliver, threshold: request.Threshold, withInclusion: request.WithInclusion}
	var results []api.Result
	addResult := func(index int, id chain.Hash, status api.Status, reason api.Reason) {
		result := api.Result{RequestIndex: index, ID: id, Status: status, Reason: reason}
		if reason.IsRetryable() {
			result.RetryAfter = retryDelay
		}
		results = append(results, result)
	}

	decisions := s.pool.Admit(mempool.Submission{
		Transfers: request.Transfers, ConnectionID: request.ConnectionID, RefusalReason: cmp.Or(unavailableReason, current.refusalReason),
		OnQueued: func(index int, id chain.Hash) {
			if unavailableReason != "" {
				addResult(index, id, api.StatusUnknown, unavailableReason)
			} else if s.waiters.addWaiter(owner, index, id, true) == nil {
				addResult(index, id, api.StatusUnknown, api.ReasonOverloaded)
			}
		},
	})
	var consumedIndexes []int
	for index := range decisions {
		switch decision := &decisions[index]; {
		case decision.Verdict == mempool.VerdictRefused:
			addResult(index, decision.ID, api.StatusRefused, decision.Reason)
		case decision.Verdict == mempool.VerdictRefusedAfterExpiry:
			addResult(index, decision.ID, api.StatusUnknown, decision.Reason)
		case decision.Verdict == mempool.VerdictConsumed && unavailableReason != "":
			addResult(index, decision.ID, api.StatusUnknown, unavailableReason)
		case decision.Verdict == mempool.VerdictConsumed:
			consumedIndexes = append(consumedIndexes, index)
		}
	}
	s.waiters.deliverResults(owner, results)

	if len(consumedIndexes) > 0 {
		results = nil
		waitContext, cancel := context.WithTimeout(ctx, min(request.Timeout, briefTimeout))
		var settlements []settlement
		search := consumerSearch{service: s, request: request}
		for _, index := range consumedIndexes {
			decision := &decisions[index]
			found, reason := search.findConsumer(waitContext, &request.Transfers[index], decision)
			switch {
			case reason != "":
				addResult(index, decision.ID, api.StatusUnknown, reason)
			case found.Conflict == nil:
				settlements = append(settlements, settleFinal(s.waiters.addWaiter(owner, index, decision.ID, false), found))
			default:
				settlements = append(settlements, settleStale(s.waiters.addWaiter(owner, index, decision.ID, false), found.Conflict))
			}
		}
		cancel()
		s.waiters.queueSettlements(s.waiters.deliverSettlements(settlements))
		s.waiters.deliverResults(owner, results)
	}
	s.waiters.armSubmission(ctx, owner, request.Timeout-time.Since(start))
}

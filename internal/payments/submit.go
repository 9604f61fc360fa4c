package payments

import (
	"cmp"
	"context"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// retryDelay is the hint for a retry at this node: about the round of a full block.
const retryDelay = 500 * time.Millisecond

// Submit implements api.DataBackend. It reports refused only for a transfer that
// this node has no record of taking, or whose nonce a transfer that it can show has consumed.
// In every other case it reports unknown.
func (s *Service) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	start, current := time.Now(), s.report.Load()
	unavailableReason := current.getUnavailableReason()
	owner := &submission{
		deliver: deliver, threshold: request.Threshold, withInclusion: request.WithInclusion, clientHash: api.GetClientHash(request.ConnectionID),
	}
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
		BeforeInsertion: s.recordAcceptedIDs,
		OnQueued: func(index int, id chain.Hash) {
			if unavailableReason != "" {
				addResult(index, id, api.StatusUnknown, unavailableReason)
			} else if s.waiters.addWaiter(owner, index, id, true) == nil {
				addResult(index, id, api.StatusUnknown, api.ReasonOverloaded)
			}
		},
	})
	s.logAcceptedError(s.acceptedIDs.appendPrefixes(listInsertedPrefixes(decisions)))
	var consumedIndexes []int
	for index := range decisions {
		decision := &decisions[index]
		switch decision.Verdict {
		case mempool.VerdictRefused:
			addResult(index, decision.ID, s.selectRefusalStatus(current, decision), decision.Reason)
		case mempool.VerdictUnknown:
			addResult(index, decision.ID, api.StatusUnknown, decision.Reason)
		case mempool.VerdictConsumed:
			consumedIndexes = append(consumedIndexes, index)
		}
	}
	s.waiters.deliverResults(owner, results)

	if len(consumedIndexes) > 0 {
		results = nil
		waitContext, cancel := context.WithTimeout(ctx, min(request.Timeout, briefTimeout))
		var pendingResults []pendingResult
		search := consumerSearch{service: s, request: request, deadline: time.Now().Add(briefTimeout)}
		for _, index := range consumedIndexes {
			decision := &decisions[index]
			found, reason := search.findConsumer(waitContext, &request.Transfers[index], decision)
			switch {
			case reason != "":
				addResult(index, decision.ID, api.StatusUnknown, cmp.Or(unavailableReason, reason))
			case found.Conflict != nil && s.hasInvalidSignature(&request.Transfers[index], decision.ID):
				addResult(index, decision.ID, api.StatusRefused, api.ReasonInvalidSignature)
			case unavailableReason != "":
				result := s.buildStoredResult(found, request.Threshold, unavailableReason)
				result.RequestIndex, result.ID = index, decision.ID
				results = append(results, result)
			case found.Conflict == nil:
				pendingResults = append(pendingResults, newFinalResult(s.waiters.addWaiter(owner, index, decision.ID, false), found))
			default:
				pendingResults = append(pendingResults, newStaleResult(s.waiters.addWaiter(owner, index, decision.ID, false), found.Conflict))
			}
		}
		cancel()
		s.waiters.queuePendingResults(s.waiters.deliverPendingResults(pendingResults))
		s.waiters.deliverResults(owner, results)
	}
	s.waiters.armSubmission(ctx, owner, request.Timeout-time.Since(start))
}

func (s *Service) recordAcceptedIDs(ids []chain.Hash) {
	prefixes := make([]byte, 0, (len(ids)+1)*acceptedPrefixSize)
	for index := range ids {
		prefixes = append(prefixes, ids[index][:acceptedPrefixSize]...)
	}
	s.logAcceptedError(s.acceptedIDs.appendPrefixes(prefixes))
}

// logAcceptedError logs the first err of acceptedIDs that is not nil.
func (s *Service) logAcceptedError(err error) {
	if err != nil {
		s.acceptedWarning.Do(func() { s.config.Logger.Warn("cannot record the ids of accepted transfers", "error", err) })
	}
}

// selectRefusalStatus returns unknown for a transfer that the pool has refused, if an earlier process may have taken
// or reported it. A node that has kept its data and lacks a quorum refuses all others, even before it has caught up.
func (s *Service) selectRefusalStatus(current *report, decision *mempool.Decision) api.Status {
	hasCompleteLedger := current.continuity == replica.ContinuityVerified ||
		(current.continuity == replica.ContinuityAssumed && current.refusalReason != api.ReasonCatchingUp)
	if decision.Reason.IsRetryable() && (!hasCompleteLedger || s.acceptedIDs.mayLackIDs.Load() || s.acceptedIDs.hasEarlierID(decision.ID)) {
		return api.StatusUnknown
	}
	return api.StatusRefused
}

// buildStoredResult completes the result of findConsumer on a node that does not follow the
// chain and so cannot wait. Below threshold, the status is unknown with unavailableReason.
func (s *Service) buildStoredResult(found api.Result, threshold chain.Percent, unavailableReason api.Reason) api.Result {
	final := &found
	if found.Conflict != nil {
		final, found.Status, found.Reason = &found.Conflict.Result, api.StatusRefused, api.ReasonStaleNonce
	}
	final.Threshold = s.report.Load().heights.GetThreshold(final.Height)
	if final.Threshold < threshold {
		return api.Result{Status: api.StatusUnknown, Reason: unavailableReason, RetryAfter: retryDelay}
	}
	return found
}
